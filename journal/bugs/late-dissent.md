# A dissent in late votes never reached the console

**Found by** an independent test of suspected wrong answers.

**How it showed.** A lying checker's votes spread after the archive. The command listed its dissent, and the console did not, even after a restart.

**Cause.** The console never looked at an archived epoch again, and cached its count.

**Fix.** Replicas list late votes with the incidents. A reader that sees one counts its epoch again.

**Cost.** The listing of incidents has a new kind of fact.

**Test.** `TestADissentInLateVotesReachesTheConsole`, in `test/console`.
