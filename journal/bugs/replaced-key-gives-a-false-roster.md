# A lying replica with the office's replaced key could give the checkers a false roster

**Found by** writing [the table of who signs what](../signers.md). The roster's notice was the only fact that verified under any key, and needed no second holder.

**How it showed.** On the fake clock, a liar held a longer roster of its own making, signed with a key that had been replaced. The other replicas copied it, and checkers took it in place of the true one. They would then take the thief's server for another site, or a true failover for a bypass.

**Cause.** Each kind of fact had to be added by hand to the list of those that need two holders, and this one was not.

**Fix.** Under a replaced key, replicas copy a notice, and checkers believe one, only from two replicas.

**Test.** `TestALiarCannotGiveTheCheckersARosterUnderAReplacedKey`. `TestEveryKindOfStatementSaysWhoSignsItAndWithWhichKey` fails for any other such fact.
The first failed with one holder taken for enough.
