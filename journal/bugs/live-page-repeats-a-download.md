# A failed download was repeated for ever, and a list with the focus went stale

**Found by** a trial of the console in Chromium.

**How it showed.** Once the replicas were back, the error page of a download saved the file every 2 s. And a link's list of reserves stopped changing while one of its buttons had the focus, under a current time.

**Cause.** An error page reloaded itself when its address answered, but a file leaves the page in place. The list was inside its form, and a form in use is not updated.

**Fix.** The page offers the file, and stops asking. The list is outside the form, and the focus follows its epoch or is dropped.

**Test.** `TestADownloadThatFailedIsNotRepeatedForEver` and `TestAListOfReservesStaysCurrentWhileItHasTheFocus`, in `test/console`.
The first failed without the fix, with six downloads.
