# With no release schedule, the office and a tap's key could prove inclusion without any replica

**Found by** an independent test of the clients.

**How it showed.** A made-up answer verified offline as sealed in epoch 999.

**Cause.** A masked release needs no path, and verifiers believed the release's own mark.

**Fix.** A masked release has no proof unless the accord has a schedule, which no amendment can add.

**Cost.** One more rule in the specification.

**Test.** `TestWithNoReleaseScheduleTheOfficeAloneProvesNothing`.
