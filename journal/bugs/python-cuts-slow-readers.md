# With the Python package, a steady but slow program lost the end of its answer

**Found by** an independent test of the clients.

**How it showed.** A model wrote 4,096 tokens at 100 a second, and programs handled 10 or 20 chunks a second. Half of them were cut off. Without `tapseal.Client` none was.

**Cause.** The package asks for a receipt with every release, which triples the bytes. Unlike those for Go and JavaScript, it read only as fast as the program did.

**Fix.** Each time that the program has been busy for a tenth of a second in all, the package takes in all that has arrived. It uses no thread, since closing a connection under a thread that reads it could give that thread another connection's bytes.

**A program that stops.** Nothing is read while it takes no chunk at all, so [the tap waits for it](slow-reader-gets-no-error-event.md).
We tried a thread that read only what had arrived. It saved those answers, but an independent test then had it deadlock inside the garbage collector, which closed a dropped stream from that very thread. That could be mended, but a fork leaves such a thread's lock held too. A hang in a user's program is worse than an error, so we took the thread out.

**Cost.** A slow program's client holds the rest of the answer in memory.

**Test.** `python/tests/test_reading.py`, which `TestThePythonPackageInstallsAndAgreesWithTheGoldenVectors` runs. Its expected failure demanded that thread. `TestAClientThatStopsReadingGetsItsWholeAnswerLater`, in `core/api`, has its place.
