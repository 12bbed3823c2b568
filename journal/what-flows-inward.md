# Keeping the probes from the operator

**The problem.** Two independent tests found the checkers' API keys by trial, from an honest tap. One watched its receipts change after a probe, and one watched `status` while a checker was away.
We had guarded the bulletin, and nothing else. [The threat model](../docs/inspect/threat-model.md#what-flows-inward) now lists all that flows inward, and a test fails if a field or a call is missing from that list. Another runs a site five times, with different fates for the probes, and compares what the operator sees.

All options below were weighed on paper.

## Interim receipts

| Option | Why not, or why |
|---|---|
| Wait for two checkers, or for a random time | The operator learns the same, more slowly |
| Give them in every stream | Streams are three times as large, on every site |
| **The tap's own `--proxy-cert` decides** | Chosen. The guide already says to declare every proxy. An undeclared one that gives no sign of itself is no longer noticed, and a tap's crash behind it can leave coverage unconfirmed |

## Asking a tap about its keys

| Option | Why not, or why |
|---|---|
| Ask only about what probes saw, as before | The operator shows one connection a new key, and watches for the question. That is one bit every ten seconds on each link, at will |
| Begin to ask at the first unsigned connection, and never stop | Still one sure hit for each checker and link |
| Ask once at a checker's start whether the tap has a proxy | That call shows a checker coming back, and a tap's own key behind a proxy would never be confirmed |
| **Ask every `https` tap every ten seconds, about 16 keys, padded with random ones** | Chosen. It is 32 small calls from each checker. The tap reads its file on its own clock |
| The tap signs its keys, and the replicas carry them | It shows nothing at all. But it is a new statement of the tap's, so every sealed box must be visited first. It is the next step if the taps' level rises |

The chosen one has a cost that the old one lacked on a site with no proxy: whoever watches the wire at a tap's `addr` sees one checker's calls stop. The operator cannot cause that, and it can see the same at the checker's own `addr`, unless a firewall guards that.

## The frozen epoch

| Option | Why not, or why |
|---|---|
| Always freeze after `grace` | Replicas would hold every opening for six more epochs |
| Tell the operator the settled epoch less the grace | It shows an absent checker again whenever verdicts are late |
| **The last epoch that has all its verdicts** | Chosen. The tap follows verdicts anyway, and vaults are told them. A tap that has just started uses the option above until it has fetched them |

## The checkers' levels

One bit for all three would rise when the last old checker went away, and a replica that remembered them would forget at its restart. So checkers are always called ready. The operator's `propose` was only advice, and the office's `enact` asks each checker itself.

## The node that is awaited

After most replicas have restarted, they wait for every office and checker, and the operator must know whom to call. It is now told the office for any of them, and the office sees the true name. That costs one more call while the links are down.
The operator still sees that somebody is awaited. If it can see that the office is up, it knows the rest.

## The probes' rate

Checkers probed eight times as fast during a gap, after their start, and while a quota crowded them out, and twice as fast after a failure. The operator can cause most of those at will, and a front then sees which keys speed up.

| Option | Why not, or why |
|---|---|
| Send the extra probes under made-up keys | They still show the address. And a bypass that wants a valid key would refuse them, which would pass for evidence that the link was dark |
| A second set of real keys, for gaps only | The first gap would show them |
| Always probe at the fast rate | Eight times the probes, on every site |
| **A checker with a `--probes` file has one rate** | Chosen. One without a file has no secret, and is as it was. Both still hurry after their own start, until a link's first receipt. Without that, slow probes left the first epochs with too few receipts |

By the odds, at the default `probe` of a minute: a gap of a minute meets 3 probes and not 24, and none one time in 20. But a bypass in a gap is bounded by the gap's budget, and one that knows the keys is not bounded at all.
A link that has been failing takes five minutes to recover, and not 40 s. A link that admits one request in a hundred leaves about one hour in 15 unconfirmed by itself, though not a longer period. A shorter `probe` buys all three back.

## What is left

- With two checkers, a verdict waits for the slower of them, and with three for the middle one. A much slower checker so shows when another is away.
- While a checker is away, replicas hold openings for the grace. If they are nearly full, taps then refuse large requests sooner.
- A checker that has just started probes faster until its first receipt. The operator cannot cause that, but a front that holds the first requests of every key that has been silent would see it.
- The request log's `client` stage is above 0 only for a slow reader, and probes read at once. [It rules out some keys](request-log.md#what-the-tap-tells), and shows none.
- A dossier has the probes' counts, since coverage cannot be verified without them.
