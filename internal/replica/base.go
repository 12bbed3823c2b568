package replica

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/node"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/replica/ledgertime"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/internal/replica/saved"
)

// A base is what a replica has by itself, without asking another node: its keys, its clocks, and everything durable.
// Each part of the replica embeds it.
type base struct {
	self    *node.Self
	options Options

	store    *saved.Store
	chapters *chapterFiles
	lanes    *lanes.Store
	clock    *ledgertime.Clock

	runID      uint64 // random, and so far from 0 that no cursor reaches it
	started    time.Time
	opened     atomic.Bool                // the file of store has been read
	repairs    atomic.Int64               // of facts and old bundles
	epochStart atomic.Pointer[epochStart] // when this process first saw the open epoch

	certified atomic.Pointer[wire.Accord] // see [rules.State.Certified]
}

// uptime is the monotonic clock, since this process started.
func (b *base) uptime() time.Duration { return time.Since(b.started) }

// dial returns a client of the named replica.
func (b *base) dial(name string) pb.ReplicaClient { return pb.NewReplicaClient(b.self.RPC.Dial(name)) }

// others names the other replicas.
func (b *base) others() []string {
	return slices.DeleteFunc(b.self.Accord().Replicas(), func(name string) bool { return name == b.self.Name })
}

func (b *base) sign(s wire.Statement) {
	if b.options.BeforeSigning != nil {
		b.options.BeforeSigning(s)
	}
	b.self.Sign(s)
}

// An epochStart says when this process first saw the open epoch, by its monotonic clock.
type epochStart struct {
	sealed      uint64 // the epoch before the open one
	at          time.Time
	previousAge time.Duration // how long that earlier epoch was open, or 0 if this process did not see it begin
}

// epochAge returns how long the open epoch has lasted. It also updates b.epochStart, if the state has a new seal.
//
// It has two clocks, and either can fall short. The monotonic clock, whose reading each bookmark notes, misses the time for
// which this replica was down. Ledger time stands still or falls behind while most replicas do. So it takes the larger reading.
func (b *base) epochAge(state rules.State) time.Duration {
	if state.Now() == 0 && state.LastSealed() == 0 && len(state.OpenLanes()) == 0 {
		return 0 // the first epoch has not begun: parties may first start their replicas days apart
	}
	if first := b.epochStart.Load(); first == nil || state.DoubtsItsDisk() { // Nothing is served during the doubt.
		b.epochStart.CompareAndSwap(first, &epochStart{sealed: state.LastSealed(), at: time.Now().Add(-state.NotedAge())})
	}
	sealed, seen := state.LastSealed(), b.epochStart.Load()
	for seen.sealed < sealed {
		next := &epochStart{sealed: sealed, at: time.Now()}
		if seen.sealed+1 == sealed {
			next.previousAge = next.at.Sub(seen.at)
		}
		b.epochStart.CompareAndSwap(seen, next)
		seen = b.epochStart.Load()
	}
	return max(time.Since(seen.at), state.Now()-state.SealedAt())
}

// cut returns the highest head of each edge's lane. By the time it returns, a majority holds the records up to those
// heads. It first fences each lane whose edge asks for that, so that the lane can grow no further.
func (b *base) cut(ctx context.Context, edges []rules.Edge) ([]wire.Head, error) {
	return b.lanes.Cut(ctx, laneEdges(edges))
}

// laneSize returns how many records of a lane this replica has, or 0 if it cannot tell.
func (b *base) laneSize(id wire.LaneID) uint64 {
	head, _ := b.lanes.Head(id)
	return head.Size
}

// runIfReady returns this process's run, or 0 if it has not caught up.
func (b *base) runIfReady() uint64 {
	if b.lanes.Err() != nil {
		return 0
	}
	return b.runID
}

// cursorAt returns the cursor for a revision of the store. Revisions start again with the process, so cursors count from its run.
func (b *base) cursorAt(revision uint64) uint64 { return b.runID + revision }

// revisionAt reverses cursorAt. A cursor from another process starts a listing again.
func (b *base) revisionAt(cursor uint64) uint64 {
	if revision := cursor - b.runID; revision <= b.store.View().Revision() {
		return revision
	}
	return 0
}

// page answers a call for a listing of the store.
func (b *base) page(state rules.State, after uint64, list func(rules.State, uint64, int) ([][]byte, uint64)) *pb.Facts {
	facts, revision := list(state, b.revisionAt(after), quorum.MaxBatch)
	return factsReply(state, b.cursorAt(revision), facts...)
}
