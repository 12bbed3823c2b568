# Two keys for the draw

**The problem.** A VRF has one output for a root, but an epoch has many valid roots. A replica's own report can set the epoch's length to any nanosecond between two honest reports.
With the office's key beside it, it tried lengths until the samples suited them: 95 tries, in 67 ms, put a chosen exchange of 20,000 into a draw of 100.
`TestTheOfficeAndAReplicaCannotChooseSamplesByTryingSeals` is that attack. It works 20 times of 20 with all the keys of the draw, and no better than chance without the checkers'.

| Option | |
|---|---|
| Leave the length out of the root | The replica still chooses whose reports to use and when, so a busy lane gives it as many cuts as it likes |
| Byzantine consensus on the seal | Its proposer also chooses among valid seals |
| Hash the cosignatures into the seed | A signer can make many valid Ed25519 signatures, and the last one to sign sees the result |
| A public beacon | One more party to trust and to reach |
| A VRF key for each checker | With all three, one dead checker stops the audit. With any one or two, whoever picks them picks among three draws |
| A threshold VRF, two checkers of three | The strongest: it takes two checkers to join the plot. But it needs a key ceremony and cryptography of our own, and draws would stop with two checkers down |
| **One more VRF key, which the checkers share** | Chosen. Any checker gives the same result, so one is enough, and a liar's false half fails to verify |

What is left: the office, a replica and a checker together can still try seals.

**The key is derived from the opening key,** so there is no new step in setting up or in replacing keys. The accord names the public half, and an amendment must change both or neither.

**The half goes through the replicas.** The office could have asked the checkers directly, in about as many lines. But that is a new route through the parties' firewalls, and the replicas
could not tell whose move it was when a draw is late.

**Nobody learns the samples early.** A checker uses the key only on a seal with a majority's cosignatures, which no other seal can then replace.

**The price.** Draws wait while all three checkers are down, and so does the vaults' pruning. A draw is 80 bytes longer.
