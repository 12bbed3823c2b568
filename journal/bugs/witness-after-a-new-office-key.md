# Outside witnesses stopped signing when the office's key was replaced

**Found by** a reading of the code.

**How it showed.** After the change, a witness answered 403 until its keeper was sent the new key.

**Cause.** A witness knew the log by the office's key, and its protocol has no message that changes a key.

**Fix.** The log has keys of its own, which derive from the office's draw keys. The office's key file already keeps those when they are replaced, so the log signs with every key that it has given out. It keeps no old key that could sign anything else.
After a theft, a keeper must still be told to stop trusting the old key.

**Cost.** One more signature on each checkpoint, and another for each replaced key. A witness that an earlier version gave the office's own key works until that is replaced.

**Test.** `TestAWitnessGoesOnSigningAfterTheOfficesKeyIsReplaced`, in `internal/office/epochlog`.
