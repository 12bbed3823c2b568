# "At least 25% of the output" accused an operator whose share was 9%

**Found by** an independent test of the claims.

**How it showed.** False streams on a quiet link were 9.4% of the delivered bytes.

**Cause.** Samples fall on padded bytes, and a quiet link pads most.

**Fix.** The lower bound by byte is now of the delivered bytes, and allows that all the padding is in the bad answers. The estimate says that it is of the padded output.

**Cost.** Where there is much padding, no "at least" is given by byte. A cheat gains nothing else: the violation, and the bounds by request, are as before.

**Test.** `TestPaddingDoesNotSwellTheShareOfOutputThatIsHeldAgainstTheOperator`.
