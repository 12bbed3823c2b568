# Offline, true lines from before or after a successor accord read `invalid`

**Found by** an independent test of the users' tools.

**How it showed.** One file had proofs from both sides of a declared loss. `receipt verify --accord IDENTITY` called the lines of the other accord forgeries, whichever identity it was given.

**Cause.** Only the console, or an accord's file, names a predecessor. An identity does not.

**Fix.** With no console, a line that holds under the accord which was saved with it is `unproven`. The command does not print that accord's identity as advice, since a forger can make an accord too.

**Cost.** Offline, such a forger's line is `unproven` as well. Both exit with 1. The packages still refuse any accord but the pinned one as invalid, and their error names both identities.

**Test.** `TestOfflineALineOfAnotherAccordIsNeitherPassedNorCalledAForgery`, in `test/clients`.
