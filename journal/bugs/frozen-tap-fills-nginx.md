# One frozen tap filled the guide's nginx

**Found by** an independent test of the fixes to closing.

**How it showed.** Behind the nginx that passes TLS through, 40 clients gave up after a second and asked again. Within 25 s of a tap's freezing, all of nginx's 1,000 connections were in use, and the healthy tap got nobody.

**Cause.** The example had gained `proxy_half_close on`, for paused readers. nginx then keeps a connection for an hour after its client has left, unless the tap closes too. A frozen tap's kernel accepts thousands, and closes none.

**Fix.** The line is gone. In its place, a tap does not end a connection for idleness while a balancer may hold its answer. More `worker_connections` would have served only up to the tap's backlog, which the example cannot know.

**What is left.** By reading: over HTTP/1.1 the tap ends such a connection after two to ten minutes, or at once after `Connection: close`. nginx then closes its own, and Linux drops what that still holds after about five minutes more of a pause.

**Tests.** `TestClientsThatGiveUpOnAFrozenTapDoNotFillNginx` and `TestAConnectionIsNotIdleWhileABalancerMayHoldItsAnswer`.
