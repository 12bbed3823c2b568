# One vault with other terms made every gateway unready, even after it had stopped

**Found by** an independent test of upgrades and restores.

**How it showed.** A vault ran for a few seconds with another accord that had its key. Every gateway then said `behind the accord`, for good, although it served.

**Cause.** A gateway took any different version with at least as many amendments as proof that it was itself behind, and remembered that until the peer's next stream.

**Fix.** A peer of another accord is refused before it can state a version. Of two versions with as many amendments, only a tap's counts. A statement that is not repeated expires after six seconds.

**Cost.** None.

**Test.** `TestAVaultWithOtherTermsKeepsNoGatewayUnready`, in `core/rpc`.
