# A link counted as proxied for ever

**Found by** a reading of the code.

**How it showed.** Once one probe had come through a proxy, the tap gave every stream interim receipts for the rest of the accord. No result was wrong.

**Cause.** Nothing withdrew the attestation, and the tap did not look at its value.

**Fix.** A checker withdraws it after an hour and 100 probes with only connections that the tap signed.

**Cost.** If the proxy returns, streams lack interim receipts until a probe has seen it, as with a new proxy.

**Since then** [the attestation is gone](tap-shows-which-request-was-a-probe.md), and its test with it.
