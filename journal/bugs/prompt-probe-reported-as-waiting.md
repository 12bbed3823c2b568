# A probe that was answered at once was reported as waiting

**Found by** the gate, in which `TestADossierGivesTheLedgersStandingAtAnyLaterTime` failed. It then failed in 3 of 57 runs.

**How it showed.** An honest site's period that had ended four seconds before was unconfirmed: "Probes by checker-0 are still waiting for their answers".

**Cause.** A probe is reported as waiting once it is a second old. Since probes share their look-ups, the checker itself keeps each receipt for up to a second. One probe was sent at 17.002 s, answered 2 ms later, and looked up from 18.000 to 18.062 s. An epoch began meanwhile, and so a report was made. Any reported wait counts against a period that ended in the last five seconds.

**Fix.** A probe that gets a valid receipt within a second is allowed that pause too. One with no receipt, or a late one, is reported as before.

**Cost.** A prompt, well-signed receipt whose look-up hangs is reported after two seconds, not one.

**Test.** `TestThePauseBeforeALookUpMakesNoProbeAWaitingOne`, in `internal/checker`.
