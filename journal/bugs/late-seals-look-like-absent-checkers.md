# Checkers that heard of a seal late were taken to be absent

**Found by** a reading of the code.

**How it showed.** Two checkers got receipts throughout, but were cut off from the replicas over a seal. Every period with that time stayed unconfirmed.

**Cause.** A checker counts into its last report until it hears of the seal. The reader took whatever the next report lacked of its epoch for time in which it did not run.

**Fix.** What a report has beyond its own epoch counts in the next ones, if its process also reports after them. Its own measure of its waits still counts, so a link that gives it no receipts gains nothing. Nothing is carried across an amendment that adds or moves a link, or shortens the wait allowed. At first it was, and an independent test bypassed a new link unseen. Then nothing was carried across any amendment, and another such test found that a change of `samples` brought this bug back.

**Cost.** A period that begins or ends within that time can still be unconfirmed, since those receipts have no dates.

**Test.** `TestCheckersThatHearOfSealsLateAreNotTakenToBeAbsent`, in `standing`.
