# After an upgrade, no server had an earlier profile

**Found by** a review of [the fix that compares versions](server-taken-for-another-profile.md).

**How it showed.** A profile had been made at 8404ab6a with `--build "v0.4.0 with AVX2"`. Gateways and replayers refused its server, which reports `b1-...`. Declaring it again would bring back the service, but never the verdicts on its samples.

**Cause.** That flag used to take the place of the version that the server reports.

**Fix.** In a profile of a first dialect, the build is compared only if it begins with a version in the server's own form. Otherwise the known answers decide, as they did when it was declared. `propose` counts such a build as telling no two servers apart.

**Cost.** Such a model gets a new build only under a new name, unless its known answers change too.

**Test.** `TestAnEarlierProfileWhoseBuildIsInAPersonsWordsStillReplays`.
