# The console's shared token could verify any name

**Found by** a reading of the limits.

**How it showed.** Anybody who had the token sent `X-Forwarded-User` with it. The case then showed that name as verified.

**Cause.** People, programs and the authenticating proxy all had one token.

**Fix.** The proxy has its own, which must differ, and which the sign-in page does not take. Only that verifies a name.

**Cost.** An existing proxy still works, but its names are not verified until it has the new token. An earlier check, that typed names look unlike a proxy's, had its proxy send the shared token. It was repeated with the proxy's own, and is otherwise the same.

**Test.** `TestTheSharedTokenCannotVouchForAnyName`, in `internal/office/console`.
