package vault

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/internal/operator/vault/repair"
)

// This file keeps what the taps say has been confirmed (see [shard.Extent]), which repair compares with the disks. A tap
// that restarts forgets it. So the vault saves it, and passes it to its peers once no tap speaks for the lane. Gateways
// remember it too.

const (
	// askTapsEvery is how often at most a vault asks each tap, and saves what it knows.
	askTapsEvery = time.Second
	// committedFile has the extents. One that is old or damaged only knows less.
	committedFile = "committed"
)

// committed holds the extents of unsettled data. The zero value is ready to use, and it is safe for concurrent use.
type committed struct {
	mu      sync.Mutex
	extents map[wire.LaneID][]shard.Extent
	spoken  map[wire.LaneID]bool // has the lanes that were in their tap's latest answer, and whether that was complete
}

// hear takes a tap's answer, or nil if it gave none.
func (c *committed) hear(tap string, answer *replicapb.StoredLanes) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.init()
	maps.DeleteFunc(c.spoken, func(lane wire.LaneID, _ bool) bool { return lane.Tap == tap })
	for _, l := range answer.GetLanes() {
		lane, complete := wire.LaneID{Tap: tap, Number: l.Number}, l.Complete
		delete(c.extents, lane)
		for _, note := range l.Notes {
			extents, err := shard.ParseExtents(note)
			complete = complete && err == nil
			for _, e := range extents {
				if e.Header.Segment.Stream.Conn.Lane == lane {
					c.add(e)
				}
			}
		}
		c.spoken[lane] = complete
	}
}

func (c *committed) init() {
	if c.extents == nil {
		c.extents, c.spoken = map[wire.LaneID][]shard.Extent{}, map[wire.LaneID]bool{}
	}
}

// add keeps an extent, unless one as long of its segment is known, and reports whether it did. The caller holds mu.
func (c *committed) add(e shard.Extent) bool {
	lane := e.Header.Segment.Stream.Conn.Lane
	known := c.extents[lane]
	if i := slices.IndexFunc(known, func(k shard.Extent) bool { return k.Header.Segment == e.Header.Segment }); i < 0 {
		c.extents[lane] = append(known, e)
	} else if known[i].Header.Block < e.Header.Block {
		known[i] = e
	} else {
		return false
	}
	return true
}

// recall adds the unexpired extents of a peer, a gateway or an earlier run, for the lanes that no tap speaks for.
// It reports whether any was news.
func (c *committed) recall(encoded []byte, w *watermarks) (news bool) {
	extents, _ := shard.ParseExtents(encoded) // Damaged ones say nothing.
	c.mu.Lock()
	defer c.mu.Unlock()
	c.init()
	for _, e := range extents {
		lane := e.Header.Segment.Stream.Conn.Lane
		if _, spoken := c.spoken[lane]; !spoken && e.Needed > w.oldest(lane) {
			news = c.add(e) || news
		}
	}
	return news
}

// encode returns the extents of the lanes that no tap speaks for, or with all those of every lane.
func (c *committed) encode(all bool) (b []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, lane := range slices.SortedFunc(maps.Keys(c.extents), wire.LaneID.Compare) {
		if _, spoken := c.spoken[lane]; all || !spoken {
			for _, e := range c.extents[lane] {
				b = e.Append(b)
			}
		}
	}
	return b
}

// current drops the extents that have expired, and returns the rest.
func (c *committed) current(w *watermarks) (now repair.Committed) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for lane, extents := range c.extents {
		oldest := w.oldest(lane)
		c.extents[lane] = slices.DeleteFunc(extents, func(e shard.Extent) bool { return e.Needed <= oldest })
		now.Extents = append(now.Extents, c.extents[lane]...)
	}
	maps.DeleteFunc(c.extents, func(_ wire.LaneID, extents []shard.Extent) bool { return len(extents) == 0 })
	now.Complete = maps.Clone(c.spoken)
	return now
}

// The inspection may have gone back to old disks before any seal named the amendment. Then nothing proves that to the replicas.
var errLedgerLacksAmendment = errors.New("the ledger lacks an amendment that this vault has, so no reveals will come once that applies: see docs/operate/runbook.md at once")

// amendmentWait is far longer than a tap that is in touch with the replicas takes to hear of an amendment.
const amendmentWait = 10 * time.Second

// followTaps follows the taps' extents, until ctx ends. It closes v.askedTaps once each has answered or failed.
// It also notes if the taps keep lacking an amendment.
func (v *Vault) followTaps(ctx context.Context) {
	var asking sync.WaitGroup
	defer asking.Wait()
	asked := sync.OnceFunc(func() { asking.Wait(); close(v.askedTaps) })
	defer asked()
	var lackedSince time.Time
	taps := map[string]*followedTap{}
	for ctx.Err() == nil {
		var oneHas, oneLacks bool
		rest := v.resting()
		share := v.shareOf(taps, rest)
		for _, name := range v.self.Accord().Directory().NamesSince(wire.Tap, 0) {
			tap := cmp.Or(taps[name], &followedTap{name: name})
			taps[name] = tap
			if share != nil && tap.well.Load() && !slices.Contains(share, name) {
				continue
			}
			oneHas, oneLacks = oneHas || tap.has.Load(), oneLacks || tap.lacks.Load()
			if tap.asking.TryLock() {
				asking.Go(func() {
					defer tap.asking.Unlock()
					v.hearTap(ctx, rest, tap)
				})
			}
		}
		asked()
		switch {
		case oneHas:
			lackedSince = time.Time{}
			v.ledgerLacksAmendment.Store(false)
		case oneLacks && lackedSince.IsZero():
			lackedSince = time.Now()
		case oneLacks && time.Since(lackedSince) >= amendmentWait && !v.ledgerLacksAmendment.Swap(true):
			v.self.Log.Error("the audit is about to stop", "reason", errLedgerLacksAmendment)
		}
		restEnds := rest.Done()
		if share == nil {
			restEnds = nil
		}
		select {
		case <-sleep.NextBeat(v.askTapsAgainIn()):
		case <-restEnds: // Repair needs the other taps' word at once.
		case <-ctx.Done():
		}
	}
}

// shareOf returns the taps that the vault must follow, or nil for all. At rest it lacks nothing, and only keeps extents
// in case a tap restarts. Two vaults are enough for each tap then, so that no tap's work grows with their number.
func (v *Vault) shareOf(followed map[string]*followedTap, rest context.Context) (share []string) {
	const followers, fewest = 2, 4
	taps, vaults := v.self.Admitted(wire.Tap), v.self.Accord().Directory().StayingNames(wire.Vault)
	own, well := slices.Index(vaults, v.self.Name), 0
	if gone, _ := v.earlier.count(); gone > 0 || own < 0 || rest.Err() != nil || len(taps) <= fewest {
		return nil
	}
	for i := range min(len(taps), max(fewest, followers*len(taps)/len(vaults)+1)) {
		name := taps[(own*len(taps)/len(vaults)+i)%len(taps)]
		share = append(share, name)
		if tap := followed[name]; tap != nil && tap.well.Load() {
			well++
		}
	}
	if well < 2 { // The vault's reminder must be able to reach the replicas, and one tap may lie.
		return nil
	}
	return share
}

// A followedTap is what one tap last said.
type followedTap struct {
	name       string
	has, lacks atomic.Bool // it has this vault's version of the accord; it says that the ledger does not
	well       atomic.Bool // it has that version, and hears the replicas

	asking sync.Mutex             // held during a call; guards last
	last   *replicapb.StoredLanes // nil if the next call must not be held
}

// hearTap asks one tap for its extents, and takes in the answer.
func (v *Vault) hearTap(ctx, rest context.Context, tap *followedTap) {
	var answer *replicapb.StoredLanes
	a := v.self.Accord()
	if v.self.Admits(tap.name) {
		answer, _ = askKnowing(ctx, rest, tap.last, func(ctx context.Context) (*replicapb.StoredLanes, error) {
			limit := peerTimeout
			if tap.last != nil && rest.Err() == nil {
				limit += quorum.StoredHold
			}
			ctx, cancel := context.WithTimeout(ctx, limit)
			defer cancel()
			return v.askTap(ctx, tap.name)
		})
	}
	version := a.Version()
	has, lacks := bytes.Equal(answer.GetVersion(), version[:]), false
	if !has && answer != nil && answer.Amendments <= a.AmendmentCount() {
		ctx, cancel := context.WithTimeout(ctx, peerTimeout)
		defer cancel()
		// Only a tap that is in touch with the replicas gives a status.
		status, err := replicapb.NewReplicaClient(v.self.RPC.Dial(tap.name)).Status(ctx, new(replicapb.StatusRequest))
		lacks = err == nil && status.Amendments == answer.Amendments
	}
	tap.has.Store(has)
	tap.well.Store(has && answer.InTouch && answer.EarlierKnown)
	tap.lacks.Store(lacks)
	v.committed.hear(tap.name, answer)
	v.earlier.hear(tap.name, answer)
	tap.last = nil
	if gone, _ := v.earlier.count(); has && gone == 0 { // A frame is called lost only while its tap keeps naming it.
		tap.last = answer
	}
}

// askTap returns a tap's extents. The two also exchange their reminders, in case the inspection goes back to
// old disks.
func (v *Vault) askTap(ctx context.Context, tap string) (*replicapb.StoredLanes, error) {
	relay, own := replicapb.NewRelayClient(v.self.RPC.Dial(tap)), *v.saver.memory.Reminder()
	answer, err := relay.Stored(ctx, &replicapb.Data{Data: canon.Encode(own.Code)})
	if a := v.self.Accord(); err == nil && answer.Amendments < a.AmendmentCount() { // It may lack the signers' keys.
		own.Amendments = a.Amendments()[answer.Amendments:]
		_, _ = relay.Stored(ctx, &replicapb.Data{Data: canon.Encode(own.Code)}) // The next round tries again.
	}
	if theirs := new(wire.Reminder); canon.Decode(answer.GetReminder(), theirs.Code) == nil {
		v.saver.offer(theirs)
	}
	return answer, err
}

// askTapsAgainIn returns the pause between two questions to the taps. A vault that has just started is waiting for an answer.
func (v *Vault) askTapsAgainIn() time.Duration {
	if !v.vetted.Load() {
		return askTapsEvery / 5
	}
	return askTapsEvery
}

// hearGateway adds the extents that a gateway remembers. Most have long expired, so it first waits until the vault knows which.
// If any is news, it then waits until repair has looked for its blocks. It returns after repair.MaxLag at the latest,
// and does the rest in the background.
func (v *Vault) hearGateway(ctx context.Context, encoded []byte) {
	if v.askedTaps == nil || len(encoded) == 0 {
		return
	}
	heard := make(chan struct{})
	go func() {
		defer close(heard)
		await := func(done func() bool) bool {
			for !done() && sleep.For(ctx, eagerPause/2) {
			}
			return ctx.Err() == nil
		}
		if await(func() bool { return !v.uninformed.Load() }) && v.committed.recall(encoded, &v.watermarks) {
			defer v.hurry()()
			recalled := time.Now()
			await(func() bool { return v.repairState.Load().Began.After(recalled) })
		}
	}()
	select {
	case <-heard:
	case <-time.After(repair.MaxLag):
	}
}

// A committedSaver writes the vault's state files. Only maintain uses it, apart from its memory.
type committedSaver struct {
	memory   *quorum.Memory
	offering sync.Mutex // held while a reminder is compared with that

	self *node.Self
	last []byte
	at   time.Time
}

// save writes what is due.
func (s *committedSaver) save(c *committed) {
	_ = s.memory.Save() // Pruning goes on after a failure, since other vaults have the reminder too.
	if time.Since(s.at) < askTapsEvery {
		return
	}
	s.at = time.Now()
	b := c.encode(true)
	if (!bytes.Equal(b, s.last) || s.self.IsDamaged(committedFile)) && s.self.Save(committedFile, b) == nil {
		s.last = b
	}
}

// load reads what an earlier run saved, if it can.
func (s *committedSaver) load(c *committed) {
	s.memory = quorum.LoadMemory(s.self)
	s.last, _ = s.self.Load(committedFile)
	c.recall(s.last, new(watermarks))
}
