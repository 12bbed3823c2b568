# A post about a witness made the webhook give up a standing

**Found by** an independent test of the latest fixes.

**How it showed.** The receiver refused `not-compliant` with 403, and took the post about a witness that followed. Its last word on the standing stayed `compliant`.

**Cause.** The two share a queue, and an accepted post dropped all before it.

**Fix.** Only a later standing replaces a standing, and nothing replaces a post about a witness. A second test showed that a post which is refused for good then took every turn of a receiver with a rate limit. So while the receiver answers 429, a refused post is left out for up to eight rounds.

**Cost.** While a post stays refused, others can be up to a minute late.

**Test.** `TestOnlyALaterStandingReplacesAChangeThatWasRefused` and `TestAPostThatIsRefusedForGoodDoesNotUseUpARateLimit`, in `internal/office/console`.
