package tap

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/node"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/tap/lanewriter"
	"github.com/tapseal/tapseal/core/wire"
)

// Replicas that were all restored from old copies of their disks cannot tell so themselves. A tap can, since its lane grows several
// times a second. So it remembers how far its last lane was committed, and reminds the replicas whenever they may have restarted.
// It also keeps that in a file, in case it restarts with them. No request waits for the file, and a tap works without it.
// A replica that lacks unsealed records asks for them in its answer, and the next reminder brings them.

const (
	memoryFile = "lane"

	rememberEvery = 50 * time.Millisecond // the file is written at most this often, and synced at most every syncEvery
	syncEvery     = time.Second
)

// A memory is safe for concurrent use.
type memory struct {
	self     *node.Self
	latest   atomic.Pointer[remembered] // never goes back
	unsealed *lanewriter.Unsealed

	mu      sync.Mutex
	answers map[string]reminded // each replica's latest
}

// reminded is a replica's answer to a reminder.
type reminded struct {
	*pb.Reminded
	lane    uint64    // that the reminder named
	size    uint64    // likewise
	nonceAt time.Time // when the replica first gave this nonce
}

type remembered struct {
	quorum.LaneSize
	at       time.Time // when it last rose
	previous uint64    // how many records of the lane before were committed
}

// body returns the body of the file. A lane's number means nothing without the name of its tap.
func (m *memory) body(l quorum.LaneSize) []byte { return append(canon.Encode(l.Code), m.self.Name...) }

// unwrapOld reads the file of data format 3, which ended in a hash of the accord and the body.
func (m *memory) unwrapOld(old []byte) ([]byte, error) {
	end := max(0, len(old)-sha256.Size)
	body := append(old[:end:end], m.self.Name...)
	sum := sha256.Sum256(append(m.self.Accord().Domain("tap-memory"), body...))
	if len(old) > 0 && !bytes.Equal(old[end:], sum[:]) {
		return nil, node.ErrDamaged
	}
	return body, nil
}

// open reads the file, and returns it for keep, or nil. It changes too often to be replaced each time, and is smaller
// than a sector, so keep overwrites it.
func (m *memory) open() node.File {
	migrating := m.self.Migrate(memoryFile, m.unwrapOld)
	var l quorum.LaneSize
	body, err := m.self.Load(memoryFile)
	if size, own := bytes.CutSuffix(body, []byte(m.self.Name)); !own || canon.Decode(size, l.Code) != nil {
		l = quorum.LaneSize{}
		wasRead := err == nil || errors.Is(err, node.ErrDamaged) || errors.Is(err, node.ErrForeign)
		if wasRead || errors.Is(err, fs.ErrNotExist) {
			err = m.self.Save(memoryFile, m.body(l))
		}
	}
	m.latest.Store(&remembered{LaneSize: l})
	m.unsealed = lanewriter.LoadUnsealed(m.self)
	file, opening := m.self.Machine.OpenFile(m.self.StatePath(memoryFile))
	if err := errors.Join(migrating, err, opening); err != nil {
		m.self.Log.Warn("cannot use the file in which the tap remembers its lane", "err", err)
	}
	return file
}

// raise notes that a lane is open, and that so many of its records are committed.
func (m *memory) raise(l quorum.LaneSize) {
	for {
		was := m.latest.Load()
		next := &remembered{l, time.Now(), was.previous}
		if l.Lane > was.Lane {
			next.previous = was.Size
		}
		if l.Lane < was.Lane || l.Lane == was.Lane && l.Size <= was.Size || m.latest.CompareAndSwap(was, next) {
			return
		}
	}
}

// keepRecords has the records of the latest lane kept until they are sealed.
func (m *memory) keepRecords(claim wire.LaneClaim, w *lanewriter.Writer) {
	m.unsealed.Begin(claim, m.latest.Load().previous)
	w.Keep(m.unsealed)
}

// keep calls look, which should call raise, again and again until ctx ends. It writes what is new to the file, which may be nil.
// Before each look it calls await, which may wait until there is something new.
func (m *memory) keep(ctx context.Context, file node.File, await func(context.Context), look func()) {
	var saving sync.WaitGroup
	defer saving.Wait()
	saving.Go(func() { m.unsealed.Run(ctx) })
	written, unsynced := m.latest.Load(), make(chan struct{}, 1)
	defer close(unsynced)
	if file != nil {
		go func() { // A slow sync must not hold up the writes, which outlive a crash of the process without it.
			defer file.Close()
			for range unsynced {
				_ = file.Sync() // The file is written again before the next attempt.
				sleep.For(ctx, syncEvery)
			}
		}()
	}
	for running := true; running; {
		next := time.Now().Add(rememberEvery)
		await(ctx)
		running = sleep.For(ctx, time.Until(next))
		look()
		if latest := m.latest.Load(); file != nil && latest != written {
			data := node.EncodeState(m.self.Accord().ID(), memoryFile, m.body(latest.LaneSize))
			if _, err := file.WriteAt(data, 0); err == nil {
				written = latest
			}
			sleep.Wake(unsynced)
		}
	}
}

// remind is the tap's [quorum.Reminding]. It adds how far the lane was committed, and for a replica that asks, which
// vaults have been heard.
func (t *tap) remind(c *quorum.Client, ctx context.Context, r wire.Reminder, req *pb.Reminder) (*pb.Reminded, error) {
	m, replica, latest := &t.memory, c.Replicas[0], t.memory.latest.Load()
	began, own := time.Now(), t.relay.Memory.Reminder()
	m.mu.Lock()
	last := m.answers[replica]
	m.mu.Unlock()
	req.Tap = &pb.TapsWord{Lane: latest.Lane, Size: latest.Size}
	settled := latest.LaneSize
	if last.lane == latest.Lane { // A replica that is a moment behind needs no help.
		settled.Size = last.size
	}
	req.Tap.Kept = m.unsealed.Kept(settled, last.GetWanted())
	if last.GetAwaitsVaults() {
		own, vaults := t.relay.VaultsHeard(last.nonceAt)
		r, req.Tap.Vaults = *own, vaults
	}
	reply, err := c.Remind(ctx, r, req)
	if reply.GetNonce() != last.GetNonce() {
		last.nonceAt = time.Now()
	}
	last.Reminded, last.lane, last.size = reply, latest.Lane, latest.Size
	m.mu.Lock()
	m.answers[replica] = last
	for other, a := range m.answers { // Of two replicas, one is honest.
		if other != replica && last.GetLacksRecords() && a.GetLacksRecords() && a.lane == last.lane {
			t.seals.abandon(last.lane)
		}
	}
	m.mu.Unlock()
	if err == nil && reply.Nonce == req.Nonce && !reply.AwaitsVaults && !reply.LacksRecords && reply.Wanted == nil && !reply.Hurry {
		t.relay.AwaitNews(ctx, replica, own, began.Add(-wire.StandbyWithin)) // A milestone comes a little after the news.
	}
	return reply, err
}

// remindMajority returns nil once a majority of the replicas knows how far the last lane was committed. The tap must
// open no lane before that, or it would use the numbers of lanes that they have lost, and that it could give back.
func (m *memory) remindMajority(ctx context.Context, client *quorum.Client) error {
	if m.latest.Load().Lane == 0 {
		return nil
	}
	_, err := quorum.FromMajority(ctx, client, func(ctx context.Context, replica *quorum.Client) (any, error) {
		for latest, wanted := m.latest.Load().LaneSize, (*pb.WantedRecords)(nil); ; {
			reply, err := replica.RemindOfLane(ctx, latest, m.unsealed.Kept(latest, wanted)...)
			if err != nil || reply.Wanted == nil {
				return nil, err
			}
			wanted = reply.Wanted
			sleep.For(ctx, quorum.RetryDelay)
		}
	})
	return err
}
