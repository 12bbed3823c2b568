# A restarted vault was ready, and then briefly catching up again

`TestAConversationOutlastsAKeyAndItsVaults` retired a vault as soon as another was ready, and was refused.

**Cause.** It is the third rule of shared text, in `shard/shared.go`. A trace gave these times, in milliseconds:

| Time | What the restarted vault did |
|---|---|
| 0 | Began its first round of repair |
| 55 | Missed a new recipe, which its two peers stored |
| 503 | Ended the round, with nothing missing, and was ready |
| 715 | Raised its floor from 3 to 4, as the horizon moved. The recipe held its peers' floors at 3 |
| 715 | Got the recipe. Its floor fell to 3, so it began repair again |

Being caught up means holding all that was confirmed before the round began, and the recipe came later. So the vault
claimed nothing false. `status` and a retirement ask for a round that begins after they do.

**The test** now waits for `stored-data`, as the refusal says to. It lost no check, and has the same load and faults.
`TestWithoutAnyRuleOfSharedTextRevealsAreMissed` shows that reveals are missed if repair does not begin again, and does not follow the recipes either.
