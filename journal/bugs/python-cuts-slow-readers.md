# With the Python package, a steady but slow program lost the end of its answer

**Found by** an independent test of the clients.

**How it showed.** A model wrote 4,096 tokens at 100 a second, and programs handled 10 or 20 chunks a second. Half of them were cut off. Without `tapseal.Client` none was.

**Cause.** The package asks for a receipt with every release, which triples the bytes. Unlike those for Go and JavaScript, it read only as fast as the program did.

**Fix.** Each time that the program has been busy for a tenth of a second in all, the package takes in all that has arrived. A second test found that a program which stopped once for 40 s was still cut off. So a thread, or a task of asyncio, does the same while the program takes no chunk.
That helper never waits for new data, since closing a connection under a thread that reads it could give that thread another connection's bytes. Nor does closing wait for the helper: a third test found that the garbage collector can close a dropped stream from that very thread, which deadlocked.

**Cost.** A slow program's client holds the rest of the answer in memory. Each stream has a thread or a task. An asynchronous program that blocks its event loop, or uses Trio, and stops until [a megabyte has come](slow-reader-gets-no-error-event.md) is still cut off.

**Test.** `python/tests/test_reading.py`, which `TestThePythonPackageInstallsAndAgreesWithTheGoldenVectors` runs.
