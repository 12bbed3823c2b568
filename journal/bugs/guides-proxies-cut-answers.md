# The guide's nginx and Traefik cut what a link allows

**Found by** an independent test of clients and proxies.

**How it showed.** nginx cut Python's HTTP/2 streams at every 1,000th request, and readers that paused for a minute. Traefik cut uploads at a minute.

**Cause.** The examples left those limits at their defaults.

**Fix.** The examples raise them. So they do nginx's limits on one header and on streams, and Traefik now passes a half-closed connection on. [nginx must not](frozen-tap-fills-nginx.md). nginx also tries the other tap if a handshake takes over 2 s, which on an overloaded host had given 504 to 10 requests of 1,775.

**Test.** `TestNoExampleIsStricterThanALink`.
