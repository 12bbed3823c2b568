# Giving up on a silent vault

## The problem

When a rack froze, every write waited for 250 ms before it went on with a sturdier code. The slowest first token took 270 ms. A constant of 40 ms brought that to about 60, but a false alarm stores a segment twice, the second time at 4.5 bytes for each byte.

## The options

These ran on the fake clock, with nine vaults in three racks, and a write every 4 to 300 ms.

| Rule | A frozen rack | All vaults 90 ms away | One rack 80 ms away |
|---|---|---|---|
| 250 ms | 255 ms | No twin | No twin |
| 40 ms, or twice the vault's own recent longest quiet | Under 50 ms | **A twin,** since the first vaults to answer accuse the last | One twin |
| 40 ms, if the other vaults are steady | Under 50 ms | No twin | **A twin for every segment** |
| **Both** | Under 50 ms | No twin | One twin |

A vault is steady if it has not been quiet for 20 ms, and has not just come out of such a quiet. That also covers a shared disk that stalls, and a gateway that is paused: on waking it reads the Acks one by one, and would blame the vaults that it has yet to read.

The old rule stays beside the new. On a distant link with few writes no vault is ever steady, and a frozen rack must still be left.

Three details were settled on paper.

- The longest quiet fades with each Ack, and not with time. Otherwise a quiet link would forget between its writes that a rack is distant.
- A quiet of over 250 ms is not remembered. It was an outage, and must not slow the reaction to the next.
- Only the stream of frames counts. Large requests' syncs vary too much, and a recipe that is given up is stored whole, at 25 times its size. Once a vault is silent on frames, large requests leave it too.

## On real processes

Two builds that differed only in the constant ran side by side, on ten cores each of one VM, three times: `tapseal bench --distance --rate 200 --fault rack --duration 6s --interrupt`. The host took 0.4 to 0.5 cores from each in the last two runs.

| | Slowest first token, ms | p99 | Shards for each new byte |
|---|---|---|---|
| 250 ms | 271, 278, 278 | 247, 219, 253 | 1.81, 1.84, 1.81 |
| **40 ms** | **57, 102, 70** | 45, 70, 52 | 1.76, 1.88, 1.85 |

In the run that gave 102, a third cluster with no fault had 112.

To look for false alarms, we ran 700 requests a second, a fifth of them agents', on four cores of a machine whose load was over 120. Retaining took 14 ms in the mean, and up to 64 or 128 at p99. Neither of two runs wrote a twin. With no fault, at 250 a second across the network, both builds stored 0.91.

## One timer

Each segment had a timer of its own, which fired every 10 ms, nearly always for nothing. A gateway now has one. Each block was also copied in case it needed a twin. A twin is now made from the shards, which are kept anyway.
