# Schemas of the kinds that the guard lists still killed llama-server

**Found by** an independent test of the engines.

**How it showed.** A recursive schema whose reference is wrapped in `allOf`, a reference with the index `0z`, and the pattern `a{5,2}` with a vertical tab each killed the server or took all its memory.

**Cause.** llama.cpp copies what a reference within `allOf` names, with no check for circles, and reads numbers more leniently than the guard did.

**Fix.** The guard follows that copying, and rejects a circle, or more than 100,000 objects in all, also where an object stands in place of a list, as a second check found. It rejects an index that its array lacks, and reads a repetition as llama.cpp does. Gateways apply the new rules to every profile. Replayers apply them only to those of `llama.cpp/2`, so that no answer from before an upgrade becomes a mismatch. Only a comment had kept the rules from changing under a declared profile, and now a test does.

**Cost.** Such schemas get 400. Recursion by a plain `$ref` works as before.

**Test.** `TestSchemasThatHangLlamaCppDoNotReachIt`, `TestLaterRulesProtectAnEarlierProfileButConvictNobodyUnderIt` and `TestWhatADialectSendsAndRejectsNeverChanges`.
