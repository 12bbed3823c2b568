# The guide told checkers to stop their old server too soon

**Found by** an independent test of the answers.

**How it showed.** Checkers stopped the old weights' server once the first new epoch was closed, as the guide said. A long answer was still streaming, and 23 of its samples never got a verdict.

**Cause.** An answer can go on for `max_age`, which may be many epochs, and checkers had no way to tell when the last had ended.

**Fix.** `status` has a line `old-profile NAME` until every epoch that such an answer can reach has its verdicts, and the guide says to wait for that to go. The check that found this followed the old guide, so a copy follows the new one, and still demands every verdict. The copy also gives [the notice that an amendment now needs](too-little-time-to-attest.md).

**Cost.** Checkers keep the old server for `max_age` longer.

**Test.** `TestStatusSaysForHowLongCheckersNeedTheOldWeights`.
