# A loss at an upgrade carried no violation

**Found by** an independent test of upgrades.

**How it showed.** The replicas' disks were lost before the new release had read them. The successor was not `not-compliant`.

**Cause.** `loss declare` read only a file that data format 4 did not have, and only on its own host.

**Fix.** It also reads the verified counts that the console and the commands have cached, in either format. On another office's host, `loss resume` refuses a count that is too low, and `--violations` raises it. Format 4 cached no finding of concealment, so those need that flag too.

**Cost.** None.

**Test.** `TestALossCarriesWhatAnOfficeOfTheLastReleaseHadVerified`.
