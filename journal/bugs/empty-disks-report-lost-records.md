# Empty disks reported records as lost

**Found by** two independent tests.

**How it showed.** A tap was answering without its slow disk when the power failed, and two replicas came back empty. Every receipt was sealed, and yet `records-lost` was found.

**Cause.** A replica that inherited the doubt had no note of the lanes' sizes, and read that as 0.

**Fix.** It has a cold start of its own, and notes the sizes that it has caught up to.

**Test.** `TestEmptyDisksAreNotTakenForDisksThatLostRecords`.
