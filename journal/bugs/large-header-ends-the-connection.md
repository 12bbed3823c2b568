# One large header ended every stream of an HTTP/2 connection

**Found by** an independent test of the tap's server.

**How it showed.** A header of 17,000 bytes got GOAWAY in place of 431, and ten other streams were cut.

**Cause.** The framer uses the limit on all headers for each string too, and fails the connection there.

**Fix.** A block of up to 64 KiB is decoded whole, and counted afterwards. A longer one cannot be, so it gets 431 and is the connection's last, while the open streams go on.

**Test.** `TestOneStreamsHeadersEndNoOther`.
