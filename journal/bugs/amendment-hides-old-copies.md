# An amendment that old copies lacked kept a later seal from stopping them

**Found by** an independent test of the fix for [old copies that only the vaults know of](old-copies-known-only-to-vaults.md).

**How it showed.** Every disk of the inspection went back, with its accord file, to before an amendment. The vaults reached the tap throughout, yet five epochs got second roots. Once the tap was restarted it served again, and `tapseal status` said that all was well.

**Cause.** A seal names its version of the accord. The tap and the replicas lacked that version, so they rejected the very seal that proved their loss. The replicas did the same to the reminders of the office and the checkers.
A tap that had just started also noted the replicas' last epoch before it had learned it. It would then pass on a stale vault's seal, which proved nothing.

**Fix.** The seal now comes with its amendments, and is verified in full under them. Nobody adopts them. A forger gains no key: each amendment needs both parties' present keys, and none counts beyond the version that the cosigned seal names.
Checking only the cosignatures would not do, since the lost amendments may have replaced the replicas' keys.

Such a seal also needs no permit, whose signer the old accord might not know. A majority had its amendments, so a majority that later lacks them has gone back, however many epochs it has sealed since.
A vault shows its seal to any tap that has fewer amendments. If the tap was only behind, it hears of them and sends nothing, so the operator cannot signal.

**Cost.** The protocol has a new statement and a new field, and the tap about 70 more lines.

**Test.** `TestAnAmendmentThatOldCopiesLackDoesNotHideThem`, in `test/replicas`. `TestAmendmentsThatComeWithASealGiveAForgerNoKey`, `TestOnlyASoundSealWhoseAmendmentAMajorityStillLacksShowsARollback` and `TestATapThatHasJustStartedTakesNoSealThatTheReplicasStillHave`.
