# After a power cut, vaults without their disks went on confirming writes

**Found by** an independent test of the fix for [old disks](old-disks-lose-newer-data.md).

**How it showed.** Tap, gateway and vaults were killed, and the vaults came back on empty folders. `status` said `lost`, yet 150 answers were confirmed in five seconds. They were lost when the storage was mounted again.

**Cause.** A vault stopped being provisional once it had caught up and stored something. Here only the gateway knew of the earlier data, and its first write came before repair had looked for that.

**Fix.** A vault that began empty stays provisional until all that came before its start has been audited, and withholds whenever confirmed blocks are missing meanwhile. It confirms nothing for a gateway until repair has looked for that gateway's extents.

**Cost.** In the first two or three epochs of a vault's folder, a gateway's stream begins one round trip later, or up to seven seconds if it brings news. A loss in that time stops service as a loss of four disks does.

**Test.** `TestVaultsWithoutTheirDisksHearTheGatewayBeforeTheyConfirm`, in `test/retention`. `TestAfterAPowerCutVaultsWithoutTheirDisksConfirmNothing` has the first case, which [the replicas' word](late-disk-loses-new-answers.md) now covers as well.
