# A server with another chat template was taken for the declared one

**Found by** an independent test of the engines.

**How it showed.** Both sides followed the guide to an update that changed only how the template writes a tool's result. From the moment that the spare servers were loaded, about 30 samples in 100 were mismatches.

**Cause.** Only the known answers and the size of the context said which server had which profile, and no known answer had a tool's result.

**Fix.** Gateways at every poll, and replayers at every replay, also compare the version and the template that the server reports. New profiles have known answers with a tool's result and with a continued message. `propose` and `enact` refuse a profile that describes another server than an earlier one of that name, if no check could tell the two apart. What only one of the two states counts as different, and a new profile always has the hash of the template as llama-server reports it. No server reports a hash of its weights, and vLLM does not report its template, so the guide says to try an update at another address first.

**Cost.** One more request for each poll and replay, which a proxy must let through. Up to two more known answers. An earlier profile whose `build` is [another version](earlier-profile-had-no-server.md), or whose `template` is another file's hash, is refused with that reason, and must be declared again.

**Test.** `TestAServerThatReportsAnotherTemplateOrBuildIsNotUsed` and `TestProfilesThatNoCheckTellsApartAreConfusable`. The script that found this gave less than [the notice that an amendment now needs](too-little-time-to-attest.md). A copy gives 36 s, and makes the same checks.
