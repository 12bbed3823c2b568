// Package lanes keeps each tap's lane, and the ledger's blobs, on a majority of replicas, with no leader.
//
// A tap appends to its lane through package lanewriter, and each replica runs a [Store]. Three things are called
// confirmed here: records that lanewriter reports as committed, heads that [Store.Cut] returns, and blobs that
// [Store.PutBlobs] has stored. What is confirmed survives any crashes, pauses and partitions, on two conditions.
// A majority of disks must never be old, empty or damaged at the same time, and two processes must never run
// as the same replica.
//
// Read store.go first, for the interface, and then answer.go and join.go. The protocol itself touches no
// clock, socket or goroutine. Those are all in run.go, service.go, append.go and [Store.HandOver], so the tests can
// run everything else unchanged in a seeded simulation. Packages logstore, tile and blob have the formats on disk.
//
// # Words
//
// docs/glossary.md defines lane, head, tile, fence, cut, blob and the project's other terms. This package adds:
//
//   - A batch is one message from a tap: some records, and the signed head that they lead to.
//   - A question is a request from one replica to another, or to itself. core/proto/lanepb lists the kinds.
//   - An incarnation is one period in which a replica is in service. Each has a higher number than the last.
//   - An incarnation is ready once it may count in quorums. Until then its replica is starting.
//   - An inventory is a replica's list of all the lanes and blobs that it holds.
//   - A fork is proof that a tap's key has signed two different histories of one lane.
//
// # The four rules
//
// A lane has a single writer that signs its heads, so replicas have no order to agree on. Quorums are enough:
//
//  1. No reply leaves a replica before everything that it reports is synced (answer.go).
//  2. A replica takes part in no quorum until it is sure that it holds every confirmed write that it has
//     ever acknowledged. The next section has the ways in which it becomes sure.
//  3. Every reply lists the latest incarnation number that its sender knows for each replica (numbers.go). Two replies do
//     not count towards one quorum if either says that the other's sender has since begun a later incarnation
//     (quorum.go, and lanewriter.Sender). So an acknowledgement cannot outlive the disk that it was about.
//  4. A lane is closed at the highest head of a majority that has stopped taking its batches (cut.go).
//
// Rule 3 covers writes that are still in flight. Suppose that B acknowledges a batch, loses its disk, and
// catches up from A and C before either has the batch. When C later acknowledges the batch, the tap has two
// acknowledgements for a single copy. But C's acknowledgement carries B's new number, so the two do not count together.
//
// # How a replica comes back
//
// A disk that was restored from a backup looks exactly like a good one, so a disk alone is never trusted.
// A replica that has been out of service returns in one of these ways:
//
//   - After a pause or a partition, it simply goes on. Its memory shows that it has forgotten nothing.
//
//   - After a failed write, it answers nobody until it has written its recent state again from memory and
//     checked that the older files are intact (incarnation.repairFromMemory). Only memory and checksums are
//     trusted, so to the others this is a pause. If a file is missing or damaged, the replica opens its disk
//     again and catches up, as at a start.
//
//   - At a start, it catches up (join.go). The replicas that it copies from are its sources. They are either
//     ready replicas that make up a majority of the cluster, or else all the other replicas. It registers a higher
//     incarnation number with the sources, and then copies what they hold. To see why that is enough, take a write
//     that this replica once acknowledged. The write's quorum also includes a source that has kept the write. If
//     that source stored the write before the registration, the write is copied. If the source stored it afterwards,
//     the source's acknowledgement carries the new number, and by rule 3 does not count with this replica's old one.
//
//   - At a start that finds too few sources, it may resume from a clean stop (handover.go). When it stopped,
//     some other replicas, the holders, each gave it a token and kept a copy in memory. It wrote the tokens to its
//     disk, with a digest of its state. If the holders now redeem (accept) the tokens, the disk holds the very last
//     state of the previous incarnation. The replica keeps that incarnation's number, so to the others this too is a pause.
//     Of four, one that found only a single holder may resume together with another that had stopped (resumeInPair).
//
//   - At a start that can do neither, in a cluster of four or six, it may catch up from ready replicas that are only half of the
//     cluster. Every quorum includes one of them, so the argument for catching up holds as it is, however old the disk. But
//     that one source may be a liar. So this way is only for a disk that shows no loss, as after a crash.
//
//   - Those sources may themselves be starting, if none of their disks shows a loss either, and no other node knows of
//     anything that they lack. A write may then be on the absent replica alone, so that is a cold start, and the ledger
//     decides nothing until it has ruled that out (see [Hooks]).
//
// Otherwise the replica waits, and [Store.Err] says for what. In particular it refuses to catch up, with
// [ErrDisksLost], while a majority of disks are empty or damaged, because a confirmed write may have been
// on those alone. Such a disk is called lost, and stays so until its replica has caught up in full. A damaged tile can
// usually be repaired, so it makes a disk count as lost only if the replica starts and finds that no source has the tile.
//
// These ways do not undermine each other:
//
//   - A replica cannot catch up and later resume from an older stop. Its sources always include a holder of
//     that stop's tokens, and the holder reports the higher incarnation number when the token is redeemed.
//   - A replica cannot resume twice from one stop, because a holder redeems a token only for the next run.
//   - A replica cannot resume on a disk that is lost, because such a disk fails the stop's digest. Nor can it resume
//     once a majority of disks are lost. Its own disk is sound, the holders have run without a break since the stop,
//     and the remaining replicas are no majority.
//   - A replica that is waiting to repair from memory answers nobody, so no start can copy from it or redeem a token
//     with it meanwhile. If it is stopped in that state it hands nothing over, and its next start must catch up.
//
// An attempt to catch up that has chosen a new incarnation number gives up the right to resume. If a source dies
// just then, and too few are left, the replica waits as it would after a crash.
//
// # A replica that lies
//
// The rules above survive crashes. Two more things keep one lying replica from losing a confirmed record, if there are four
// or six replicas. A seal's cut comes with the replicas' signed reports (reports.go). And no replica deletes or closes
// anything on another's word (proved.go). Nor can a liar end a healthy lane, because each replica needs grounds of its own
// for a fence (fence.go), or put another out of service (numbers.go). A source that withholds what it lists can still
// keep a replica whose disk is lost from catching up.
//
// # What is not detected
//
// A majority of old copies looks like a healthy cluster. Only other nodes can notice that, so package replica asks them
// after a cold start (see [Hooks]).
//
// If a blob is damaged on one replica while its other copies are lost, the blob is gone, and no replica
// reports ErrDisksLost. Reading the blob then fails with [ErrNoBlob]. Only the ledger knows which blobs there should be, so
// package replica looks for that.
package lanes
