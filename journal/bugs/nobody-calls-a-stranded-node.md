# An office or a replayer that knows no current address waits for a person (open)

**Found by** the explorer (seeds 587 and 2185).

**How it showed.** The office came back with its first accord, after every replica, checker and tap had moved. It never found them. The same goes for a replayer that was down while its checker moved.

**Cause.** Such a node has no address left to call, and none at which other nodes could call it.

**Fix.** None is possible without a new connection between parties. The node listens nowhere and every address that it knows is dead, so no message can reach it, whatever rule the others follow. Nor can moves be forbidden until it has caught up, since its copy may be a backup of any age.

We built no new connection. The replicas could send amendments to the office's console, but that is a new way in for the office, and a new way out for them, through each party's firewall. A replayer would have to listen, or talk to others than its checker, and it is kept from both because it reads the samples.
`enact` updates the office's own accord.toml, so only a stale copy is stranded. The runbook says to give the node the current one.

**Cost.** Draws, or that replayer's work, wait until then.

**Test.** `TestAnOfficeWhosePeersHaveAllMovedFindsThem` is expected to fail.
