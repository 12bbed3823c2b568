# Outside witnesses stop signing when the office's key is replaced (open)

**Found by** a reading of the code.

**How it showed.** After the change, a witness answers 403. The office's log gives the remedy, its gauge shows the witness falling behind, and the audit goes on. Nothing is lost: a later checkpoint covers every epoch.

**Cause.** A witness knows the log by the office's key, and its protocol has no message that changes a key.

**Fix.** None is possible for a key that was lost or stolen: nothing can sign with the first, and a witness must stop trusting the second. So its keeper must act. A separate key for the log would spare them a routine change of the office's key. That was not tried.

**Cost.** None.

**Test.** `TestAWitnessGoesOnSigningAfterTheOfficesKeyIsReplaced`, in `internal/office/epochlog`, which is expected to fail.
