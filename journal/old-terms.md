# Nobody works under old terms

**The problem.** The operator's nodes had to pull amendments, and nothing stopped them working without. An independent check of `ef129ae` showed three results, each with every `/readyz` green.
We ran its scenarios again before changing anything: real processes, four replicas, two taps, nine vaults, epochs of 5 s and a deadline of 10 s.

| Scenario | Before | After |
|---|---|---|
| The only running tap moves while the operator's nodes are paused | The vaults never learn its address. 150 reveals missed, `not-compliant` | Every vault and gateway has the amendment. None missed |
| The vaults cannot reach the taps for 25 s | The links go on serving. 150 reveals missed, `not-compliant` | The links stop, and `/readyz` says why. None missed, `compliant` |
| A gateway cannot dial the taps while four vaults are replaced | It writes to the old nine. Four vaults log that confirmed data is lost | It has all four amendments. No loss, `compliant` |

Each ran once. `test/amendments/terms_test.go` has the same cases on the fake clock, and they fail if the fixes are taken out.

## How amendments travel

These were weighed on paper. Only the last was built.

| Option | What goes wrong |
|---|---|
| A version in each message, and a refusal if it is old | Every amendment catches messages in flight, so it fails requests or needs a retry in three protocols |
| Compare versions only when a connection opens | A connection lasts for days |
| A tap waits to exit until the vaults have its amendment | It can crash instead, and it does nothing for a stale gateway |
| **The framed stream carries amendments ahead of its next packet** | Chosen |

All three connections on a request's path are framed streams, so this is one file, `core/rpc/current.go`, and no protocol above it changed. TCP's order is the fence: a message cannot be read before the amendments that its sender had.
Nothing is refused, so an amendment fails no request. A packet costs one more comparison of pointers, and a connection one more round trip. An idle stream passes an amendment on with its next heartbeat, within 2.5 s.

**Amendments never flow outward.** A signed amendment need not be one that the ledger took, so a tap takes none from a gateway, nor a replica from a tap. That also keeps P8: a gateway's version decides only what the tap sends inward, or that it hangs up.
For the same reason only gateways and vaults become unready on a peer's word that they are behind. One replica could otherwise keep a tap unready by naming a version that does not exist. `tapseal status` asks every node that it can reach.

**A new key cannot open the stream that would announce it.** So when a stream to a gateway or a vault fails to open, the caller tries the older exchange of amendments, whose handshake accepts any key.

**Knowing is not enough.** A gateway's open segments keep their vaults, and a retired vault may answer first. So a write now counts only acknowledgements from vaults that are in the accord at that moment, with the same key and address.
A vault that stayed sends its amendments before its acknowledgement, so any quorum that includes one is counted correctly.
That counting takes about 0.4 µs for a stripe of nine, in a throwaway benchmark on one AMD EPYC core. We did not measure the whole path again.

## When a deadline runs

| Option, on paper | What goes wrong |
|---|---|
| From the first time that a vault fetches the draw | An honest operator whose path is cut a moment later is accused. The fetch must also be remembered through the restarts of taps and replicas |
| A tap that no vault has called lately neither stands by nor serves | Vaults need only one tap, so most of 64 links would stop |
| **While some tap says that a vault is asking about the draw** | Chosen |

Our first reasoning was that waiting is harmless only until the operator has learned the draw. But the openings were fixed before the draw, so knowing it does not help to make them. What the deadline protects is that no more traffic is served unaudited, and that each challenge ends.
So the taps stop serving, and after 24 hours the clock runs anyway. A cheat that looks at a draw and then keeps its vaults away gets a day's delay of its verdict, for nearly a day of no service, and its challenges count as failures meanwhile.
It cannot be told from the honest operator who was cut off, and P7 decides that case. The day is a constant and no term of the accord, because it measures a person's time to act, whatever the epoch's length.

A vault already asks a tap which challenges are revealed, four times a second, and only once it has verified the draw. So that call is the sign, and vaults did not change. The replicas tell the taps when none of them is being asked.

**We got one case wrong.** `TestAFloodNeitherPutsOffAMissNorStarvesTheClients` failed on the first version. The flood used up the vaults' own quota at the tap, so they never fetched the draws, and misses came after 13 s instead of 3.
A vault that is over its quota now counts as in touch. Since a miss now waits for a vault to give up, [each connection also has a reserve](bugs/flood-puts-off-a-miss.md).

**Reaching a tap was not enough.** With all nine vaults paused nobody was accused, but with four paused the other five went on asking, and ran the deadline for samples that they could not read.
An independent check found that on the fake clock, with epochs of 2 s, six samples and a deadline of 4 s. Each case ran once:

| For 15 to 20 s | Missed before |
|---|---|
| Four of nine vaults are paused | 6 of 24 |
| Four of five are cut off | 12 of 36 |
| Five vaults reach the taps, but not each other. No request fails | 48 of 84 |
| Only a retired vault reaches the taps, and it gets no shares | 42 of 84 |

A retired vault now asks about no new draw. One that gets no answer from two of its peers asks only while it holds an opening, which it must do to learn when it can drop it.
That gives a cheat nothing, since it could always stay away. We did not make it depend on a failed read: a vault takes over others' shares late in the window, and would fail too late.

**The price.** A miss comes about a second later. Each standby carries a bit that the operator chooses, so the tap samples it once a second: at most 64 bits a second for 64 taps, which only a replica can read.

## Limits

- A gateway that nobody can tell still believes a quorum made up wholly of retired vaults that nobody could tell either. With nine vaults, that takes seven replacements within the 15 s, at most, for which a tap's silent stream stays open. With three vaults it takes two.
- A vault counts a peer as reached if it answers at all. So peers that answer, but cannot read their disks or have the wrong retention key, leave the deadline running. That is P7's exception.
- A replica saves its count of the day, to the minute, only for the oldest draw. At first it saved none, so replicas that restarted daily would never have ended a challenge. One that loses its disk still counts from zero.

## What all the fixes cost

We timed ef129ae and c8ac379 in turn on a 32-core AMD EPYC VM that ran nothing else, with `tapseal bench --pace=0 --rate=15000 --duration=15s -- --https --replicas=4`. The second has the fences, and also the fixes for floods, clocks and restarts.

| Three runs each | Added to the first token at p99, ms | Processor time for a request, µs | Stolen, s |
|---|---|---|---|
| ef129ae | 36.4, 21.6, 54.6 | 1,310, 1,250, 1,267 | 33.5, 2.1, 8.5 |
| c8ac379 | 25.1, 17.9, 24.9 | 1,266, 1,209, 1,288 | 6.2, 1.7, 7.4 |

So they cost nothing that we can see. The tail follows the stolen time, and we claim no gain.
