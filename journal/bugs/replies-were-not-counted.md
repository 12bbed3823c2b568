# A case's replies were not counted as signalling

**Found by** a reading of the limits.

**How it showed.** Eight replies carried 64 KiB to the checkers, and the channels claim said nothing of them.

**Cause.** The claim added up only what taps count.

**Fix.** It has `reply_bits`, for the replies of the period's days, and says so. They spend no budget, since only the office can open a case, and an honest answer to it must not cost the operator its standing.

**What no design removes.** Sending replies through a tap would make things worse. A reply is signed outside the site, with a key that no node holds, so its bytes can leave only with a person. A tap that carried them would give the site's machines a channel of free text. And the person could still write to a checker by mail.

**Test.** `TestTheChannelsClaimCountsTheRepliesOfItsPeriod`, in `standing`. `TestNoNodeOfTheOperatorCanSendAnExplanationOut` shows that no machine of the site has this channel. They replace a test, marked as expected to fail, which wanted replies to stop while every tap was down.
