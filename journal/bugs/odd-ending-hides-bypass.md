# A bypass whose answers ended oddly was called an outage

**Found by** an independent test of gaps and bypasses.

**How it showed.** A server took a link's address and answered everybody from another model. Its streams had no closing mark, and its other answers began with a byte-order mark. Clients minded neither, and the standing was compliant.

**Cause.** A probe counted whatever was not a whole answer as dark, which means no output. It also threw away what had come before an error, and gave up after ten seconds.

**Fix.** The rule is turned round: a response is dark only if it is known to be harmless. Any other without a valid receipt is a bypass if it is a whole answer, and otherwise odd, which accuses nobody but leaves its period unconfirmed. The one thing that an honest tap can do, to break off in mid-stream, is excused if the replicas saw it stop, and otherwise has a budget of one probe in 1,000. A probe now waits as long as a customer would, but not for a connection that is only held open.

**Cost.** The probe report has a second form, and a probe a fourth outcome; the first form is still read. A proxy that answers an outage with a page of status 200, or with a redirect, leaves the period unconfirmed. A checker may hold 256 MiB for slow probes, which [later became 768](tap-crash-breaks-long-probes.md).

**Test.** `TestNoOutputWithoutAReceiptIsDarkHoweverItIsFramed`, in `internal/checker`; `TestABypassCannotHideInTheFormOfItsAnswers` and `TestAnswersThatATapsCrashesBreakRaiseNoDoubt`, in `test/coverage`.
