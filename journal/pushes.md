# Pushes in place of polling

**The problem.** An idle cluster took about a core, and every busy one paid that too. The target is 0.2, and **it is missed**.
Counts showed 1,500 gRPC calls and 15,000 thread wake-ups a second. Few of the calls brought news.

## Result

Cores of an idle cluster with HTTPS links and epochs of five minutes. The machine was a VM of 32 cores, on which the three clusters ran side by side, pinned to 8, 8 and 16 of them. Each figure is the threads' run time over 12 s, from 15 s after the cluster began to serve. The two commits took turns, three times.

| | 1070b3b3 | ff2e0388 |
|---|---|---|
| 8 links | 0.95, 0.94, 1.09 | 0.52, 0.60, 0.57 |
| 8 links, no probes | 0.81, 0.83, 0.92 | 0.42, 0.45, 0.44 |
| 64 links | 4.04, 4.23, 4.57 | 2.35, 2.61, 2.58 |

Only the first pair was undisturbed. The host stole 1.7 and 2.7 cores in the old commit's later runs, and 0.2 and 0.9 in the new one's. The old commit already has `sleep.Beat`.
Tests on the fake clock gain much less, since their epochs are short and they are seldom idle. Run side by side on a busy machine, the short suites of amendments, checkers, coverage, replicas and retention took 2,565 core-seconds before and 2,347 after, in one run each.

## What each change gains

A caller says what it knows (`rpc.Knowing`), and the other end holds the call until that is no longer true. The answer is always whole and always comes, so no rule about majorities or liars changed.
The figures are messages a second, with eight links. Cores were measured only for all the changes together.

| Change | Before | After | Why it is safe |
|---|---|---|---|
| A replica holds a standby for up to 600 ms, while there is no draw and it hears the lane | 160 | 53 | Deadlines run only during a draw. A tap that does not call again is charged from its last call |
| A tap asks about seals only if some replica has told of one, or a promise is due; held reminders get no checks of liveness | 104 | 8 | A saved seal is on an honest replica of every majority. A liar can only bring the polling back |
| Copying between replicas, through the row above and by letting the checkers' questions about links share a reading | 579 | 183 | Whatever may accuse still gets a strict reading |
| The same, by spreading no facts for a committed receipt, and sharing the console's readings of status | 183 | 115 | That answer rests on the lanes alone |
| A replica that hears every tap asks the others once a second | 122 | 76 | A silent lane is unheard by a majority, and each of those asks at every tick |
| Vaults at rest let peers hold inventories for a second | 144 | 49 | A peer's change of fitness ends the hold, and the timeout is as it was |
| Taps hold extents until they change | 72 | 36 | Any doubt in the vault ends all its held calls |
| The office's reminders are held, like all others | 20 | 4 | A new nonce ends the hold |
| No ping on a connection that has just had an answer | 54 | under 6 | |
| Ledger time is streamed, ten counts to a call | 60 calls | 6 | A call is short, since an open one counts against the quota |
| A gateway's heartbeat goes only after 100 ms with nothing sent, or with news | 480 | 240 | A tap still calls it quiet after 200 ms |

Putting the gateways' timers on one beat, with the last row, cut their wake-ups from 1,700 to 500 a second.
Once an accord had any amendment, each replica made new TLS connections to its peers every second, for good, to offer it. They now do so only while a peer may lack one. That gain was not measured.

## What it costs

- A vault at rest finds a shard that it missed up to a second later. `repair.MaxLag`, which readiness promises, is unchanged.
- It finds that a tap has hung after up to 7 s, not 3. It acts on that only when it lacks something, and then asks at once.
- There is less slack before a healthy node looks silent: 400 ms for a tap's calls, not 800; 1 s for a vault's peer, not 2; and 100 ms for a gateway, not 150.

## What lost, and wrong guesses

- **Calls are not the whole cost.** Halving them first saved only about a quarter. The scheduler then took 21% and its monitor thread 10%, and no function of ours over 6%.
- **Putting the timers of pings and shared calls on the beat** changed no count that could be told from noise, and was dropped.
- **Holding an inventory until it has new entries** was not built. Probes write to every vault several times a second, so it would never be held.
- **Ledger time on framed streams** was not built. Those refuse a peer with another version of the accord, and time must not stop for that.

## What is left

**[growth](growth.md) has since changed most of this.**
Each link still costs 0.035 cores: 16 signed and synced heartbeats a second with their answers, 30 from gateways, 20 timers, and about 17 calls. The first two set how soon silence is noticed.
Under load every vault still asks every tap once a second, so that still grows with links times vaults. The replicas' tasks still run at every tick, on one shared wake-up.
About 530 calls a second remain. Carrying them on framed streams might save a tenth of a core, but those lack the quotas of calls.
