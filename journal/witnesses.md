# Outside witnesses

**The problem.** Each seal named the root before it, and replicas signed a note that only looked like a checkpoint: its size was the epoch's number, and its
root was that epoch's alone. No consistency proof held between two of them, so no transparency-log witness could follow them. If a majority of replicas and
the office agreed on another past, only someone who had kept the old seals, and could read our formats, would know.

**The choice.** Epoch roots are the leaves of one RFC 6962 tree, and replicas cosign its real checkpoint. The question was where the tree lives.
We built only the last of these options. The others were rejected on paper.

| Where the tree lives | Why not, or why |
|---|---|
| On the office's disk, signed by the office alone | The seal would not change. But replicas would vouch for no checkpoint, and a bundle could not be tied to what a witness signed without asking the office. |
| In the ledger, beside the seals | A cosigner would rely on a value that no signature covers, and a bundle alone could not verify its cosignatures. |
| **In each seal's header, as the compact range of the earlier roots** | One seal gives its checkpoint and starts the next seal, and `Follows` checks the step. Nobody needs an old bundle or a particular disk. |

The range costs 4 bytes, and 32 for each bit that is set in the number of earlier epochs: at most 516 bytes in ten years of hourly epochs. It is also the inclusion path
of the epoch's own root, so a summary carries it too, and still proves its root by itself.

**The office stores nothing.** The ledger keeps every epoch's summary for ever, and the console reads them all anyway. It rebuilds the tree in memory at each start, at 64 bytes
an epoch, and makes tiles on request. So recovery from a lost disk is the ordinary start. The price is that the log is served only after the console's first reading of the ledger.

**Witnesses know the office's key, and not the replicas'.** We first meant to give a witness the replicas' keys. Reading litewitness showed that it accepts a checkpoint with any one
known signature. One lying replica could then send it a false checkpoint, and it would refuse the true log for ever. So the office adds a signature of its own, and that is the log's key.
The office can still spoil a witness in that way, but it could as well stop submitting. A witness therefore attests only that the log has grown without changing. Whoever relies on a checkpoint
must check the majority of replicas too.

**No draw waits for a witness,** though [the first seal after a cold start now does](bugs/second-root-beside-cut-off-checkers.md). Waiting before a draw would make a fork impossible to audit, but would let an outsider's outage stop the inspection. Each witness has its own goroutine, which
submits the latest checkpoint and skips those that it missed. Cosignatures are kept only in memory: after a restart the witness says what size it holds, and cosigns again.

**Libraries.** `sumdb/tlog` makes the tiles and proofs, torchwood parses tile paths, and `transparency-dev/formats` verifies cosignatures. The test builds litewitness with `go install`,
outside our module, so SQLite is not among our dependencies.

**Tested.** `go test ./test/console -run StockWitness` runs litewitness beside a cluster and a second witness that never answers. Litewitness cosigns the log, refuses a fork that the office and every replica
signed, and goes on after the office's disk is wiped. Torchwood's client reads the tiles before and after.

## What the range cost the ledger

A summary is kept for ever, and it needs the range too. With the counters that came at the same time, a year of hourly epochs took 1,108 bytes an epoch, and the test that allows a kilobyte failed.
A summary now leaves out the bodies of its cosignatures, which follow from its other fields. That gives 988.
