# One long answer stopped all pruning, and then every link

**Found by** an independent test of the vaults.

**How it showed.** One client asked for an answer that took 80 s. The vaults freed nothing meanwhile, and after 35 s both links answered 429 to everything.

**Cause.** A lane has one watermark, its oldest open exchange. All lanes share the vaults' files, and a file goes only when everything in it has expired.

**Fix.** Every 10 s, or every thirtieth of an epoch if that is longer, the tap asks its gateways to *renew* the exchanges that were open at the last such time. The gateway stores each one's request and answer so far in a new segment, from which its next piece goes on. Once the vaults have confirmed that, the tap moves the lane's watermark past it. For an answer that has begun it waits for the next piece, since a broken connection's record names the last frame so far.

We weighed giving each lane its own files. The long answer's own link would still have filled the vaults. Nor can a vault copy forward what is needed, since a seal does not say which exchanges are open.

Clients could make renewals expensive, so those add at most a quarter to what a gateway writes, and 256 KiB a second. Beyond that they come later. A stream that sends nothing more needed [a further fix](stalled-stream-holds-up-pruning.md).

**Cost.** Those writes, for which a connection's frames wait, 2 MiB or one exchange at a time. A gateway keeps each open exchange's text in memory. The counter `oldest` keeps its encoding, but can now pass an open exchange. The messages between tap and gateway have a new field, and a segment for a large request may also hold an answer.

**Test.** `TestLongAnswersDoNotHoldUpPruning`. `TestWhatIsRenewedNeedsNothingOlder` and `TestAStreamThatStallsIsStillOpenedAfterItsConnectionEnds` check that nothing is pruned too soon, and `TestRenewalsAddLittleToWhatIsWritten` checks the limit.
