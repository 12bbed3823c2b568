# An earlier profile still had no server, if it wrote its version or its template otherwise

**Partly replaced: `--trust-earlier-profile` [has been removed](../smaller.md#the-second-pass).**

**Found by** an independent test of the upgrade.

**How it showed.** A profile was made at 8404ab6a with `--build "b1, AVX2"`, or with a `--template` whose lines end in CRLF. After the upgrade, every node refused the unchanged server. Requests got 503, and the samples from before the upgrade stayed pending for good.

**Cause.** [The first fix](earlier-profile-had-no-server.md) took a release's tag for the version that llama.cpp reports, which also has a commit. And such a profile has the hash of the template's file, while the server reports its own edit of that.

**Fix.** A tag with no commit counts as a person's words. vLLM's version may lack its suffix, and a template's file may have CRLF.
No list of such differences can be complete: llama.cpp also patches the templates of gpt-oss and Mistral, and the file may never have been the one that the server loaded. So `--trust-earlier-profile NAME=URL` leaves it to the known answers whether that one server has such a profile, as when it was declared, and the refusal names that flag. It is not the default, since [a spare server could then be taken for the old one](server-taken-for-another-profile.md). At first it covered all of a node's servers, and an independent test got mismatches in just that way, by updating another model.

**Cost.** One flag. A model whose `build` is only a tag gets a new build under a new name, unless its known answers change too.

**Test.** `TestAnEarlierProfileIsNotRefusedForHowItsServerWritesTheSameThing`, in `internal/engine`.
