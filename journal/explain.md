# Explaining a mismatch

**The problem.** One mismatch is a final violation, and a new user found no way from it to the exchange or the machine. The vaults pruned an epoch as soon as its reveals were in,
which is before any verdict. And the operator's nodes never heard verdicts, since they reach only taps, which answer only from memory (P8).

All options here were weighed on paper.

## What to keep

| Option | What goes wrong |
|---|---|
| Prune an epoch only once all its challenges have matched | One mismatch, or one sample that never gets a verdict, keeps all traffic from then on |
| Have the checkers hand the opening back | Text would pass through the inspectors' hands again, and it lacks the gateway and the engine |
| **The vault that reveals a sample keeps it, in a file of its own** | Chosen. There is one copy, so a lost disk loses some explanations, but never a verdict |

The file is synced before the opening is handed in. The vault waits a second at most for that, because a slow disk must not cause a missed reveal.
Space is capped. Evicting simply the oldest would let clients flush out a mismatch with large requests, and sparing mismatches would leave no room for new ones. So the larger of the two groups loses its oldest.

## How verdicts get in

| Option | What goes wrong |
|---|---|
| The tap fetches what the operator asks about | The operator could signal by what it asks |
| Taps pass bundles inward, and vaults verify the votes | Megabytes for each tap and epoch, and thousands of signatures for each vault |
| Put verdicts in the replies to standbys | Those cover only open epochs, so a tap would miss each epoch's last verdicts |
| **Each tap asks every replica for a byte for each challenge, and believes a majority** | Chosen |

It is the rule by which a tap already learns what may be pruned, so one liar frees nothing. A tap remembers 256 epochs, and a vault writes a failure's verdict into its file.

## Which server

The gateway's name and the server's URL go into the vaults with an answer's first piece, next to the profile's digest, where they compress with it. They never cross the link.
A log on the gateway would have been simpler, but would have needed its own syncs and pruning, and would be lost with just the machine that is under suspicion.

`explain` checks a server's known answers before it replays there. A server with the wrong weights agrees with itself, and would otherwise seem to clear itself.

**What we got wrong.** The first test drew 12 samples from 24 answers, and passed. A real cluster then printed no gateway: when one exchange is drawn twice, the second opening is cut from the first,
and the cut dropped the name. The test now draws 60.
