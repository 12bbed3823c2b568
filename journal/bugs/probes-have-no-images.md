# A front could bypass every request with an image

**Found by** a reading of the limits.

**How it showed.** No made-up probe had an image, though a model accepted them.

**Cause.** They were left out of the probes' options.

**Fix.** Probes send a small random picture, in each API that takes one.

**Cost.** It has been tried only on the stand-in, since no test engine reads images.

**Test.** `TestBuiltInProbesUseTheFieldsThatCustomersDo`, in `internal/checker`.
