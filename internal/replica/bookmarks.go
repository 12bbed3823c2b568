package replica

import (
	"cmp"
	"context"
	"slices"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/replica/recovery"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// This file makes the bookmarks that other nodes keep for this replica, checks those that come back, and holds each
// cosignature until its pledge is in one. rules/bookmarks.go has the rules.

// A bookmark is the latest that may go out. It is never changed.
type bookmark struct {
	count    uint64
	signed   []byte        // nil until this process has made one
	exposed  []wire.LaneID // see [recovery.LaneEnd]
	replaced chan struct{} // closed once there is another
}

// makeBookmark is the task that makes one every second, and at once after a pledge, or when a tap's disk fails. Its commit point is the sync of the
// facts: a bookmark that a crash loses was never shown.
func (g *guard) makeBookmark(ctx context.Context, state rules.State) error {
	last := g.bookmark.Load()
	for due := sleep.NextBeat(quorum.PollHold); due != nil && last.signed != nil && !state.WantsBookmark(last.count); state = g.local() {
		select {
		case <-state.View.Changed():
		case <-g.newlyExposed:
			due = nil
		case <-due:
			due = nil
		case <-ctx.Done():
			return nil
		}
	}
	if cmp.Or(g.lanes.Err(), g.lost()) != nil || last.signed == nil && len(g.waits(state, recovery.GiveBookmark)) > 0 {
		sleep.For(ctx, rules.TickEvery/10)
		return nil
	}
	var next *recovery.Bookmark
	var exposed []wire.LaneID
	for id := range g.exposed.Range {
		g.exposed.Delete(id)
		exposed = append(exposed, id.(wire.LaneID))
	}
	sealed, age := state.LastSealed(), g.epochAge(state)
	sizes := g.lanes.Released() // A tap that loses power may lack the others, and no client misses them.
	g.change(func(state rules.State) (change kv.Txn) {
		next, change = state.NextBookmark(func(id wire.LaneID) uint64 { return sizes[id] })
		return change
	}, func(state rules.State) kv.Txn { return state.NoteAge(sealed, age) })
	for i, end := range next.Lanes {
		next.Lanes[i].Exposed = slices.Contains(exposed, end.Lane)
	}
	if err := cmp.Or(g.lanes.Sync(), g.store.Sync()); err != nil {
		return err
	}
	g.bookmark.Store(&bookmark{next.Count, next.Sign(g.self.Accord(), g.self.Secrets.Signing), exposed, make(chan struct{})})
	close(last.replaced)
	return nil
}

// noteExposed is a hook of the lane store: see [lanes.Hooks].
func (g *guard) noteExposed(id wire.LaneID) {
	if _, known := g.exposed.LoadOrStore(id, nil); !known && !slices.Contains(g.bookmark.Load().exposed, id) {
		sleep.Wake(g.newlyExposed)
	}
}

func (b *base) openBookmark(signed []byte) *recovery.Bookmark {
	return recovery.OpenBookmark(b.self.Accord(), b.self.Secrets.Signing, signed)
}

// takeBookmark compares the store with the bookmark that a node holds, which may be nil.
func (g *guard) takeBookmark(holder string, held *recovery.Bookmark) error {
	if len(g.local().TakeBookmark(holder, held, g.laneSize).Put) == 0 {
		return nil
	}
	size, failure := g.sureSizes()
	if failure != nil {
		return failure
	}
	if state := g.local(); state.DoubtsItsDisk() && state.IsBehind(holder, held) {
		g.self.Log.Warn("this disk is older than a bookmark that the replica had given out", "holder", holder)
	}
	g.change(func(state rules.State) kv.Txn { return state.TakeBookmark(holder, held, size) })
	_ = g.store.Sync() // The task copying logs the failure, and tries again.
	return g.lost()
}

// mayGive reports whether a node that holds a bookmark with some count should be given b instead.
func (g *guard) mayGive(b *bookmark, holder string, held uint64) bool {
	synced := rules.State{View: g.store.Synced()}
	return b.count > held && synced.View != nil && synced.MayReplaceBookmark(holder, b.count) && g.local().MayReplaceBookmark(holder, b.count)
}

// sureSizes returns the size of each lane, or an error if the lanes cannot tell.
func (b *base) sureSizes() (func(wire.LaneID) uint64, error) {
	sizes := b.lanes.Sizes()
	if sizes == nil {
		return nil, cmp.Or(b.lanes.Err(), lanes.ErrCatchingUp)
	}
	return func(id wire.LaneID) uint64 { return sizes[id] }, nil
}

// settleOwed measures the records that a bookmark has named, and that nobody can bring back any more.
func (g *guard) settleOwed() error {
	if !g.local().MayOweRecords() {
		return nil
	}
	state := g.local() // before the sizes, which then include all that a tap had sent by the time it was heard
	size, err := g.sureSizes()
	if err != nil {
		return err
	}
	lost, settled := state.SettleOwed(g.self.Name, size)
	if err := g.saveOwn(lost...); err != nil {
		return err
	}
	g.change(func(now rules.State) kv.Txn {
		grown := func(e kv.Entry) bool { held, _ := now.View.Get(e.Key); return held.Revision > state.View.Revision() }
		return kv.Txn{Put: slices.DeleteFunc(settled.Put, grown)} // The next call settles those.
	})
	return nil
}

// pledge binds this replica to the value that was chosen for a slot, and returns nil once its cosignature may leave.
func (g *guard) pledge(ctx context.Context, chosen *evidence.Certificate) (err error) {
	g.change(func(state rules.State) (change kv.Txn) {
		change, err = state.PledgeTo(chosen)
		return change
	})
	if err != nil {
		return err
	}
	pledged := g.local().Pledged() // Later pledges do not hold this one up.
	return waitError(g.awaitWords(ctx, recovery.Cosign, func(v *recovery.View) { v.Pledged = pledged }))
}
