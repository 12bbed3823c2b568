# A dead gateway got a finding of training, though the guide excused it

**Found by** an independent test of the standing.

**How it showed.** A gateway was dead for 10 s of an epoch of 30 s, which is within the engines' share.

**Cause.** Time without seeds counted only if gateways were connected, and all of them said so.

**Fix.** It counts while any of the link's gateways takes no seeds, for whatever reason.

**Test.** `TestADeadGatewayIsExcusedUpToTheEnginesShare`, with an honest site and a trainer.
