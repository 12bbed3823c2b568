package vault

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// A task is this vault's state for one challenge.
type task struct {
	Challenge
	unsettled context.Context // ends when the ledger has a reveal for the challenge, or the work on its epoch stops
	settle    context.CancelFunc

	// exchange is the number of the exchange that the sample falls in. For a sample by byte it is 0 until the sample
	// has been located, by reading its frame from the vaults. firstFrame is the frame of that exchange's first piece,
	// or 0 if it is not known.
	exchange, firstFrame atomic.Uint64

	givenUp   atomic.Bool // see draws.go
	mu        sync.Mutex
	goneSince time.Time // every attempt since then has shown that the sample is gone; guarded by mu
}

func newTask(ctx context.Context, c Challenge) *task {
	t := &task{Challenge: c}
	t.unsettled, t.settle = context.WithCancel(ctx)
	if c.By != wire.ByByte {
		t.exchange.Store(c.Record.Number)
		t.firstFrame.Store(c.Record.First)
	}
	return t
}

func (t *task) settled() bool { return t.unsettled.Err() != nil }

// A share is the unit in which the vaults divide an epoch's challenges among themselves. Every vault computes the
// same shares from the draw. All the samples of one exchange are in the same share, so that one blob can open them.
//
// The draw does not say which exchange a sample by byte falls in. It does say which connection, and an exchange stays
// on one connection, so a share is normally all the samples of a connection. A connection with many samples is
// divided into several shares by exchange number. A vault that takes one of those must locate every sample by byte of
// the connection, to find out which are in its share.
type share struct {
	epoch       uint64
	number      int     // its position among the epoch's shares
	tasks       []*task // all of the connection's tasks, from its last frame to its first
	part, parts uint64  // which of the connection's shares this is, and how many there are
	rank        int     // this vault's position in the share's order of vaults; set by revealSchedule.take
}

// A connection is divided only so far that its shares average at least smallestShare samples. Each further share
// makes one more vault read the connection's frames, which is not worth it for fewer.
const smallestShare = 32

// divide returns an epoch's shares. The largest come first, so that dealing them out round-robin is fair.
func divide(tasks []*task, vaults int) []*share {
	byConn := map[link.ConnID][]*task{}
	for _, t := range tasks {
		conn := link.ConnID{Lane: t.Lane, Conn: t.Record.Conn}
		byConn[conn] = append(byConn[conn], t)
	}
	var shares []*share
	for _, ofConn := range byConn {
		// Descending order of frame makes the best use of an opener's cache, and puts each exchange's longest
		// opening first.
		slices.SortFunc(ofConn, func(a, b *task) int {
			return cmp.Or(cmp.Compare(b.Record.Frame, a.Record.Frame), cmp.Compare(a.By, b.By), cmp.Compare(a.Index, b.Index))
		})
		// The connection deserves the same fraction of the vaults as it has of the samples, rounded up.
		fairParts := (len(ofConn)*vaults + len(tasks) - 1) / len(tasks)
		parts := uint64(max(1, min(fairParts, len(ofConn)/smallestShare)))
		for part := range parts {
			shares = append(shares, &share{epoch: ofConn[0].Epoch, tasks: ofConn, part: part, parts: parts})
		}
	}
	slices.SortFunc(shares, func(a, b *share) int {
		return cmp.Or(cmp.Compare(b.size(), a.size()), cmp.Compare(a.tasks[0].Index, b.tasks[0].Index), cmp.Compare(a.part, b.part))
	})
	for i, s := range shares {
		s.number = i
	}
	return shares
}

// size is about how many samples the share has.
func (s *share) size() int { return len(s.tasks) / int(s.parts) }

// needs reports whether the share still has work to do on a task: the task is unsettled, and it either belongs to
// this share or has not been located yet.
func (s *share) needs(t *task) bool {
	exchange := t.exchange.Load()
	// The number is hashed first because a connection may get, say, only the even exchanges of its lane. Without the
	// hash, one of two shares would then be empty.
	return !t.settled() && (exchange == 0 || hashExchange(exchange)%s.parts == s.part)
}

// hashExchange returns a 32-bit hash of an exchange's number.
func hashExchange(number uint64) uint64 { return (number * 0x9e3779b97f4a7c15) >> 32 }

// stagger changes the order in which a vault opens the groups of a share that it has taken over. A group is the tasks
// of one exchange, and start begins to open one.
//
// The vaults that had the share before may be slow and not dead, and a share can be a whole epoch. If every vault
// opened the groups in the same order, they would all build the same blobs at the same time, and finish no sooner
// than one would. So emit starts only a quarter of the groups, chosen by this vault's rank, and holds back the rest
// until flush is called. While idle returns true, nothing is held back, so that the vault does not fall silent.
func (s *share) stagger(start func([]*task), idle func() bool) (emit func([]*task), flush func()) {
	var held [][]*task
	emit = func(tasks []*task) {
		quarter := int(hashExchange(tasks[0].exchange.Load()) >> 30)
		if s.rank == 0 || quarter == s.rank%4 || idle() {
			start(tasks)
		} else {
			held = append(held, tasks)
		}
	}
	flush = func() {
		for _, tasks := range held {
			start(tasks)
		}
	}
	return emit, flush
}

// settled reports whether the share has no work left.
func (s *share) settled() bool { return !slices.ContainsFunc(s.tasks, s.needs) }

// group passes the share's tasks to emit, in one group for each exchange, and returns the tasks that it could not
// locate. The tasks must be in the share's order, from the last frame to the first, and each group keeps that order.
//
// The tasks go backwards through the frames. Once they have passed an exchange's first frame, no further task can
// fall in that exchange, so its group is emitted then. In addition, whenever overdue returns true, the oldest group
// is emitted as it is. If that exchange has more samples, they go in another blob, which holds the request a second
// time. That is better than posting nothing until the deadline has passed.
func (s *share) group(tasks []*task, locate func(*task) error, overdue func() bool, emit func([]*task)) (unlocated []*task) {
	type group struct {
		exchange, firstFrame uint64
		tasks                []*task
	}
	var waiting []*group // oldest first
	byExchange := map[uint64]*group{}
	emitIf := func(complete func(*group) bool) {
		waiting = slices.DeleteFunc(waiting, func(g *group) bool {
			if !complete(g) {
				return false
			}
			delete(byExchange, g.exchange)
			emit(g.tasks)
			return true
		})
	}
	for _, t := range tasks {
		if !s.needs(t) {
			continue
		}
		emitIf(func(g *group) bool { return g.firstFrame > t.Record.Frame })
		if len(waiting) > 0 && overdue() {
			oldest := waiting[0]
			emitIf(func(g *group) bool { return g == oldest })
		}
		if t.exchange.Load() == 0 && locate(t) != nil {
			unlocated = append(unlocated, t)
		} else if s.needs(t) {
			exchange := t.exchange.Load()
			g := byExchange[exchange]
			if g == nil {
				g = &group{exchange: exchange}
				byExchange[exchange], waiting = g, append(waiting, g)
			}
			g.tasks, g.firstFrame = append(g.tasks, t), max(g.firstFrame, t.firstFrame.Load())
		}
	}
	emitIf(func(*group) bool { return true })
	return unlocated
}
