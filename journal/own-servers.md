# Each gateway keeps to a few servers

**The problem.** A server can send all of a gateway's streams on one connection, with one message for each step. But 64 gateways that spread 192,000 streams over 1,500 servers have two for each pair, so such a message is nearly empty.
The load must stay even when links are not, a conversation must find its cache, and one gateway must be able to fill every server.

`go run ./ownservers all` in `experiments` simulates that site. Answers take 15 s, system prompts follow Zipf's law, and a gateway's news of another is up to 128 ms old. Each figure is one seed.
These are for single calls, with a mean of 128 on a server. Uneven means that the nth link has 1/n of the first one's traffic.

| A new conversation goes to | Streams for each pair in use: even links; uneven | Least and most on a server, in either |
|---|---|---|
| The least busy of four, as before | 2.3; 3.2 | 115 to 139 |
| A fixed slice of the servers, until those are crowded | 118; 18 | 111 to 161 |
| The first below the mean, in an order of the gateway's own | 18; 18 | 3 to 141 |
| The one below the mean on which its gateway has most | 39; 44 | 41 to 135 |
| **That, unless one of the four has under 0.75 of the mean** | **41; 46** | **94 to 137** |
| That, if its gateway has as much there as the server lacks | 4.9; 18 | 86 to 163 |

The chosen rule needs no list of gateways and no new message. Gateways already tell each other their loads. It chooses within a system prompt's family, and only for new conversations, so the caches do not notice:
every conversation stayed on its server, and 75.8% of system prompts were cached, against 75.5%.

**Conversations that change links cost most of the gain.** Each is then a stream on another gateway's server. To move it would cost a whole prompt, which is far more than its messages do.

| With uneven links | Streams for each pair: before; now | The busiest server: before; now |
|---|---|---|
| Half of the calls continue a conversation, through the same gateway | 3.2; 40 | 133; 133 |
| A tenth of those come through any gateway | 3.2; 13 | 133; 134 |
| All of those do | 3.2; 4.6 | 134; 132 |
| Nine in ten continue, and a tenth of those through any | 3.2; 6.6 | 132; 131 |
| One gateway has all the traffic | 127; 127 | 131; 129 |
| 200 servers with a mean of 32, and answers of a second | 1.8; 10.5 | **45; 54** |
| 16 gateways and 400 servers, as in the second row | 8.1; 12 | 162; 163 |
| 8 and 200 | 16; 17 | 161; 163 |

With 8 or 16 gateways a family has only 8 or 32 servers, which leaves little choice. Up to four gateways keep the old rule, since they gain nothing.

**A wrong guess.** When the load rises from nothing to 40 a server in 0.4 s, all gateways fill the same gaps, and one server got 78, where the old rule gave up to 64. The first table's last row cured that, and we nearly took it: a small test still showed a gain.
At full size it never gathers anything. Now the old rule applies while the mean is a quarter above that of the last second. The simulation lacks that clause, and `TestManyGatewaysDoNotAllRushToTheSameServer` covers it.

**What a placement costs.** Among 1,500 servers it had grown to 340 µs, and 730 with 64 gateways, under a lock (`BenchmarkPlace`, on a busy machine).
Most was reading the clock for each server, and sorting a family of 512. Without the sort, 64 gateways take 340 µs. Without the clock too, they take 130, and one takes 80.
