# A tap that restarted before a change of its gateways had begun dropped the old ones

**Found by** an independent test of the operator's tools.

**How it showed.** An amendment gave a tap a new gateway from a far epoch. The link served on until the tap restarted. It then answered only 503, although both gateways of the terms in force were ready.

**Cause.** The tap kept a gateway of those terms only if it was retiring, or had been dialled already.

**Fix.** It keeps them all, behind those of the latest terms.

**Cost.** None.

**Test.** `TestATapThatRestartsKeepsTheGatewaysOfTheTermsInForce`, in `test/amendments`.
