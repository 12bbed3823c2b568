# Small faults of the console in a browser

**Found by** a trial of the console in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| A report for chosen dates offered neither its dossier nor CSV | Only the command wrote dossiers | The page links to both. The dossier is sent as it is made, one at a time |
| A follow-up's link led to every challenge of the epoch | The page had no such filter | It has `link` and `follows_up` |
| Signing in from a report's link lost its period | The pattern for our own addresses had no `%` | It has |
| The technical page was 512 px wide on a telephone | Words in a column of numbers could not wrap | They can |
| "Delete this note?" did not show it | | It does |
| An altered receipt showed the browser's own error | `TextDecoder`'s message was passed on | It has our words |
| A time with no date gave `"T10:00" is not a date` | The two fields were joined first | They are checked first |
| One banner had "1,189" and "1289" | Package `standing` did not group digits | One function does |

A report's file also asked for a named period by its dates, which would have made [its start a chosen one](chosen-start-shows-a-sure-bound.md).

**Test.** `TestAnInspectorTakesAPeriodFromALinkToItsEvidence` and `TestTheFormsRecordWhatTheInspectorMeant`, in `test/console`. `TestAReportsFileIsOfThePeriodThatItsPageShows` and `TestTheBannerWritesEveryNumberAlike`, in `internal/office/console`. The decoder's message has none.
