# A bypass behind a proxy was unproven, even under the tap's own key

**Found by** a reading of the fix for [false certificates](false-certificate-frames-the-operator.md).

**How it showed.** A front with the tap's certificate answered without receipts, and coverage was only unconfirmed. It had ended TLS from the start.

**Cause.** A checker learnt a tap's key only from a probe's connection to that tap, and the operator decides whether there ever is one.

**Fix.** A checker also asks the tap, at its `addr`, whether it serves the key that the link showed. That call is pinned to the accord's keys. It is made every ten seconds at most, and not at the probe's moment, which it would give away.

**Cost.** Behind a proxy, each checker makes up to one connection to each tap in ten seconds. If it cannot reach the tap's `addr`, or the tap is of an earlier release, the bypass stays unconfirmed.

**A proxy with a key of its own** was [mended later](link-passes-under-an-unconfirmed-key.md). We first built the rule that a key counts once receipts have come under it. A forger that relayed probes at first then got an honest operator convicted of concealment.

**Test.** `TestALinkBehindAProxyPassesJustIfABypassThereWouldBeProved`, whose case "under another key" is that forger.
