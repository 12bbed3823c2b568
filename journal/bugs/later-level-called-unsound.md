# `verify` called evidence of a later level unsound

**Found by.** An independent test of the operator's tools.

**How it showed.** Given the first `accord.toml`, it printed `UNSOUND` for a sound bundle, dossier or archived bundle of the next level. `export` called the replicas' bundle malformed.

**Cause.** Readers decoded a file before they looked at its amendments, one of which raised the level.

**Fix.** They verify the amendments first, and stop with status 2. 0.2.0 still has the fault, so it calls some sound evidence of level 2 unsound. See [one judgement](../one-judgement.md).

**Test.** `TestEvidenceOfALaterLevelIsNotCalledUnsound`, in `internal/cli`.
