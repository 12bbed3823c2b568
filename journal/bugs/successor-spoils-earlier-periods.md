# A successor was in every earlier period of the roster

**Found by** an independent test of many sites.

**How it showed.** Once a successor had joined, periods from before even its predecessor began were unconfirmed.

**Cause.** A successor stood for all the time before it, since its predecessor's start is not known from its own accord.

**Fix.** If the roster has every accord that it succeeds, those stand for their own time.

**Cost.** None. The lost site is silent, so its own periods still do not pass.

**Test.** `TestADossierCannotLeaveASuccessorsLossOut`.
