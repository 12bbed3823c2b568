# Replaced keys alone made a bundle that read `ALL MATCH`

**Found by** an independent test of the known limits.

**How it showed.** A private cluster with the retired keys of every role exported a later epoch. A reader with only the first terms was told that it was sound, and nothing more.

**Cause.** No file can show offline that its keys were replaced later: that bundle is exactly what an accord that was never amended would give. `verify` did not say on which terms its answer rested.

**Fix.** It says how many amendments it knew of, and to compare that with the office's. With the amended accord the bundle was always refused, but as one of another accord, with advice to look for that. It is now `UNSOUND`. The check that found this now needs `--force` for its last amendment, which replaces every checker's keys at once, so a copy gives that.

**Cost.** None.

**Test.** `TestVerifySaysWhatABundleLeavesOpen`, in `test/deploy`, and `TestABundleOfReplacedKeysIsNotOfAnotherAccord`, in `internal/cli`.
