# A web page could not read a request's id

**Found by** an independent test of clients and proxies.

**How it showed.** A page had no id to give to `tapseal trace`.

**Cause.** `Access-Control-Expose-Headers` lacked both names.

**Fix.** It has both.

**Test.** `TestAPageOfAnyOriginMayReadAnswersAndErrors`.
