# A stream that lost its place during a release got a receipt that did not cover it

**Cause.** A tap keeps a receipt for each stream's text so far. It brought that up to date after sending the text,
outside the call's lock. But a full server cuts a call from another goroutine. Its client then got the receipt for the
release before, or a mixture of two, signed by an honest tap. [Copying receipts late](../frame-in-the-tap.md) had
widened that moment to a whole release.

**Fix.** Sending the text and updating the receipt are one step, under the lock.

**Test.** `TestAStreamThatIsCutDuringAReleaseGetsATrueReceiptForAllItsText` failed ten times of ten. On real processes
at 50 tokens a second, a tap with 200 places cut 394 streams, and two receipts were `invalid`. None of 1,952 was
afterwards.
