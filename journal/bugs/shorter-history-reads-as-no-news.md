# A site that had gone back 15 epochs stayed green

**Found by** an independent test of many sites.

**How it showed.** The register said compliant for 53 s after the restored site was caught, and then only that it could not read it.

**Cause.** An empty listing meant "nothing new".

**Fix.** A replica with nothing new must show the last epoch that the reader has. Less is trouble, and another root is a second history. The register then keeps the first whole, and reads the second into a file of its own, so a violation in either shows. The first fix never let such a site leave the roster; a second reader saw that.

**Cost.** One more call to each replica while no epoch is under review. A site with two histories passes again only under a successor accord.

**Test.** `TestASiteThatWentBackDoesNotPassAndItsNewViolationShows` and `TestASiteWithTwoHistoriesCanLeave`.
