# A link at its quota gave probes too few receipts

**Found by** the gate, in about one run of fifty.

**How it showed.** An honest link that admitted one request in 30 stayed unconfirmed: "Too few probes have got a receipt".

**Cause.** [A period needs a true receipt](excused-probes-counted-as-receipts.md), but checkers probed such a link at the usual rate, and left out the receipts of requests that they had sent again.

**Fix.** Once a tap has borne out a refusal, its link is probed at the fast rate until the open epoch has a receipt, from any try.

A cheat gains nothing: no refusal counts for more than before, and a closed link still gives no receipt.

**Cost.** Up to eight times as many refused probes, and about one more admitted for each checker and epoch.

**Test.** `TestEachEpochOfALinkAtItsQuotaHoldsByItself`, in `test/coverage`, and `TestClientsThatKeepALinkAtItsQuotaLeaveCoverageHolding`.
