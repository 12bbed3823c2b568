# Quarantine confined harmless clients, and left a lone server to an attacker

**Found by** an independent test of engines and fleets.

**How it showed.** One faulty machine confined every client to one server. An attacker of a base model got a client of its adapter confined. With one server, a confined client kept it down. With spares that were switched off, waiting requests were not resumed.

**Cause.** Every crash struck somebody. Each model had its own record of crashes. The pen could be the only server, or one that had never run.

**Fix.** A strike is taken back once all that the client had on that server has finished on another. A gateway has one record, by URL. Only servers that have served can be the pen. If there is no other, a confined client waits after each crash for four times as long as the restart took. That alone was not enough, since its requests then went to the next gateway. So once one gateway has confined somebody there, one strike is enough at the others.

**Cost.** A lone faulty server clears nobody, so its least trusted client can be made to wait in that way. A client whose request kills a server only after it has finished is not struck, as before.

**Test.** `TestAFaultyMachineConfinesNoClientWhoseAnswersFinishElsewhere`, `TestCrashesThroughOneModelConfineNoClientOfTheServersOther`, `TestAClientThatCrashesTheOnlyServerLeavesItToOthersMostOfTheTime` and `TestSparesThatAreOffDoNotKeepASuspectFromMoving`.
