# A restarted checker counted a declared proxy's refusals as failures

**Found by** the gate, where `TestOnlyADeclaredProxysRefusalsAreExcusedByATapsTotals` failed once. Run alone, it failed 12 times in 48.

**How it showed.** An honest link was at its quota, behind a proxy that its tap had declared. After the checkers were restarted, coverage was unconfirmed: "Probes failed to get receipts".

**Cause.** A checker keeps only in memory which keys are a proxy's, and first asks the taps ten seconds after it starts. Until then it took the proxy for a stranger, so each 429 was a failed probe.
Those are the seconds in which it probes eight times as fast, so the link was marked as failing in all 48 runs. That mark is lifted by excused probes, and a new process excuses none before its first receipt, which a full link seldom gives.
The failure then lasted 10 to 40 s, and the test failed when two checkers' were longer than the gap budget. The first suspects, the tap's tenures and its turns for handshakes, had no part in it.

**Fix.** Such a refusal does not count until the process has first asked that tap about its keys. The time still counts towards the wait for a receipt.

**Rejected.** To hold the probe until the tap has answered would delay its retry, which a front could notice. To save the proxies' keys would not help a new checker. To spare every new key would let a front go uncounted by changing its key.

**Cost.** A front's refusals go uncounted for up to ten seconds after each start of a checker. When a proxy's key is replaced, its refusals still fail until the next question, for up to ten seconds at the usual rate of probes. [Both were mended later](refusals-misjudged-behind-a-proxy.md).

**Test.** `TestANewCheckerJudgesNoRefusalUntilItHasAskedAboutTheProxy` failed 20 times of 20 without the fix, and also checks that an undeclared front is still caught. The older test, unchanged, passed 48 times of 48.
