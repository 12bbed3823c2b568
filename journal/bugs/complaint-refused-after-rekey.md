# A change of a tap's key voided true complaints

**Found by** a reading of the journal, and then an independent test.

**How it showed.** A tap signed a receipt that the replicas never saw, and its key was then replaced. The complaint gave no finding, and the console said to try again.

**Cause.** Replicas refused every complaint under a replaced key, since a thief could frame the operator with it.

**Fix.** Such a complaint gives `receipt-unproven`, if it is of a lane that the key claimed and the receipt window is not over. That leaves coverage unconfirmed. It cannot be concealment, since nothing shows when the receipt was signed. Any other gets 422, with the reason. The script that found this wanted concealment, so a copy of it accepts that finding, and demands that coverage does not hold. The copy also gets its receipt from a private cluster beside the real one, since old disks are now noticed. With no change of key it still demands concealment.

**Cost.** Whoever has a replaced key can leave coverage unconfirmed once for each of its lanes, until their receipt window ends.

**Test.** `TestAMissingReceiptStillCountsOnceItsKeyIsReplaced`, in `test/coverage`.
