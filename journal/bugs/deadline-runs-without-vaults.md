# The deadline ran while honest vaults could not deliver

**Found by** independent tests of the vaults, of recorded histories and of the known limits.

**How it showed.** An honest operator got final reveal-missed verdicts, with every byte in place. It took only one of these: vaults that started one after another, or kept restarting while others were down; three empty vaults while a fourth was away; disks that gave errors or hung; a pause under a deadline of 1 s.

**Cause.** The deadline ran whenever a vault asked a tap about the draw. A vault stopped asking only if it noticed one listed excuse, that two peers were silent. Every other reason for delivering nothing convicted.

**Fix.** The rule is turned round. Replicas count the silence as before, but sign a lapse only while a tap says that a vault has *given up* the epoch. A vault gives up only when every sample that lacks a reveal has been gone for a whole deadline. Gone means that too few shards would be left even if every vault that did not answer in full had one. A vault with a file that it cannot read says so in its answers. A failure to decrypt or decode proves nothing, since a key can be put back and a bug mended.

The count goes on before the vault gives up, so a vault that withholds and says so is convicted as soon as before. One that never gives up is like one that stays away, which a cheat could always do: the replicas stop service once the reveals are overdue, and sign after a day. A floor on the deadline is no longer needed.

We weighed starting the count only at the giving up. That would have delayed every true miss by the time that one vault takes to try all the shares.

**Cost.** Lost data is missed up to about one deadline later. If a dead vault, an unreadable file or a missing key leaves it in doubt, service stays stopped until somebody settles that, or for a day. Vaults that reach a tap but not each other now stop service one deadline later, as slow ones always did. A flood of the vaults' quota at the tap [delayed misses, until that was fixed](flood-puts-off-a-miss.md). The standby has a new field, which lets the operator choose a few more bits a second that a replica can read. The call `Revealed` and the answer to `Read` have changed. Nothing on disk has.

**Test.** In `test/retention/deadline_test.go`, `TestVaultsThatCannotDeliverLoseTheirServiceAndNoVerdict`, `TestAPauseOfTheVaultsOutlastsAShortDeadline` and `TestAnOldDiskStillSavesItsSamplesAfterALongOutage`. `TestSamplesThatAreGoneAreMissedAndServiceGoesOn` and `TestSilenceAloneIsMissedOnlyAfterADay` show that challenges still end. `TestAnOperatorThatNeitherOpensNorGivesUpIsStoppedAndNotCompliant` shows what a delay costs.
