# A confirmed note was never shown if it repeated the one before

**Found by** an independent test of the office.

**How it showed.** The same words were posted twice, two minutes apart. Both were confirmed, and one was listed.

**Cause.** The rule that hides a form that was sent twice had no limit in time.

**Fix.** It applies only within 30 seconds of the note that is shown. The notes that were hidden had been stored, and now show.

**Cost.** A note that is sent again after a longer wait may show twice.

**Test.** `TestTheSameWordsLaterAreANewNote`.
