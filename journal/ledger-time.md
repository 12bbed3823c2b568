# Ledger time with no coordinator

**The problem.** Ledger time was a number in Raft, which one replica advanced five times a second. A liar could set it to anything, so each replica kept a second clock that followed it but never outran real time. Ticks were also most of Raft's writes.

| Option | |
|---|---|
| Signed ticks: sign *k*+1 on a majority's signatures of *k* | The plan. It needs a new signed format, and old signatures must still count after a key is replaced. Nobody outside the replicas ever checks a tick |
| Each replica tells the others its count, and takes the majority's | A liar can tell one replica low counts and the rest high ones, and that replica never catches up |
| **The same, and catch up with any count that two replicas have** | Chosen. It is Srikanth and Toueg's rule, needs no signature, and costs one overwrite in place and three small calls a tick |

"Two" is the number of replicas that two majorities share, so three and five replicas run the same rule with one.

`go test ./internal/replica/ledgertime` runs 80 schedules with a liar of four or six that is silent, hurries, favours some replicas or is capricious. Time never outran real time. With delays of up to 50 ms it kept full speed,
and with 400 ms for a sync and again for a message, at least a quarter of it. Another 100 schedules lose a majority and a disk. Six planted bugs are caught.

## Wrong guesses

Replicas no longer read one number through a barrier, so after an outage they may stand at different ticks. A watch that began at a low one would paper over the outage for another replica's watch.

- We thought that a replica's second tick after a stall must be past where any other stood. It can catch up twice with replicas that are themselves behind. Its time now counts as running once it has been level with a majority, and has then risen.
- A replica that had heard from nobody took that for a majority at tick 0, and ticked alone. The simulation found both at once.
