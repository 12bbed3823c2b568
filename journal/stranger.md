# What a first reading understood

A model that had not seen the project read the README and the concepts, and wrote down how it works. It then followed the guide to the tap through the code, and checked both accounts against the limits and the architecture.
That was one reading, with no cluster running. Whatever it got wrong counted as the documents' fault.

It got right why no byte leaves uncommitted, why the draw cannot be foreseen, and the calls that take text to a client. For the last, it needed several files that the guide did not list.

| It believed or assumed | In fact | Mended in |
|---|---|---|
| The channels claim keeps signalling within a budget | It bounds nothing that was signalled | The concepts |
| Given the seed, any honest engine has one answer | No engine does by default | The concepts |
| Probes find any bypass | The operator can recognise probes | The concepts |
| Every sample gets a verdict | The operator can put one off, and a request that kills the checkers' engines gets none | The concepts, the promises |
| Text leaves as soon as it is committed | Under a release schedule it waits in `ticks.go` | The concepts, the guide |

It had to guess what a link, a receipt, the stand-in and the known answers are, what "commit" means, and how the vaults come to have the tap's salts. Each is now said where it is first needed.

## The guide to the tap

It began at `release.go`, whose types were all still unknown. It left out the pipeline in `conn.go`, the wait itself in `writer.go`, and the write to the socket. It now follows the text from the gateway to the client.
Its second claim, that nothing else leaves, named only the relay. An auditor cannot check that without a list of all that a tap writes, so it has one now. A dozen comments that needed a second reading were reworded.

## The other pages

- What a lying replica can do was in the threat model, and moved to the limits. A dozen limits that were known but on no page were added, there or under signalling.
- The changelog had grown by one line for each change, and gave orders of upgrade that contradicted each other. No earlier cluster can be upgraded at all, which it now says once. The rest is sorted by reader.
- The README said that every promise has a planted bug. The soak has none for P6, P8 or P10, so it no longer says so.
