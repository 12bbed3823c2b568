# The office's archive repeated every amendment in every bundle

**Found by** an independent measurement of growth: an exported bundle went from 17 KB after 15 amendments to 103 KB after 150.

**Cause.** A bundle carries its amendments, so that the first accord verifies it. Replicas and dossiers already held bundles [packed](../../docs/spec/formats.md#bundles), with only their number. The archive, which is also kept for ever, held them whole.

**Fix.** The archive packs them too, once the folder surely has an accord with those amendments. `tapseal verify` takes them from the accord that it is given, or else from the archive's beside the file, and verifies them under the given one.

| Option | Judgement |
|---|---|
| A new format, in which the signed bundle names its amendments by hash | A file that stands alone must still carry them all, so no size would change. It would save each verifier from encoding them, about 10 µs each by the profile of commands. That is small beside 250 samples' signatures until there are over a thousand |
| Pack exports too | The first accord would no longer verify one offline |
| **Pack wherever an accord is kept beside the bundles** | Chosen. No signed or hashed byte changes, so every old bundle verifies as it did |

**Figures.** On real processes, with 20 samples, in one run: an archived bundle had 23,553 bytes after 15 amendments and 25,377 after 150. Their exports had 33,054 and 120,468. All four verified under the first accord.

**Cost.** An exported bundle still grows with the amendments. After the first amendment, an archived file no longer has the SHA-256 that reports give, so `verify` prints that. The archive keeps a whole accord for each amendment, which by arithmetic is 50 MB after a year of daily ones.

**Test.** `TestAnArchivedBundleDoesNotGrowWithTheAmendments` and `TestAnArchivedBundleVerifiesUnderTheFirstTermsBesideTheArchivesAccord`.
