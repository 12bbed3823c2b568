# Under Helm, a retired vault blocked its role's upgrades and drains

**Found by** a reading of the chart, during an independent test of the operator's procedures.

**How it showed.** A retired vault exits with status 3, and does so again at every start. Kubernetes restarts it regardless, so its pod is never ready. An upgrade waits for that pod, and the disruption budget allows no drain.
We saw the exits on real processes. The rest follows from Kubernetes' rules, and was not run on a real cluster.

**Cause.** Only systemd heeds that status, and a StatefulSet cannot drop a pod from its middle.

**Fix.** The chart gives vaults and gateways `--idle-if-retired`. Once its work is done, such a node only answers its probes. It exits when its accord file changes, since that may list it again.
Taps do not get the flag. Their pods are replaced by hand anyway, and a load balancer must not take a retired one for ready.
A test of this fix found that a vault was also unready from its amendment until its release, which can be months. It is now ready meanwhile. The others count it as holding nothing, so their readiness still guards the data.

**Cost.** A new flag. A retired pod in the middle of its set keeps its volume and its machine.

**Test.** `TestARetiredNodeThatMustNotExitIsReadyUntilItsAccordChanges`, `TestARetiringVaultIsReady` and `TestTheChartAllowsOnlySafeDisruptions`.
