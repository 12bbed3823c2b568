# A lost key of the office or the operator ends all amendments, and must

**Found by** reading the journal's admitted limits.

**How it showed.** With every copy of either key gone, no amendment can be signed, even to replace another key that is stolen.

**Cause.** Nobody can prove that a key is lost. So whatever may amend without a party's key may also do so while that party still has it, and objects.

| Option | Why not |
|---|---|
| The other party alone, after a long notice | It need only keep the objection out of the ledger, and the operator reaches that only through taps |
| The other party, with most replicas or checkers | They are trusted for the record and the verdicts, and not to agree in a party's name |
| A recovery key in the accord | That is a second copy of the key, which each party can keep today |

**Fix.** None is safe, so this is [a limit](../../docs/limits.md#faults). The guide says that only a new accord helps, and now also to keep a copy of each key offline.

**Cost.** None.

**Test.** None, since it is the rule itself: an amendment needs both signatures.
