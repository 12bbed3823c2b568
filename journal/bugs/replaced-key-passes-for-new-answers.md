# Clients passed new answers under a tap's key that had been replaced

**Found by** a reading of the limits.

**How it showed.** A tap's key was replaced, and a server went on signing receipts with the old one. Go, JavaScript and Python all passed its answers, although they had the amendment. No replica would have recorded them, so replacing a stolen key did nothing for clients.

**Cause.** A receipt has no date, so any key that its tap ever had was accepted. But a client that has just sent the request knows the date.

**Fix.** If the key had been replaced in the accord that a client held when it sent the request, the three packages ask the office whether the release is on record, and refuse it otherwise. Answers that were under way still pass, and so do saved ones. A retired tap serves on until its epoch, so its key is treated alike only once the console says that this has begun. A second independent test found that part missing.

Refusing such a key outright was tried first. An independent test then had true answers refused, since replicas close the old key's connections only a second after the amendment.

**Cost.** One more signature check for each earlier key of a tap. In that second, a client that has just started waits for the console, and refuses a true answer if that is down. A client that gets no answer under the new key hears of it only when it next fetches the accord.

**Test.** `TestANewAnswerDoesNotPassUnderAKeyThatHadBeenReplaced`, in `test/clients`, and `TestTheConsoleNamesATapOnceItsRetirementHasBegun`, in `test/console`.
