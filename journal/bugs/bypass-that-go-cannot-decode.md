# A bypass in a framing that Go refuses was compliant

**Found by** an independent test of probes and receipts.

**How it showed.** A server answered from an undeclared model, in gzip with a long file name, or in chunks with a long extension. Python's and Node's clients read the text. Probes read none, and coverage held.

**Cause.** An error in a response's head made it odd. After one in its body, the probe judged only what it had read before.

**Fix.** A success is odd if its body ends with any error but a cut connection, a reset stream or the checker's own hanging up. That is so even after a valid receipt. An empty success in HTTP/1.0 is odd too, since Go ignores its chunks.

**Cost.** A proxy that garbles one answer leaves that period unconfirmed.

**Test.** `TestNoOutputWithoutAReceiptIsDarkHoweverItIsFramed` and `TestAStreamThatIsResetInHTTP2IsOnlyCutOff`, in `internal/checker`.
