# A gateway that was slow for a second had requests refused

**Found by** a test on the fake clock, which imitates a virtual machine that loses a core.

**How it showed.** At 70% load, 87 of 700 requests got 429.

**Cause.** Admission excused a queue that stood still, but not one that moved slowly.

**Fix.** [A tap leaves out what its link has fallen short of its usual rate](../arrears.md).

**Cost.** A lasting loss of capacity is refused only once about two seconds of traffic wait.

**Test.** [One queue](../one-queue.md) has since given up this aim. What is left of it is in `TestAGatewayThatLosesMostOfASecondHasNoMoreRefusedThanItLost` and `TestAShortPauseABurstOrSlowNewsHasNothingRefused`.
