# Gateways' frames and checkers' readiness went by terms that did not apply yet

**Found by** a search for the mistake behind three bugs of pending amendments, which an independent test of the operator's procedures had found.

**How it showed.** In tests of the code alone. A gateway sized its frames by the latest volume. A pending rise allowed frames beyond a link's present quota, and a distant cut made them tiny at once.
A checker that had the pending opening key, but not the one in force, was ready although it could not vote.

**Cause.** Both read the accord's latest terms.

**Fix.** A frame keeps within the quotas of the open epoch and the next three. A checker needs the opening keys of the open epoch and all later ones to be ready. A vault also paces an epoch's openings by that epoch's own length.

**Cost.** None.

**Test.** `TestAFrameGoesByTheVolumeInForceOrAboutToBe` and `TestACheckerThatHasOnlyThePendingOpeningKeyIsNotReady`.
