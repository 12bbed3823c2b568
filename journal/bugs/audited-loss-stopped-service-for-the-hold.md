# Losing audited data stopped all service for the whole hold

**Found by** an independent test of the operator's storage.

**How it showed.** Every request got 503 for 40 epochs, though no challenge was pending.

**Cause.** A new vault confirmed no writes while anything unpruned was missing, and the hold had made unpruned mean more than unaudited.

**Fix.** The vault keeps a second set of watermarks, of the settled seal, and withholds only for what is above those. It still reports the loss.

That alone caused a new loss, which an independent test found: four old disks came back together, and hid what their stand-ins had confirmed. So such a vault now asks gateways for the sturdiest code, and a write is confirmed only once the other vaults could rebuild it. If they are too many for that code, gateways go on down to plain copies, and keep its quorum of seven. So one disk that is left is enough.

With no disk left, no fix is possible. Empty folders look the same whether their disks are lost or will come back, and in the second case every copy of a new write would be hidden. Only the operator knows, so the vaults wait for the hold, or until `provisional` is removed, as their `/readyz` says.

Service still stopped if the tap restarted too. We first looked at the empty vaults, but it was the sound ones that withheld: they missed the tap's last frame, and lacked no shard by which to tell that the loss was bearable. They now take their peers' word for that.

**Cost.** A follow-up of the lost epochs is missed, as it would have been, and new text takes from 1.5 to six times its usual space during the hold. That gains a cheat nothing.

**Test.** `TestLostDataStopsWritesOnlyUntilItIsAudited`, `TestALossOfAuditedTextStopsNoServiceThoughTheTapRestarts`, `TestALossOfAuditedTextStopsNoServiceWhileOneDiskIsLeft`.
