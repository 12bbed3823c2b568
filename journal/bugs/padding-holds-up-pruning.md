# Padding kept other users' text beyond its term

**Found by** [a rotation of the retention key](old-key-outlasts-seven-epochs.md).

**How it showed.** For as long as a tap padded a stream, which is up to twice the answer's time, its link's vaults pruned nothing. After 35 s with epochs of 4 s, they held all that had been written.

**Cause.** The repeats and the answer's record rest on its last frame, and gateways renewed only open answers. Paddings that overlapped also passed the first one's watermark along.

**Fix.** A tap names the answers that it is padding when it asks for a renewal. The gateway has kept them, and stores each again, with its last piece in the renewal's own frame. Later repeats and the record name that frame. A new padding takes its watermark only from the open exchanges.
We first meant to repeat the link's newest frame instead. But the held record needs the answer's text too.

**Cost.** On a quiet link, a gateway keeps a stream of over 4 s in memory for three times as long as it took. Nothing stored has a new form. Renewals now go on past the true end, so they no longer show it.

**Test.** `TestPaddingDoesNotHoldUpPruning`, in `test/retention`.
