package tap

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
)

// Replicas that were all restored from old copies of their disks cannot tell so themselves. A tap can, since its lane grows several
// times a second. So it remembers how far its last lane was committed, and reminds the replicas whenever they may have restarted.
//
// It also keeps that in a file, in case it restarts with them. No request waits for the file, and a tap works without it.

const (
	memoryFile = "lane"

	rememberEvery = 50 * time.Millisecond // the file is written this often, and synced at most every syncEvery
	syncEvery     = time.Second
	remindEvery   = 250 * time.Millisecond
	stalledAfter  = 400 * time.Millisecond // longer than the pause between an idle tap's heartbeats
)

// A memory is safe for concurrent use.
type memory struct {
	self   *node.Self
	latest atomic.Pointer[remembered] // never goes back
}

type remembered struct {
	quorum.LaneSize
	at time.Time // when it last rose
}

// encode returns the file's content, whose checksum ties it to the tap and the accord.
func (m *memory) encode(l quorum.LaneSize) []byte {
	data := canon.Encode(l.Code)
	sum := sha256.Sum256(append(append(m.self.Accord().Domain("tap-memory"), data...), m.self.Name...))
	return append(data, sum[:]...)
}

// open reads the file, and returns it for keep, or nil.
func (m *memory) open() node.File {
	var l quorum.LaneSize
	m.latest.Store(new(remembered))
	data := m.encode(l)
	file, err := m.self.Machine.OpenFile(filepath.Join(m.self.Dir, memoryFile))
	if err != nil {
		m.self.Log.Warn("cannot open the file in which the tap remembers its lane", "err", err)
		return nil
	}
	if _, err := file.ReadAt(data, 0); err != nil && !errors.Is(err, io.EOF) {
		m.self.Log.Warn("cannot read the file in which the tap remembers its lane", "err", err)
	}
	if canon.Decode(data[:len(data)-sha256.Size], l.Code) == nil && bytes.Equal(data, m.encode(l)) {
		m.latest.Store(&remembered{LaneSize: l})
	}
	return file
}

// raise notes that a lane is open, and that so many of its records are committed.
func (m *memory) raise(l quorum.LaneSize) {
	for {
		was := m.latest.Load()
		if l.Lane < was.Lane || l.Lane == was.Lane && l.Size <= was.Size || m.latest.CompareAndSwap(was, &remembered{l, time.Now()}) {
			return
		}
	}
}

// keep calls look, which should call raise, again and again until ctx ends. It writes what is new to the file, which may be nil.
func (m *memory) keep(ctx context.Context, file node.File, look func()) {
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
		running = sleep.For(ctx, rememberEvery)
		look()
		if latest := m.latest.Load(); file != nil && latest != written {
			if _, err := file.WriteAt(m.encode(latest.LaneSize), 0); err == nil {
				written = latest
			}
			select {
			case unsynced <- struct{}{}:
			default:
			}
		}
	}
}

// remindWhileStalled keeps reminding one replica while no records are being committed, until ctx ends. It also does so until the
// replica has taken a reminder, by which that knows to wait for this tap.
func (m *memory) remindWhileStalled(ctx context.Context, replica *quorum.Client) {
	for taken := false; sleep.For(ctx, remindEvery); {
		if latest := m.latest.Load(); !taken || time.Since(latest.at) > stalledAfter {
			_, err := replica.RemindOfLane(ctx, latest.LaneSize)
			taken = err == nil
			if taken {
				sleep.For(ctx, 2*remindEvery) // The replicas may be stalled because they are overloaded.
			}
		}
	}
}

// remindMajority returns nil once a majority of the replicas has found nothing missing. The tap must open no lane before that, or
// it might take the number of one that they have lost.
func (m *memory) remindMajority(ctx context.Context, client *quorum.Client) error {
	if m.latest.Load().Lane == 0 {
		return nil
	}
	_, err := quorum.FromMajority(ctx, client, func(ctx context.Context, replica *quorum.Client) (any, error) {
		return replica.RemindOfLane(ctx, m.latest.Load().LaneSize)
	})
	return err
}
