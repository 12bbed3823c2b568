# Reload signed a decision that the inspector had since changed

**Found by** an independent test of the console in Chromium.

**How it showed.** A closure was refused while two replicas were down. The inspector changed it to *Unexplained*, and pressed Reload. The case was closed as explained, for good. After any refusal, Reload also replaced the newer text. A follow-up that failed led to a page with no way on.

**Cause.** The refusal was the answer to the POST, so Reload sent the first form again.

**Fix.** No form is answered with a page. A refused one is kept in the office's memory, and the browser is sent to fetch it (`unsaved.go`). The script then gives that page the address of the form's own, so Reload and Back show the latest draft. Follow-ups take the same way.

| Option | Against |
|---|---|
| Only the script's change of address | The pages work without scripts, and there Reload would still sign |
| A token that each form may use once | A draft outlasts the office's restart, and the tokens would not |

**Test.** `TestTheConsoleSignsOnlyWhatTheInspectorSees` and `TestAFollowUpCanBeSentAgainAndItsVerdictsFound`. Both failed on 0.2.0.
