# Guesses at the console's token were not slowed

**Found by** a reading of the journal and the code.

**How it showed.** Any number of wrong tokens were answered at once.

**Cause.** Nothing counted them.

**Fix.** After 20 wrong tokens from an address, each of its tokens waits a second, right or wrong. None is refused, since the inspectors may share a proxy's address with the guesser. The limit on connections bounds how many can wait at once.

With no token, a proxy on the office's own machine that adds no header, and names `localhost`, makes its visitors pass for local users. It sends the very bytes that they do, so nothing can tell them apart. Give such a console a token.

**Cost.** Whoever shares an address with a guesser waits too, unless they have a session.

**Test.** `TestGuessesAtTheTokenAreSlowed`.
