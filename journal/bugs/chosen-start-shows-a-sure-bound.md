# A period whose start was chosen late showed a bound with 95% confidence

**Found by** a review of the limits.

**How it showed.** A report that began just after a mismatch said "with 95% confidence, at most 0.1% could be bad", as did its dossier.

**Cause.** The bound holds for [repeated looks from one start](bound-false-under-repeated-looks.md), and nothing asked where the start came from.

**Fix.** `Evidence.isSure` knows which starts were fixed: the accord's, and a calendar month's. Any other period has `no_sure_bound`, and the command, the console, the report and the dossier say so beside its figures. The figures and the states stay, since a start may truly have been fixed in advance.

The console's first page shows the last 30 days, which would never have been sure after the first month.

| Option for that page | Against |
|---|---|
| Call a moving window sure | An office can wait until a failure has left it |
| Begin with the month before | It changes a documented period, and makes it depend on dates |
| Pay for every possible start | About four times as wide for hourly starts, and by arithmetic nearly twice for daily ones |
| **Inherit the bound of its calendar month** | Chosen |

If no sample failed between a month's start and the window's, the window has the same failures as the run from the month's start, and no more expected ones. So that run's bound covers it, for every such window at once.
This is true of any period. But every reader must then have the earlier epochs, so it is used only for the latest 28 days or more.
At first only the console and the register had them, and `standing --last 30d` called unsure what they called sure. A reading or a dossier of such a period now begins with its month, which at most doubles it. An exporter that leaves those epochs out only loses the sure bound.

**Test.** `TestOnlyAStartThatWasFixedInAdvanceGivesASureBound`, in `internal/office/console`, and `TestTheCommandsGiveNoSureBoundForAChosenStart`, in `test/standing`. `TestEveryReaderIsAsSureOfTheLastThirtyDays` compares two readers.
The first two failed with every start taken for a fixed one.
