# A code that bears the loss of a rack

## The problem

Nine vaults stand in three racks. A write was confirmed at seven shards of a 6+3 code. A rack may hold three of those, and the four that are left rebuild nothing.
With a rack out no write had a quorum, with 9 vaults or 18, and after 6 s every stream was cut.

## The usual code

A confirmed write bears the loss of three shards if the quorum is the data shards plus three.

| Code | Quorum | Stored for each byte | Judgement |
|---|---|---|---|
| 6+3 | 9 | 1.5 | Waits for the slowest vault |
| **5+4** | **8** | **1.8** | Chosen. One slow vault holds up nothing |
| 4+5 | 7 | 2.25 | Two may be slow, for half as much disk again |
| A copy in each rack | 2 | 3 | Twice the disk |

## While a rack is out

The first plan was to confirm 5+4 at six. That was wrong. A gateway cannot tell a lost rack from a slow one. If the rack was only cut off, it
never gets those shards, and the loss of one other rack then leaves three. So one real loss would destroy confirmed data.

| Option | Such a write bears | Judgement |
|---|---|---|
| 5+4 at six, after a timeout | One vault | Safety rests on a timer |
| The same, once the other vaults agree that the rack is out | One vault | A protocol, and they can be as wrong as the gateway |
| The same, once a person says so | One vault | Not within a second |
| **Keep the rule, and change the code: 4+5, 3+6 or 2+7** | **Any rack** | Chosen. A wrong guess costs only space, so the timeout can be 250 ms. Service also outlasts one more vault |

Shards already named their code, and twins already moved waiting blocks. So the vaults' formats and [the rules of shared text](shared-text.md) did not change. A tenant's text is stored once more for each code.

- **Twins always take 2+7.** A segment gets one twin, and a rack's vaults die some milliseconds apart, so a twin fitted to those that seem left could stall too.
- **Silent means no acknowledgement, and not an old shard.** Larger shards would only lengthen a backlog.
- **Lack of space never picks a sturdier code,** for the same reason.
- **A rack is encoded after its node's role,** as `vault/a`. Accords without racks keep their identities, and no client had to change.
- **The ring is interleaved by rack,** so the accord's order does not matter, and racks can be declared without reordering vaults.

## Too few vaults

Frames now wait for 30 s. Raising that limit was not enough. A gateway's refusal is a frame too, so new requests waited the whole 20 s for their 503.
The gateway now says that it is stuck, and the tap turns them away. The few that were already on their way are retained and served.
Memory is bounded because a gateway keeps each open answer whole anyway.

## Measured

Real processes on four cores of a busy machine. The first four rows are `TAPSEAL_LONG=1 go test ./test/retention -run RealProcesses -v`, once each. Every receipt was sealed, and every sample matched.

| Fault | Streams | Cut | Longest wait |
|---|---|---|---|
| A rack's vaults killed and wiped, then one more, then all refilled | 391 | 0 | 105 ms |
| The same, first paused for 10 s | 584 | 0 | 290 ms |
| The same, with 18 vaults | 598 | 0 | 272 ms |
| No racks, and three vaults paused for 20 s | 79 | 0 | Requests after 1.1 s were refused at once |

| Stored in shards and indexes | No racks | Three racks |
|---|---|---|
| 600 chats a second for 12 s, three runs in turn | 23.3, 24.5, 24.2 MB | 28.2, 29.0, 28.8 MB |
| 40 agents' calls a second for 12 s | 10.7 MB | 12.8 MB |
| Agents on the fake clock, as a share of the budget: one epoch; three lifetimes | 0.62; 0.69 | 0.73; 0.81 |

Gateways used 7.3 to 8.0 s of processor time for those chats, and 7.8 to 8.6 s with racks. The machine was too noisy to compare latency.

## Wrong guesses

- **A rack that holds nothing is not needed.** Just after an amendment no vault counts as caught up, so `status` called every rack dispensable. A test that believed it lost data.
- **Repair can ignore any four silent vaults.** A 3+6 stripe can be readable from the silent rack alone. Asking for all but one peer would keep every vault unready while a rack is out. So a vault counts silent and refilling peers together.
