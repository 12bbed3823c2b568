# Strangers could run the office out of memory

**Found by** an independent test of the office.

**How it showed.** A hundred unfinished requests, each with 1 MB of tiny headers, took the office from 31 MiB to over 1 GiB.

**Cause.** The console's server limited neither headers nor connections.

**Fix.** Headers may have 32 KiB, and the console holds at most 512 connections.

**Cost.** A sign-in proxy must keep its headers within that.

**Test.** `TestStrangersHoldABoundedShareOfTheOfficeAndKeepNobodyOut`.
