# The channels claim was green under a known attack

**Found by** a reading of the limits.

**How it showed.** A gateway can excuse any stall by saying that it is behind, and by default the accord has no `limit`. The claim then held, in green, however much was signalled.

**Cause.** Without a limit, only the stalls that nothing excused were judged.

**Fix.** Without a limit, stalls beyond twice their priced rate count against the budget too, whoever caused them. That leaves the claim unconfirmed, and gives no finding. Waits, refusals and the load on a tap cannot be told from ordinary use, so a claim that holds is shown in grey, as "Paced only". It names what nothing counts, such as the timing of TLS handshakes. No tap could count or pace all of that, since its kernel answers too.

**Cost.** A flood that slows streams leaves the claim unconfirmed, unless the accord has a limit that allows it.

**Test.** `TestStallsThatAreBlamedOnLoadDoNotHoldWithoutALimit` and `TestTheChannelsClaimNamesWhatItDoesNotCount`, in `standing`.
