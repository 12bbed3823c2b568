# With two replicas' hosts lost, no loss could be declared

**Found by** an independent test of upgrades and restores.

**How it showed.** Two of four hosts were lost, each with its key. No amendment had a majority, and `loss declare` asked for every replica to be started first.

**Cause.** A successor had to keep every key and address, and only a replica could say that the history was lost. No page said to keep copies of the replicas' keys.

**Fix.** `loss declare --replace` gives replicas new keys and addresses in the successor. It needs no replica's word if those that it replaces are silent, and the rest are no majority. The operator is shown each before it signs. Without the flag it still refuses, since replicas that are merely down are no reason to end an accord. So the check that found this was repeated with the flag, and on through `accept` and `resume`. With copies of the keys, which the guide now asks for, nothing is lost at all.

**Cost.** A successor's terms may differ from its predecessor's in those two fields.

**Test.** `TestASuccessorReplacesReplicasThatHaveLostTheirKeys`, in `test/replicas`.
