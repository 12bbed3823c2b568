# Adding vaults between the others stopped every link

**Found by** an independent test of the operator's procedures.

**How it showed.** An amendment put five or more new vaults between the nine that ran. Both parties were told that nothing stops. From the moment of `enact` every request got 503, until the new vaults were started. Nothing was lost.

**Cause.** Gateways go by the latest list at once, and a write needs seven of nine neighbours in it. The new vaults can start only with the amended accord. `propose` checked only vaults that are taken away.
A small cluster that grows a lot at once had the same trouble, since its stripes widen.

**Fix.** `propose` counts the new vaults as down, with any that do not answer, and refuses unless some stripe still has a quorum. Both parties are told to start a new vault at once.
Gateways could instead write by the old list meanwhile. But that may name a vault which is about to leave, and its release counts on there being no such writes.

**Cost.** A new rack may take several amendments, or `--force` and a pause in service.

**Test.** `TestVaultsAreAddedOnlyWhileThoseThatRunCanStillConfirmWrites`, in `test/amendments`, and `TestAnAmendmentNeedsBothPartiesAndAFutureEpoch`.
