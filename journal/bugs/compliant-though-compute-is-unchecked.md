# `standing` said `compliant` though training was not looked for

**Found by** an independent test of several sites.

**How it showed.** With no capacity declared, `standing` and `sites` said `compliant`, and `verify` of the dossier exited with 0.

**Cause.** Only `grade` told the two kinds of pass apart.

**Fix.** Such a standing is `answers-only`, and `verify` exits with 3.

**Cost.** A program that waits for `compliant` from a site with no declared capacity must accept the new word.

**Test.** `TestOnlyAStandingThatLookedForTrainingIsCompliant`, in `standing`.
