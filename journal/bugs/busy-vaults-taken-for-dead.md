# Busy vaults were taken for dead

**Found by** an independent test of overload.

**How it showed.** One link's clients sent large prompts at three times what the vaults could store. All nine kept storing, but every link gave 503 and failed `/health`. That was charged to the operator, and coverage became unconfirmed.

**Cause.** A vault was unavailable once either of its two streams had had no Ack for 1 or 2 s, whatever it did on the other, or for other gateways. The 429 for a backlog came only at a fixed size, which was many seconds of work. Meanwhile gateways stored late requests a second time.

**Fix.** Any progress keeps a vault in service, and busy vaults slow admission: see [the rules and their cost](../busy-vaults.md). An Ack has a new field, which earlier gateways pass over.

**Tests.** `TestBusyVaultsStayInServiceAndSlowAdmission`, `TestAVaultThatMakesAnyProgressStaysInService`, `TestAVaultThatWasBehindGetsLongerButNotForEver`, `TestSlowSyncsAloneRefuseNobody`.
