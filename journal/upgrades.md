# Upgrades, and new certificates

**The problem.** Nodes stated no version to each other, so two builds that disagreed would have failed in some obscure way. And a new certificate needed a restart, which counted as an outage of the link.

## Where a node states its versions

| Option | For and against |
|---|---|
| In the name of the protocol (ALPN) | gRPC's is fixed. And a failure there is a bare TLS alert, before either end knows who the other is. |
| In a header on each call | It costs every call, and framed streams have no headers. |
| **In the node's certificate** | Chosen. It covers both kinds of connection, is authenticated, and earlier builds ignore it. |

The check comes after the handshake, not within it. In TLS 1.3 the caller sees the other's certificate first, so a refusal within the handshake would leave the server with nothing to log.

## A gateway was ready too soon

A gateway said that it was ready once it reached the vaults, up to 250 ms before its tap dialled again. We expected a rolling upgrade under load to fail on that, and it did not in 12 runs: a busy gateway drains for longer, and takes
requests meanwhile if there is no other. On a *quiet* link it is gone in 100 ms, and 4 runs of 6 got a 503. Now a gateway is ready only once it has told its taps that it is serving, or after five seconds.
`TestAQuietLinkServesWhileItsGatewaysAreRestartedInTurn` is that experiment.

## One failure, not mended

One of about twenty runs of the rolling upgrade failed 15 requests of 572. It ran at the lowest priority, on 32 cores with a load average of 300. While the last replica was restarting, no node logged anything for 1.26 s, and both taps then
refused requests for 0.2 s, as they do once a record has waited 1.3 s for a majority. The other two replicas were electing a leader just then, but commits do not go through the ledger. So we think that the cluster got no processor time. We have not proved it.

## Certificates

We poll the files. A signal needs a hook in whatever renews them, and a watch needs a library in the tap, and misses a symbolic link that moves. `tls.X509KeyPair` accepts a chain that is cut off after its first certificate, which clients
would then reject. So we check the chain's end too, and take only text that two polls agree on.
