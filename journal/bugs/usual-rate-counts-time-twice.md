# With several gateways, a tap took its link's usual rate to be lower than it was

**Cause.** A frame's news counts from when the frame came, so another gateway's can overtake it. The link's clock then
went back, and that time was counted twice. A lower usual rate [excuses less of a slow second](../arrears.md).

**Fix.** The clock never goes back.

**Test.** The usual rate has since gone, for [one queue](../one-queue.md), and its test with it, in which 1,000 a second were taken for 571. The effect
on real processes was not measured.
