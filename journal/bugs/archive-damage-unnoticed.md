# Damage in the archive went unnoticed until the office restarted

**Found by** an independent test of the office.

**How it showed.** A bundle was cut to 100 bytes. After 80 passes there was no sound copy beside it, and both metrics were 0.

**Cause.** A file was remembered as sound for the life of the process.

**Fix.** Each pass reads 50 files again, in rotation, and verifies any whose hash has changed. One that cannot be read counts as missing.

**Cost.** Each pass reads up to 50 more files.

**Test.** `TestDamageIsFoundAndMendedWhileTheArchiverRuns`.
