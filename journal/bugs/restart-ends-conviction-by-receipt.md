# After one restart of everything, no forged receipt convicts until the tap has a new key (open)

**Found by** an independent test of the fix for [lanes whose numbers are used again](lane-number-used-again.md), which caused it.

**How it showed.** Every node stopped cleanly and started on its own disk, as the upgrade to version 3 of the protocol requires. A tap later restarted alone. A forged receipt for its new lane, which had another record at that index, gave `receipt-unproven`, and the standing was unconfirmed. Before that fix it gave concealment.

**Cause.** Every later lane of the tap was in doubt, for the rest of the accord. So was every lane of a tap that had none at the cold start.

**Fix.** The doubt now covers only keys that could have signed in a lost time. A replica notes the epoch of each cold start. A key that is first listed by an amendment of a later epoch is free of it, whatever lane its receipts name. That is more than held before the bug, when a forger could always name the end of the lane that the cold start had ended.

**Why it takes a new key.** Stop everything cleanly, and copy every disk. In one case, start again. In the other, start, serve, stop, put the copies back, and start again, as after an upgrade that is rolled back. Every node has the same state in both, and a longer stop explains the clocks. In the first case, whoever has the tap's key can sign the very bytes that the honest tap signed in the second. So a rule that convicts that forger also convicts the honest operator. No mark of a clean stop helps, since it is in the copies. No count of lanes helps, since the lost time may have had any number. A random tag in each lane's receipts would catch only a forger who chose to use the right one.

Only other receipts would escape that argument. Each would carry the signatures of two replicas on such a tag, and clients would refuse any without them. A forger would then have to use a tag that the ledger has. That adds over 128 bytes to every receipt, and makes every verifier refuse all receipts of the present form, so it was not built. The doubt hides nothing: it is a finding, and coverage does not hold.

**What is left.** Until the key is replaced, a forgery gives a finding and unconfirmed coverage, and only probes convict, over HTTPS. And the replicas take the parties' word that a key is new. If every disk goes back to before an amendment, and the parties then list the same key a second time, a lost receipt of that key can convict. That was already so for a tap that an amendment adds.

**Cost.** One more note for each lane in doubt, which earlier builds ignore. One amendment after a restart of everything, which can replace every tap's key.

**Test.** `TestANewKeyEndsTheDoubtThatAColdStartLeaves` and `TestAKeyFromBeforeAColdStartEndsNoDoubt`, in `test/replicas`. `TestAForgedReceiptConvictsLongAfterACleanRestartOfEverything` replaces no key, and is expected to fail.
