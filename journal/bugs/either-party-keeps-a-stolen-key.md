# Either party could keep a replica's or a checker's stolen key at work

**Found by** a reading of the limits.

**How it showed.** Only an amendment could end such a key, and that needs both parties. While one refused, a thief with a checker's key went on fetching and decrypting every sample, and one with a replica's could stall the audit.

**Cause.** Taking a key out of service and putting another in were one step.

**Fix.** Such a key can sign its own withdrawal, which the office or any checker passes on. Replicas then treat it like a retired node: they close its connections, do not dial it, and answer only its questions about the status and the amendments. `status` names it. What it has signed stands, so a checker escapes no finding in this way.

Two withdrawals among four replicas would leave no majority to certify the amendment that replaces them. We first cut off at most one. But one withdrawal, beside another replica that is lost with its key, would then have ended the accord too. So each replica tries every second whether it has a majority without the withdrawn ones, and lets them in while it has none.

**What no design removes.** No party can put a new key in alone, since it could put in its own. A verifier with no network cannot know of a withdrawal, so the key's signatures still count as one liar's. A thief can withdraw the key too, and so take an honest node down until both parties sign.

**Test.** `TestAStolenKeyCanBeWithdrawnThoughBothPartiesRefuse` and `TestWithdrawalsLeaveAMajorityThatCanReplaceTheKeys`, in `test/restarts`.
With a withdrawn key left connected, the first failed.
The test that was expected to fail asked that an amendment pass with a node's signature in place of the operator's, which no sound design allows. It is now `TestNoKeyIsReplacedThoughOnePartyRefuses`, and requires the opposite.
