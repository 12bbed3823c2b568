# Nodes of an accord and of its successor worked together

**Found by** independent tests of the parties' tools, and of upgrades and restores.

**How it showed.** After `tapseal loss resume`, some hosts were switched a few seconds after the others. Late replayers voted 40 mismatches against an honest operator.
One late vault made the others prune new data. Vaults that were switched in turn refilled with the old accord's shards, and 42 of 50 reveals were missed.
Late replicas handed on their ledger time, so the successor reported the old accord's whole age as an outage.

**Cause.** A successor keeps every key, name and address. Only framed streams compared accords. Plain gRPC calls and the exchange of amendments did not.

**Fix.** A node's certificate states its accord's identity. Both ends refuse a connection of any kind if that differs (`core/rpc/version.go`), and log why.
`tapseal status` lists such a node as `incompatible`.
Three of the checks that found this declare a loss before the office has accepted a root, which now needs `--nothing-accepted`. They were repeated with that flag and no other change, and hold.

**Cost.** The protocol between nodes: a certificate that names no accord is refused. No round trip is added.

**Test.** `TestNodesOfTwoAccordsWithTheSameKeysRefuseEachOther` and `TestAReplayerOfAnotherAccordIsRefused`, in `core/rpc`, and `TestHostsSwitchToASuccessorInAnyOrder`, in `test/explorer`.
