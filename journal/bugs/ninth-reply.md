# Two offices took a ninth reply

**Found by** an independent test of an inspector's work.

**How it showed.** The eighth was sent to both at once.

**Cause.** Each console checked the limit alone.

**Fix.** A reply takes a place by a [filing](../filings.md) before it is saved.

**Cost.** Replies that race for the last place may both be refused. The check that found this asked for exactly eight, and was repeated allowing seven after a race.

**Test.** `TestRepliesThatComeTogetherCannotPassTheLimit`.

The case that first showed it was changed to accept seven replies after a race, since both racers may be refused. It still wants every confirmed reply kept.
