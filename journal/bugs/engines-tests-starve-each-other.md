# The tests of real engines starved each other

**Found by** the gate, on a slow machine.

**How it showed.** Four tests failed together. Their taps refused with "no published seal covers the last 12s". The two that were still running served again within five seconds of the others' end. No engine was taken for hung or unsound.

**Cause.** The package has four cores, so `go test` ran four clusters at once, where c5d421db had three to run. Epochs of a second cost the same whether or not a test gets on, so the slower the tests, the more they cost.

| At once, on four cores of a busy host, one run each | Those four tests | Processor time, less compiling |
|---|---|---|
| Four | 83 to 117 s each | 514 s, of which replicas 211 and engines 96 |
| Two | 15 to 25 s each | 169 s, of which replicas 54 and engines 58 |

**Fix.** The package runs one cluster for every three cores. No test has another limit, load or seed.

**Cost.** None.

**Test.** The same four, in `test/engines`.
