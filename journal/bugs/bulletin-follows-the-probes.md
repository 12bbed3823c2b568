# The bulletin told the operator what the probes had found

**Found by** tracing each count of the bulletin back to its causes. No release had it.

**How it showed.** A gap ends as an `outage` only if the link's probes work, and none was served meanwhile. Otherwise it stays an `unexplained-gap`, and an unproven bypass is one too. The bulletin had both kinds.
So an operator could refuse or bypass half of its customers, restart a tap, and learn whether the probes were in that half. That cost it only an unconfirmed epoch for each bit.

**Cause.** We had hidden each finding's cause and time, but its kind depends on the probes too.

**Fix.** Unproven bypasses and receipts are left out. A gap counts once, by the time of its start, and its kind says only whether the tap is back.

**Test.** `TestTheBulletinIsTheSameWhateverProbesFindShortOfAViolation`.
