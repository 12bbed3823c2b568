# A half-delivered claim to a lane, and a new key, made true receipts `missing`

**Found by** an independent test of the history under faults.

**How it showed.** A tap's claim reached one replica, and the tap died. With a new key, it claimed the same lane on the others. Once another replica's disk had been replaced, every receipt of that lane was `missing` under a release schedule. After one more change of key, a replica with a new disk never caught up.

**Cause.** A replica took the first claim that it had heard of for the one that opened the lane, and an empty replica copied that order. The other key's claim has another mask, and does not vouch for the lane's heads.

**Fix.** Replicas keep a claim of each key, and use the one whose key signed the receipt or the head.

**Cost.** A lane with rival claims takes a few more signature checks for each masked receipt. A replaced key counts for any lane to which replicas hold its claim, though it cannot convict. A liar can slip in such a claim only while another replica's disk is being replaced, as before, and now need not be the first source.

**Test.** `TestALanesClaimIsChosenByItsKeyWhicheverCameFirst`, in `internal/replica/rules`, and `TestAMaskedReceiptIsLookedUpByTheClaimOfItsOwnKey`, in `internal/replica`.
