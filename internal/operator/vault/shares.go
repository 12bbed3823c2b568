package vault

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/link"
)

// task is the state of one challenge in this vault.
type task struct {
	Challenge
	unsettled context.Context // ends when the ledger has a reveal for it, or the work on its epoch stops
	settle    context.CancelFunc

	// exchange is the number of the exchange that the sample falls in, or 0 until a sample by byte
	// has been located. firstFrame is the frame of that exchange's first piece, or 0 if it is not known.
	exchange, firstFrame atomic.Uint64
}

func newTask(ctx context.Context, c Challenge) *task {
	t := &task{Challenge: c}
	t.unsettled, t.settle = context.WithCancel(ctx)
	if c.By == audit.ByRequest {
		t.exchange.Store(c.Record.Number)
		t.firstFrame.Store(c.Record.First)
	}
	return t
}

func (t *task) settled() bool { return t.unsettled.Err() != nil }

// A share is the unit in which the vaults divide an epoch's challenges among themselves. Every vault
// computes the same shares from the draw, and all the samples of one exchange are in the same share.
//
// The draw does not say which exchange a sample by byte falls in, but it does say which connection, and an
// exchange stays on one connection. So a share is a connection's samples. A connection with many is divided
// further by exchange number, and then each of its shares must locate all its samples by byte to find its own.
type share struct {
	epoch       uint64
	number      int     // among the epoch's shares
	tasks       []*task // all those of the connection, from its last frame to its first
	part, parts uint64  // which of the connection's shares this is, and how many there are
}

// smallestShare is the fewest samples for which dividing a connection is worth another vault's reading its frames.
const smallestShare = 32

// divide returns an epoch's shares, the largest first, so that dealing them out in turn is fair.
func divide(tasks []*task, vaults int) []*share {
	byConn := map[link.ConnID][]*task{}
	for _, t := range tasks {
		conn := link.ConnID{Lane: t.Lane, Conn: t.Record.Conn}
		byConn[conn] = append(byConn[conn], t)
	}
	var shares []*share
	for _, ofConn := range byConn {
		// This is the order that retention.Opener is quickest in, and it puts each exchange's longest opening first.
		slices.SortFunc(ofConn, func(a, b *task) int {
			return cmp.Or(cmp.Compare(b.Record.Frame, a.Record.Frame), cmp.Compare(a.By, b.By), cmp.Compare(a.Index, b.Index))
		})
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

// needs reports whether a task is unsettled, and either is this share's or has yet to be located.
func (s *share) needs(t *task) bool {
	// A connection may get every second exchange of its lane, so the numbers are scrambled first.
	exchange := t.exchange.Load()
	return !t.settled() && (exchange == 0 || exchange*0x9e3779b97f4a7c15>>32%s.parts == s.part)
}

func (s *share) settled() bool { return !slices.ContainsFunc(s.tasks, s.needs) }

// group sorts the share's part of some tasks by exchange, and returns those that it could not locate.
// The tasks must be in the share's order, and each group keeps it.
//
// A group is emitted as soon as no later task can be in it, which is known once the tasks have passed its exchange's
// first frame. Whenever impatient says so, the oldest group is emitted as it stands. That costs a second copy
// of its request if it had more samples, but the vaults must not be silent for a whole deadline.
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
