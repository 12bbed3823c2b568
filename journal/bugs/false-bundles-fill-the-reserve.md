# A liar's false bundles stopped the links for good

**Found by** [looking for a stop that one lying replica can cause](liars-blobs-of-later-epochs.md).

**How it showed.** On crowded disks the links stayed down after the liar was turned off.

**Cause.** Bundles may use nearly all of the reserve. False ones are deleted only as true ones are archived, and they had left no room for those. And a liar's shares were measured by the whole disk, however little of it was free.

**Fix.** A replica's unnamed bundles may take no more room than they leave. So archiving goes on, and deletes them. Each share is now a sixteenth of the room above the reserve, and still at least 64 MiB.

**Cost.** A true bundle needs twice its size free.

**What is left.** With only a few hundred MiB above the reserve, a liar can still stop the links, until about ten epochs after it is turned off. `TestALiarsFalseBundlesStopNoLinkOnNearlyFullDisks` shows it.

**Test.** `TestALiarsFalseBundlesAreSweptFromFullDisks`.
