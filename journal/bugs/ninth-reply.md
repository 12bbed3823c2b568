# Two offices took a ninth reply

**Found by** an independent test of an inspector's work.

**How it showed.** The eighth was sent to both at once.

**Cause.** Each console checked the limit alone.

**Fix.** A reply takes a place by a [filing](../filings.md) before it is saved.

At first, replies that raced for the last place could both be refused. Now the losers withdraw their filings, and one wins.

**Cost.** The winner waits for that, for up to five seconds.

**Test.** `TestRepliesThatComeTogetherCannotPassTheLimit`.
