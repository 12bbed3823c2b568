# Some proofs that earlier builds had saved read `invalid`

**Found by** an independent test of an earlier fix.

**How it showed.** Two odd kinds of request, which taps had just been made to refuse, no longer verified.

**Cause.** The verifier shares the tap's parser.

**Fix.** The parser only notes those two, and the tap alone refuses them.

**Cost.** None.

**Test.** `TestARequestThatOnlyEarlierTapsTookStillHasItsCanonicalForm`.
