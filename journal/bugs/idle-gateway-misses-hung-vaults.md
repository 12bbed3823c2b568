# An idle gateway admitted requests long after the vaults had hung

**Found by** `TestAnOutageOfTwentySecondsCutsNoAnswer`, before any release. It passed whenever a probe happened to reach the fallback gateway first.

**How it showed.** Two vaults of three were paused. The busy gateway said so, and the tap turned to its fallback. There a new request waited for 30 s, and should have been refused at once.

**Cause.** A gateway noticed a hung vault only by a write that got no answer.

**Fix.** It pings each vault that a new segment would go to, after a second with no word from it. A ping with no answer counts like such a write. To have a stuck gateway warn the others would cost less, but would leave a site on which all are idle.

**Cost.** An idle gateway sends about nine small messages a second, however many vaults there are. They cause no sync. A busy one sends none.

**Test.** `TestAnIdleLinkRefusesAtOnceWhileTooManyVaultsHang`.
