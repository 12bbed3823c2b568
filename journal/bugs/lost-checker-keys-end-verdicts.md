# Two checkers' lost key files ended all verdicts, although the third had the key

**Found by** an independent test of the operator's tools.

**How it showed.** Both keys and the opening key were replaced by the guide. The challenges from before the amendment stayed pending, and no later epoch was archived. With over 2,048 of them, no new challenge got a verdict either.

**Cause.** No command handed over the old opening key. And a checker retried a challenge that it could not decrypt for ever, in one of the places of its window.

**Fix.** `keys opening --key` puts a checker's earlier opening keys into the file that the others accept. A challenge whose key is lacking is set aside, and the log says how to get the key. The script that showed it follows the guide, so it needs that flag.

**Cost.** `opening.age` can hold more than one key.

**Test.** `TestACheckerThatLostItsKeyFileGetsTheEarlierOpeningKeys` and `TestChallengesWhoseKeyACheckerLacksHoldUpNoOthers`.
