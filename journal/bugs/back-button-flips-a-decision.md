# The Back button flipped a decision, and typed text was lost

**Found by** a trial of the console in Chromium.

**How it showed.** An inspector ticked *Unexplained*, followed a link, and came back after the operator had replied. Signing then closed the case as explained, for good. A tick in *Open a case* moved to another epoch in the same way. A restart of the office, or a colleague's closure, erased typed text.

**Cause.** Three things each took a form apart: the browser, which restores ticks by position; the reload on status 401; and the live update, which kept a form only while its parent stayed. [The earlier fix](../console.md) had covered one path of the last.

**Fix.** One rule, in `drafts.js`: a changed form is kept whole, with its hidden fields, until the office confirms it or the inspector discards it. It is therefore signed with the reply that was on the screen, and the office refuses it if there is a later one. No browser restores a tick, even without scripts.

| Option | Against |
|---|---|
| Only `autocomplete="off"` | The Back button then loses the text too |
| A fixed order of the radio buttons | A list of findings has none, and the decision would be about a reply that nobody had read |
| Restore each field by its name and value | The same: the hidden reply would be the new one |
| Drafts at the office | A restart is one of the faults, and notes would need a second store |

**Cost.** Unsaved notes lie in the tab's session storage until it closes, or the inspector signs out.

**Test.** `TestAFormKeepsWhatWasEnteredThroughTheBackButton` and `TestTypedTextOutlastsARestartAndAColleaguesClosure`, in `test/console`.
Both failed without `drafts.js` and `autocomplete="off"`.
