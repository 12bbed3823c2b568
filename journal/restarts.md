# Links that flap, taps that restart, and gateways that pause

**Its way of draining a tap was replaced by [drains](drains.md).**

A check of the promises under faults found three ways in which a brief fault cost a link far more than it had to.

## A link that flaps

Each fence or restart uses a lane, only a seal closes one, and a seal is one transaction of at most 1 MiB that lists every open lane. So each of 64 taps had 16 lanes for an epoch.
After 15 short partitions a link stayed down for the rest of the hour, and `/readyz` said that the replicas could not be reached. The options were weighed on paper, and only the last was built.

| Option | What goes wrong |
|---|---|
| Let the tap resume a fenced lane | A fence is what makes a lane's end final. And a restarted tap has no disk, so it could fork its lane |
| A larger seal | 64 links that flap every 6 s end 38,000 lanes in an hour. At about 1 KB each, that is no transaction |
| Let taps share their lanes | It saves one link, but not a site whose uplink flaps, which takes all 64 at once |
| Seal whenever one tap runs out | One bad cable then ends an epoch every minute, and a hostile tap as often as it likes |
| **Share the lanes, ration them by time, and seal early only to close 256** | Chosen |

A tap keeps a share that nobody can take, which is 6 lanes among 64. Beyond that it may open one a second. So one tap can end an epoch early about every four minutes, and 64 together every four seconds.
Each cosigner checks the count in the seal itself, so a lying replica cannot seal at will. The draw is still the office's function of the root, so choosing when an epoch ends tells the operator nothing.

Two things depended on epochs being long, and we found both by reading what uses an epoch's length.

- **A model's withdrawal** is announced a number of epochs ahead, so that its running answers can end. Early seals would have made honest answers into mismatches. So those last epochs, two by default, never end early.
  Nor do the epochs for which a retired vault stays.
  If the taps use up all 384 common lanes and their shares just then, they wait, and say so.
- **The samples.** With the full number for each short epoch, a flapping site would give the checkers 150 times their usual work. With a share by time, the operator could crowd its traffic into an epoch with few samples.
  So the share by time applies only if the accord declares a volume, which adds samples for traffic. Otherwise the epoch gets the full number, and verdicts may lag after such a storm.

We first chose 512 lanes for an early seal, and 1,280 in all. With the longest names that seal took 1,098,763 bytes, and could never have been written. The limit is now about 770 lanes, and
`TestAHostileTapTakesLanesSlowlyAndLeavesTheOthersTheirShares` measures 911,691 bytes with six replicas' reports. At that size for each lane, the old limit of 1,024 was too high as well.

Each ended lane still gets its findings, which are kept for good. A tap that restarts for ever adds them at a bounded rate, and not to a bounded total.

## A tap's clean restart

[Drains](drains.md) replaces this section, which now holds only for SIGINT or `--drain 5s`.

After SIGTERM a tap refused requests while its streams finished, and the next process could not have the address until it had gone. So a clean restart cost the link 5.3 s, and a crash 0.3 s. The systemd unit drains for 50 s.

| Option | What goes wrong |
|---|---|
| Exit at once | It cuts every running stream, even where a load balancer could have spared them |
| Start the new process beside the old | It cuts nothing, but a new lane supersedes the old one, and a supervisor does not start a second copy |
| **Serve until idle, or until the drain ends** | Chosen. With steady traffic it cuts as many streams as a crash, but later ones, each with a record and an error event. Behind a load balancer that heeds `/readyz`, it cuts none |

Our first test of this passed with the refusals put back. Its answers all took 2 s, so refusing for 2 s failed exactly as many requests as cutting the running ones. The gain is for
the requests that are shorter than the longest. With a mix, on a fake clock (`go test -v ./test/restarts -run CleanRestart`), a crash fails 11 requests, and a clean restart 12, or 37 with the refusals.

So the tests of a rolling restart no longer require that a tap cuts nothing. Only refusing could give that.

## A paused gateway

Requests on a gateway that was paused for 8 s hung for all of it. A tap now closes a connection on which clients wait, once the gateway has said nothing for 3 s. The requests fail, and count once, as in a gateway's crash.
We do not move them. The tap keeps no prompt, and a request that stopped one engine would stop the next.

A slow model is not silent, because its gateway sends heartbeats. But a gateway sent none while it waited for its vaults, which it does for up to 6 s. It now sends one a second:
enough to keep its streams, and so few that the tap still prefers another gateway for new requests.
