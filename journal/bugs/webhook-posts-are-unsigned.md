# The webhook's posts were unsigned

**Found by** a reading of the limits.

**How it showed.** Whoever learned the URL could post a standing.

**Cause.** Only a secret in the URL vouched for a post.

**Fix.** The office signs each body.

**Cost.** None.

**Test.** `TestTheOfficeSignsEachPost`.
