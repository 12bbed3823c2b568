# The banner stayed green after the accelerators were withdrawn

**Found by** an independent test of what inspectors are told.

**How it showed.** Twenty epochs after an amendment had removed the capacity, compute still held.

**Cause.** The claim was not checked only if no epoch of the period declared a capacity.

**Fix.** It holds only if every epoch does. Otherwise it is at best not checked, and the banner is grey.

**Cost.** After a capacity is first declared, a period that reaches back before that is grey.

**Test.** `TestComputeDoesNotHoldOnceTheCapacityIsWithdrawn`, in `standing`.
