# A running client never heard that a key was replaced

**Found by** a review of what the documents called limits.

**How it showed.** 25 hours after an amendment had replaced a tap's key, a client that had started before it still passed that key's receipts.

**Cause.** The packages for Go, Python and JavaScript fetched the accord only when a receipt gave them a reason. A thief's never does.

**Fix.** Before a request, a client fetches the accord if it last tried ten minutes ago or more. Under a roster it does the same for the site that answers. It goes by the wall clock, which also counts a machine's sleep. A request waits two seconds at most, and a failure leaves the last accord in force.

Refusing answers under an old accord was not chosen, since the office's outage would then stop every user.

**Cost.** One call in ten minutes for each client in use, and the wait for it. A console that takes over two seconds protects only later requests.

**What stays open.** A console that withholds the amendment, or somebody who cuts the client off from it, still keeps the key in force (`TestAConsoleCannotHideThatAKeyWasReplaced`). Ending that needs a dated statement of the replicas in each receipt, which is a new format.

**Test.** `TestARunningClientStopsTakingAReplacedKeyAndNeedsNoConsole`, for all three packages.
