# Vaults with no room gave findings of training

**Found by** an independent test of the claims. The first fix covered only vaults that were nearly full.

**How it showed.** With the office away and the vaults full, an honest operator got a finding for each epoch.

**Cause.** Idle work must be stored like any answer. It stopped at the same level as clients' answers, so clients could bring that about too.

**Fix.** There are three parts.

| Who filled the vaults | Now | What a cheat gains |
|---|---|---|
| Clients | Idle work has room of its own, from an eighth of the disk free down to a fifteenth | Nothing |
| An absent office | Taps count the time for which no gateway takes seeds while a draw is a whole epoch late, and for an epoch and a deadline after. It is excused like an outage | While draws are late, training is only unconfirmed, as in any outage of the inspection |
| The operator's own neglect | That time counts like open requests, within `serving_percent` | Nothing, since it could keep requests open |

One link without seeds is enough to excuse every accelerator, since all may be behind its gateways. A cheat gains nothing by that: it could stop the seeds on every link. Whether a draw is late is a majority's word, and excused time never passes.

We did not let results skip the vaults. A gateway's crash would then end as reveal-missed, which is a violation.

**Cost.** A counter in heads and summaries, and a flag in the vaults' acknowledgements.

**Test.** `TestIdleWorkGoesOnInVaultsThatClientsHaveFilled`, `TestVaultsThatAnAbsentOfficeFilledGiveNoFindingOfCompute`, `TestFullVaultsExcuseMoreThanTheDeclaredShareOnlyWhileDrawsAreLate` and `TestALateDrawExcusesOnlyTheTimeWithoutSeeds`.
