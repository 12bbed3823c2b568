# The first real upgrade by levels

**The problem.** Release 0.2.0 promised that parties upgrade one at a time and can go back. But the test from a real earlier release had never run, and some fixes change rules on which all nodes must agree.

| Question | Choice | Why |
|---|---|---|
| Which level does a new accord get? | The release's own. `--level 1` is for a party that still runs 0.2.0 | The level before has known wrong answers, which no default may have |
| What becomes of the example changes behind the tag `nextlevel`? | They moved up to level 3 | They are the only test of a crash in the middle of a conversion, and outside checks build with that tag |
| Where does the gate get 0.2.0? | It builds it from the history, once | A stored program would be large, and for one processor |
| Does the taps' level rise? | Not yet | It costs a visit to every sealed box. Four open bugs want it: follow-ups of a late audit, lanes that were never opened, guessed counts, and an absent checker's silence on the wire |

The gate now upgrades from 0.2.0 under load, goes back, upgrades again, and raises the level, with crashes in between, and with one tap that keeps 0.2.0. It also opens a cluster that 0.2.0 left.

**What went wrong.** The second verifier, which shares no code with the product, had never seen an accord above level 1. It worked out another identity, and failed every test that uses it. The fingerprints of formats now guard only level 2, so level 1's bytes rest on those two tests.

## What the fixes cost a request

`tapseal bench --pace 50 --rate 2000 --http2 --interrupt --duration 15s --peers none`, on 32 AMD EPYC cores that ran nothing else, with the two builds in turn. The host withheld at most 0.02 of a core. No request was lost, and every sample matched. The new build is 70e8c5a6.

| | 0.2.0 | New |
|---|---|---|
| Added to the first token's p99, ms | 16.9, 16.5, 16.4 | 15.6, 16.8, 16.5 |
| Added to the longest gap's p99, ms | 52.8, 26.1, 19.4 | 14.2, 27.5, 13.5 |
| Added cores | 3.40, 3.24, 3.34 | 2.82, 3.25, 3.32 |
| A tap's µs for a token | 7.18, 7.07, 6.98 | 6.73, 7.03, 6.98 |

No cost shows, and no gain is claimed.

With `--pace 0 --rate 40000 --duration 10s` and 99de4490, the host withheld over half a core in every run, so the delays cannot be compared. Every sample matched.

| | 0.2.0 | New |
|---|---|---|
| Added p99, ms | 717, 46, 22 | 414, 30, 37 |
| Requests that got no whole answer, of 400,000 | 34,060, 696, 0 | 12,922, 0, 0 |
| Cores withheld | 5.9, 1.7, 0.7 | 3.5, 0.5, 3.5 |
| Added cores | 6.6, 6.6, 6.0 | 6.2, 7.1, 6.0 |
