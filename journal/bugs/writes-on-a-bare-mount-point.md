# Running vaults confirmed writes on bare mount points

**Found by** an independent attack on the fixes to the vaults.

**How it showed.** The running vaults' disks were unmounted for 30 s while clients went on. When they came back intact, 27 of 51 reveals were missed.

**Cause.** A vault made its folder again and wrote on. Only one that had started on an empty folder knew that it might stand in for a disk.

**Fix.** While its data folder lacks the file that names its owner, a vault makes no new file, and says why it is not ready.

**Cost.** A vault whose folder is emptied while it runs must be restarted before it takes writes again.

**Test.** `TestVaultsWhoseDisksAreUnmountedConfirmNothingOnTheMountPoints`, in `test/retention`.
