# A moved office ran on at its old host

**Found by** an independent test of the operator's tools.

**How it showed.** The old host restarted it, and two offices then drew and served a console. No draw was wrong, since a root has only one.

**Cause.** [The check of a moved node's host](moved-node-restarted-on-old-host.md) looked only at the address for other nodes, and the office has none.

**Fix.** It uses the console's host. At first it took every office to be behind a proxy, and so let the old host run if that had the amended accord.toml. A second test showed that to be the usual case, since `enact` writes that file there. Now an office says that it is behind a proxy as other nodes do, with `--listen`. The lab's `tapseal node` now also exits with 3 on an old host.

**Cost.** An office whose console gets a proxy's name needs the amended accord.toml, and also `--listen` if the old name was its machine's own. If both names are proxies', nothing tells the hosts apart, so the office must be disabled on the old one, as the guide says.

**Test.** `TestAMovedOfficeDoesNotStartOnItsOldHost`, in `core/daemon`.
