# `status` said that all was well, though a needed pack was gone from every vault

**Found by** an independent test of the operator's storage.

**How it showed.** After a clean-up by age, all nine vaults were ready. Then 7 to 9 reveals were missed.

**Cause.** Recipes were read only while some pack was doubted, and a pack that no peer lists never is.

**Fix.** A vault reads its unexpired recipes once after each start and each loss on its disk.

**Cost.** Up to 64 recipes a round are fetched in the background until that is done. A loss that only a few recipes share can therefore take long to show at a busy site.

**Test.** `TestAPackThatIsGoneFromEveryVaultIsMissedAfterAStart`.
