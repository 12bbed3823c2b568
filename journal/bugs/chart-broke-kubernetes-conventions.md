# The chart's pods had no headless Service, requested nothing, and had a fixed time to drain

**How it showed.** In the rendered chart, each StatefulSet's `serviceName` named no Service. No pod had resource requests,
so Kubernetes would evict them first. A `--drain` of over 16 minutes would end with SIGKILL.

**Cause.** `helm lint` checks none of these, and the tests run the pods as plain processes.

**Fix.** Each set has a headless Service. A pod with no `resources` requests half a core and 1 GiB. `drainSeconds` sets
both the drain and the grace period. The requests are not a default of `resources`, since Helm would merge them with a
party's own limits, and Kubernetes refuses a request above its limit.

**Cost.** The requests are a floor that suits no particular load. None of this has run on a real Kubernetes cluster.

**Test.** `TestEachOfTheChartsSetsHasItsHeadlessService`, `TestTheChartsPodsRequestResourcesUnlessTheValuesGiveTheirOwn`
and `TestTheChartsPodsAreNotKilledWhileTheyDrain`.
