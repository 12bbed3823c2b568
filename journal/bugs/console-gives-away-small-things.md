# Three small holes in the console

**Found by** an independent test of the guards.

**How it showed.** `/static/%2e%2e/` served the pages' templates with no token. A failed look-up logged the webhook's host, which can be its secret. And a name in a case could reorder the text printed after it, such as "name not verified".

**Cause.** The file server had all the embedded files. Only the outer error lost the URL. And Unicode does not class its directional overrides as control characters.

**Fix.** It has only the static files, errors lose the host, and overrides are replaced like control characters.

**Test.** `TestOnlyStaticFilesAreServedWithoutTheToken`, `TestTheErrorOfAPostLacksTheWebhooksHost` and `TestASheetsTextCannotBeReordered`, in `internal/office/console`.
