# `--last` went by the reader's clock once there were many sites

**Found by** an independent test of many sites.

**How it showed.** With a site's clocks 45 s behind, a dossier of the last minute lost its first 45 s and a violation. A fast clock at the register dropped a departed cheat.

**Cause.** The length became a date on the reader's clock, and was compared with the replicas' dates.

**Fix.** Every reader measures it along the timesheets. Only a silent site needs a date, and gets the earliest that the reader or any running site shows.

**Cost.** None.

**Test.** `TestTheLastStretchHasTheSameViolationsWhateverTheReadersClockSays`.
