# Probes alone made a closed site serve after leaving

**Found by** a repeat of an independent test of the sites, which could not tell.

**How it showed.** A site closed its link at a firewall, waited two epochs of three seconds, and left. Later periods stayed unconfirmed, with only probes as its traffic.

**Cause.** A regression. [Probes use connections again](../probes-as-customers.md), each use kept one for five more seconds, and a firewall lets old connections go on.

**Fix.** No probe uses a connection that is older than an epoch.

**Cost.** None with epochs of a minute or more.

**Test.** `TestNoProbeUsesAConnectionFromBeforeTheLastEpoch`, in `internal/checker`.
