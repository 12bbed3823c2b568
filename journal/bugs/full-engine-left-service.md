# An engine that was only full left service

**Found by** an independent test of overload, and one of real engines.

**How it showed.** Eight long answers filled a server's slots. A later request timed out, and so did the known answer that followed. Both gateways took the server out of service, and every tap failed `/health` for 31 s.
A stock SGLang was dropped for good at its first joined event, which it sends whenever it is busy.

**Cause.** Any failed check took a server out, even while it was giving tokens.

**Fix.** A server stays if it refuses the check, or if the check times out while it gives a token to a client. Gateways tell each other of such tokens, since one that has no slot sees none. Such a check has not passed, so it makes no failure a 400.
A status poll that times out is asked once more, for half a second, since the gateway itself may have stood still. On SGLang a join counts as a lack of room, and the answer goes on elsewhere.

**What is left.** An SGLang that joins all the time answers hardly anything: 1 request of 300 on the mock, with no mismatch. A bare 503 from a proxy still counts as a failure. A server that is full when a gateway starts enters service only once its check gets a slot.
On three cores that several other clusters also used, a real vLLM still left service for a moment under bursts. The cause was not traced, and with the cores to itself it stayed.

**Test.** `TestAServerWhoseSlotsAreAllTakenStaysInServiceAtEveryGateway`, `TestAServerThatRefusesItsCheckStaysInServiceAndHasRejectedNothing`, `TestOnePollThatTimesOutTakesNoServerOutOfService` and `TestAnAnswerThatABusySGLangJoinsGoesOnAtAnotherAndBothStayInService`.
