# The register forgot a violation after one failed read

**Found by** an independent test of many sites.

**How it showed.** The kept file had the wrong owner for two seconds as the register started. A destroyed site's violation stayed gone, and nothing was logged.

**Cause.** Any error from reading the file counted as an empty file. So did a chain of roots that did not verify.

**Fix.** Only a missing file is empty. After any other error the site is unconfirmed, the standing names the file, and it is tried again each second. A broken chain keeps its counts.

**Cost.** A command that may not read the register's folder now says so, and passes nothing.

**Test.** `TestAKeptFileThatCannotBeReadIsNotTakenForEmpty`.
