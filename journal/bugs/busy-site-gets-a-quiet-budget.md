# With no `request_width`, a busy site got a quiet site's budget

**Found by** an independent test of the standing.

**How it showed.** Eight accelerators with 32 open requests got an allowance of 14.4%, where the guide gives 45%.

**Cause.** Open time was capped at the engines' share before it was divided by the width.

**Fix.** From level 2 it is divided first.

**Test.** `TestRequestsOfUnknownWidthRaiseTheAllowanceUpToTheEnginesShare`.
