# The tap's path: passive state, and a frame that is hashed before it is retained

**The problem.** A tap took 285 µs for a request, and a tenth of that was cryptography. A request crossed five goroutines: its
connection's, the gateway's sender, the receiver, the releaser and a writer. Each hop can wake two threads. Also, a frame was hashed only after
the vaults had synced it, which on the busiest link added 6 ms. And committed and uncommitted bytes shared one buffer in the server.

## Who does what

The lane's state has one lock, which is held for microseconds. Whichever loop has an event does all that follows from it.

| Loop | One pass |
|---|---|
| [The clients'](client-loops.md) | Read, parse, hash and admit some requests. Write them to the gateway, in one message |
| A gateway connection's | Check, encode and hash a frame. Once it is retained, append its records, sign them and send them |
| The reader of the acknowledgement that decides | Make the receipts, and hand the bytes to the server |
| The ticker, under a release schedule | As before |

| Option | Why not |
|---|---|
| One loop for everything, with no lock, as in a prototype | The busiest link needs 1.5 cores, and three at a real pace. The prototype gave each loop a lane, and the protocol gives a tap one. A large frame would also move a schedule's tick, which the operator could signal by |
| One goroutine that owns the lane, and mailboxes | Two more wake-ups each millisecond than a lock, and every rule for resuming, padding and draining rewritten |
| The server in a second process | Not tried. It would keep a parser's flaw from the key, but P1 no longer needs it |

The encoders moved to `core/tap/answer`. A frame's encoded bytes lie in its own arena until it is committed, and the server has no way to reach that.

## Early frames, and the undo

A gateway may send a frame before the vaults confirm it, and then send the word. The tap records nothing before that, so no promise changes.
If the connection ends in between, the tap has hashed and encoded pieces that it must forget. A prototype with no undo spoiled 584 answers of 1,545.

| Option | Result |
|---|---|
| Hash every early frame, and keep a saved state for each | Not built. Padding, renewals and schedules read an exchange's state when its frame is recorded, and would have seen later frames' |
| Hold back only a frame that shares an exchange with an unconfirmed one | Not built. It has the same saved state as the next, and more rules |
| **Hash only the oldest unconfirmed frame** | Chosen. The steps keep their order, with a pause between two of them. The next frame still has a whole round in which to be hashed |
| Undo nothing, and have the next gateway repeat the unconfirmed text too | Not built. An answer would break where its client had seen nothing |

So the undo is a copy of each exchange's progress and its encoder, made for every frame so that it is never cold. It takes about 3% of a tap's time at a real pace.

The quota needed care. Charged when a frame is hashed, it would let an operator fill a link's quota with frames that get no record, and have the refusals
counted against clients. With a refund, a frame that is held back could exceed the quota's burst. So hashing only asks how much room there is for padding, and the append charges all.

One thing does show before the word: the frame's encoding is charged to the answers' memory, since it is really held. Near that limit it can have another client's long answer cut.
The undo refunds it, which at first it did not. It is no new channel where channels are counted: under a release schedule nothing is encoded or charged before the word. Without one, the operator can end any answer at will.

`TestAFrameThatIsNeverRetainedLeavesNoTrace` loses a gateway at every step of 14 kinds of answer, with and without a schedule. It failed with each of the undo's four
parts left out: the progress, the counts, the response and the encoder.

## What each step gained

On a quiet machine of 32 cores, with `tapseal bench --rate 20000 --duration 5s`, alternately. † had over half a core stolen.

| | A tap's µs for a request | Added ms at the median | Commit, in ms |
|---|---|---|---|
| Before | 287, 286†, 280 | 11.6, 11.5†, 10.2 | 2.7, 3.0†, 2.4 |
| No hops, [paired hashes](paired-hashes.md) and a forward search for `Earns`, under the old server and with no early frame | 253, 260, 289† | 9.0, 9.3, 13.5† | 2.0, 2.2, 3.8† |

A stream now points to what its frame's receipts share, and what a token needs is read ahead in a tight loop. On a busy machine, profiles before and after that step
differed by less than their noise.

## Wrong guesses

- Go's profiler showed almost no time in hashing frames. Its clock ticks every 4 ms, and so did the rounds. Use `perf record -e cpu-clock -F 1999`.
- We counted a waiting frame's text and its encoding together against the connection's limit, which halved it. And at first a connection held one frame more than its limit. A test caught each.
