// Package raftkv is one replica's copy of the ledger: a small ordered map that etcd's Raft library keeps
// identical on all replicas, and that changes only by conditional transactions. Each replica runs a [Store],
// and calls the other replicas' stores its peers.
//
// A committed transaction is never lost or changed, and [Store.Read] sees every transaction that was committed
// before the call. That holds provided that a majority of disks are never old, empty or damaged at the same time,
// and that two processes never run as the same replica. Kills, pauses, partitions and full disks, on any
// number of replicas, cost time and nothing else.
//
// Read store.go first, for the interface. Then raft.go has the loop that drives the library, and guard.go has
// what this package adds to Raft. The data model is in package kv, and the type persistentState describes the file.
//
// # How a store comes back
//
// Raft is safe only if each store remembers two kinds of promise: the entries that it has acknowledged, and the
// votes that it has cast. A store whose disk was restored from a backup has forgotten some, and cannot tell. So a
// file alone is never trusted. A store that has been out of service returns in one of these ways:
//
//   - After a pause or a partition, it simply goes on. Its memory holds all its promises.
//
//   - After a failed write, or if the scrubber finds damage, it writes its whole file again from memory, and sends
//     no Raft message until that has succeeded (loop.repair). To its peers this is a pause.
//
//   - At a start when all its peers answer, it takes the most advanced log that any of them has, and the highest
//     term (Store.fromAllOthers). Every promise was made to a peer that had stored the entry or the term before
//     it asked, so nothing that was promised is missing. This works even if every store is starting.
//
//   - At a start when some peer is absent but a majority is running, it has that majority commit an empty entry, the
//     barrier, and copies the result (Store.fromBarrier). The absent peer may hold a forgotten promise, but can no
//     longer use it: an entry that is not before the barrier cannot commit, and a candidate without it cannot win.
//
//   - At a start when neither of those works, it may resume from a clean stop (Store.fromCleanStop). Tokens in its
//     peers' memory prove that the file holds the very last state of the previous run. It keeps its own term
//     and vote, so to its peers this too is a pause.
//
// The last three are the start-up guard. Each attempt to pass it begins with a survey, in which the store asks every
// peer for its term and the end of its log. A run is one execution of a replica's process, and has a random id.
//
// A store that takes its state from peers also records a vote for itself in the term that it adopts, so it cannot vote
// twice in that term or in an earlier one. One hole would remain: a candidate on an old disk can stand twice in one
// term. So a vote counts only for the run that asked for it (loop.step).
//
// If no way is open, the store waits, and [Store.Err] says for what. In particular no store passes the guard while it
// sees that a majority of files are empty or damaged ([ErrDisksLost]), because a committed entry may have been in
// those alone. A file counts as lost until a complete copy has been renamed into its place.
//
// These ways do not undermine each other:
//
//   - A store cannot pass the guard and later resume from an older stop. Every attempt begins with a survey that names
//     the store's run. An attempt that copies needs answers from a majority of the cluster or from all peers, so it reaches
//     a holder of the stop's tokens, and a holder redeems a token only for the first run that it has heard from since.
//   - A store cannot resume from a file that is lost, because such a file fails the stop's digest.
//   - A failed attempt leaves the store's memory as it was, and promises nothing. So it is safe to try another way next.
//   - A store that is waiting to rewrite its file answers surveys and requests for its state from the last state that it
//     made durable. That state covers every promise that it has made, and every one that it has asked for.
//
// # What is not detected
//
// A majority of old copies looks like a healthy cluster. Only the office can notice that, by a seal that the ledger lacks.
package raftkv
