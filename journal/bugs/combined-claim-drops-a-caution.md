# A claim that held at every site dropped their cautions

**Found by** an independent reading of the register.

**How it showed.** One site's coverage held despite an old outage, and said so. The combined claim said only that it held at every site.

**Cause.** Reasons that differed were all left out.

**Fix.** It quotes the longest, with its site's name. The others are still under their sites.

**Test.** `TestAClaimThatHoldsEverywhereKeepsASitesCaution`, in `standing`.
