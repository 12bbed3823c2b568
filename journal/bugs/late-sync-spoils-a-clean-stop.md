# A late sync spoiled a clean stop

**Found by** an independent test of the replicas.

**How it showed.** With one replica dead, another logged that its stop was witnessed, and at its next start that its files had changed. Nothing was served.

**Cause.** Calls that were under way could append to the facts after their digest had been taken.

**Fix.** Nothing is written once the store is closed.

**Cost.** None.

**Test.** `TestNothingIsWrittenAfterClose`, in `internal/replica/saved`.
