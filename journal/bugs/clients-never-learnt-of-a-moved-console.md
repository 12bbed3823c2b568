# Running clients and checkers never learnt that a console had moved

**Found by** an independent test of several sites.

**How it showed.** After a later change of key, every true answer was `invalid`, and every probe of a failover `odd`.

**Cause.** Verifiers asked the register again only for a receipt of an unknown site.

**Fix.** In all three packages, a failed call to a site's console asks the register, at most once a second, and is repeated at any new address.

**Cost.** Such a failure takes up to five seconds longer while the register is silent too.

**Test.** `TestARunningClientFollowsAConsoleThatHasMoved`.
