# A gateway that is short of processor time

**The problem.** Behind real engines, such a gateway [refused nothing](bugs/busy-gateway-refused-nothing.md). [The design](one-queue.md) gave it a queue of its own, which requests leave in each round, after that round's tokens.

That alone limits nothing. A round reads all the tokens that have come, and would then begin all the requests that have come, however long it has grown. Something must say when to begin fewer, and the only sign is the round's length.

These are single runs on a busy machine. Two gateways have 0.12 of a core each, and one link asks for 200 streams of 300 tokens a second. Another link sends one a second. Times are the medians of each 10 s under overload.

| Rule | Answers a second | First text | On the other link | A refusal takes | Longest pause in a stream |
|---|---|---|---|---|---|
| None, in the last release | | 10 to 33 s | 10 to 20 s | | 67 s |
| One request in each round that is 50 ms late, with the gate left open for a moment as each round began | 68 to 88 | 1 to 2 s; once 5 to 10 | 0.7 to 1.4 s; once 2 to 8 | 0.6 to 1.1 s | 4.5 s |
| Four in each round that is 100 ms late, or follows such a round | 53 to 70 | 0.5 s | 0.3 to 0.4 s | 0.55 s | 0.9 s |
| **That, and nothing is shed that the tap let in at that pace** | **62 to 80** | **0.7 to 1.1 s** | **0.5 s** | **Under 10 ms** | **1.0 s** |

Long rounds read more tokens for each system call, so the second row answers more. We chose the short pauses. The slowest hundredth of the refusals still take up to 4 s in the last row: they are those that a surge brought in while the gateway was on time.

**The gateway has no queue of the common kind.** Each tap already has one for it, which counts these very requests, and a refusal there costs no frame and no record. A second with the same rule would either never refuse, or refuse first and hide the overload from the taps.
The third row shows that: what the gateway shed counted as begun, so the tap took it for fast, and refused nothing. So the line stays as it was, and only gives the links their turns. A released tap judges the same count by its own rule.

**A wrong guess.** We expected the backlog to be in Go's run queue, as it was with a goroutine for each stream. With one reading loop, under 20 goroutines were runnable in most rounds of a second.

**The floor is a count for each round, and not for each second.** A fixed rate is too much for some length of answer. A count falls as the rounds grow, so it always finds a balance.

## Memory

A gateway had limits for each server and for each link, and no total. Half of its machine's or container's memory is now shared out by `core/room`'s rule, when a request is admitted. An agent's call was measured at about six times its prompt, with the collector's headroom, so a request is charged four times.
A prompt that arrives in slices is charged only once it is whole. Until then, each link's connection has its own limit. A long answer's text is not charged. The test is `TestAGatewayRefusesWhoeverWouldFillItsMemoryAndFinishesTheRest`.
