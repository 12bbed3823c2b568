# A drain, or nearly full vaults, gave findings of training

**Found by** an independent test of the claims.

**How it showed.** A gateway's accelerators stood still for the whole of its drain. So did all of them while the office was down and the vaults were nearly full.

**Cause.** Taps gave no seeds to a gateway that refused clients, nor while the audit had stopped the link.

**Fix.** Seeds flow whenever they can be stored and committed. A gateway says so apart from refusing, and seeds may use the room that vaults keep for open answers. No time is excused, so a cheat gains nothing.

**Cost.** A field in the link's messages. Seeds slowly use that room, and stop when it is gone.

**Test.** `TestADrainingGatewayGoesOnWithIdleWork`, in `test/cheats`.
