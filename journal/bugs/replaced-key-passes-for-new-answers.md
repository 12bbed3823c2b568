# Clients passed new answers under a tap's key that had been replaced

**Found by** a reading of the limits.

**How it showed.** A tap's key was replaced, and a server went on signing receipts with the old one. Go, JavaScript and Python all passed its answers, although they had the amendment. No replica would have recorded them, so replacing a stolen key did nothing for clients.

**Cause.** A receipt has no date, so any key that its tap ever had was accepted. But a client that has just sent the request knows the date.

**Fix.** The three packages refuse a key that had been replaced in the accord which they held when they sent the request. Replicas refuse such a key as soon as they have the amendment. Answers that were under way still pass, and so do saved ones. A tap that is only retired keeps its key, since it serves on until that epoch.

**Cost.** One more signature check for each earlier key of a tap. Replicas close the old key's connections a second after the amendment. A client that learns of it within that second, and is still answered by the old tap, calls a true receipt invalid. A client that gets no answer under the new key hears of it only when it next fetches the accord.

**Test.** `TestANewAnswerDoesNotPassUnderAKeyThatHadBeenReplaced`, in `test/clients`.
