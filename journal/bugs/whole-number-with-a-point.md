# A whole number was refused if it had a point

**Found by** an independent test of clients and proxies.

**How it showed.** `"top_k": 40.0` got 400, though the engine alone takes it.

**Cause.** Only digits were parsed.

**Fix.** Any number of up to 64 characters that is exactly whole is taken.

**Test.** `TestAWholeNumberMayHaveAPointOrAnExponent`.
