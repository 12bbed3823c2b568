# A stranger with 512 addresses had the inspectors' connections closed

**Found by** an independent test of an earlier fix.

**How it showed.** With one idle connection from each address, 40 of an inspector's 60 requests failed.

**Cause.** The new limit closed a connection of whoever had the most, and a browser opens six.

**Fix.** Up to 32 connections, every caller is treated alike, and the one that has been idle longest is closed.

**Cost.** None.

**Test.** `TestStrangersAtManyAddressesDoNotCostAnInspectorItsConnections`.
