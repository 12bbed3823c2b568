# A moved office ran on at its old host

**Found by** an independent test of the operator's tools.

**How it showed.** The old host restarted it, and two offices then drew and served a console. No draw was wrong, since a root has only one.

**Cause.** [The check of a moved node's host](moved-node-restarted-on-old-host.md) looked only at the address for other nodes, and the office has none.

**Fix.** It uses the console's host. That is often a proxy's name, so the office counts as behind a forwarder: it is refused only while its accord.toml has the old address. The lab's `tapseal node` now also exits with 3 on an old host.

**Cost.** An office whose console gets a new name that is not its machine's needs the amended accord.toml. An old host that has that file is not refused, so the office must be disabled there, as the guide says.

**Test.** `TestAMovedOfficeDoesNotStartOnItsOldHost`, in `core/daemon`.
