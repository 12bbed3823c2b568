package replica

import (
	"context"
	"slices"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/canon"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// Ledger time moves in ticks. Any replica may write one, on three conditions: it is caught up, a
// majority can store a bundle, and nobody has ticked since the tick that it timed itself from. So
// ledger time never runs faster than real time, and stands still in any outage of ours. It also
// slows down when we do, since replicas that barely manage a tick cannot take a vault's openings.
//
// Whoever wrote the last tick is the steward, and does the work that only one replica need do.
// That is no lease: two stewards at once waste work, and break nothing.
const (
	tickEvery   = 200 * time.Millisecond
	longestTick = 2 * tickEvery // a tick counts for no more, whatever came before it
	takeOver    = 3 * tickEvery // the first in line ticks when the steward has not for this long
)

type tick struct {
	stamp
	steward string
}

func (t *tick) code(c *canon.Coder) {
	t.stamp.code(c)
	c.Name(&t.steward)
}

func (b book) tick() (t tick) {
	b.note(timeKey, &t)
	return t
}

// now returns ledger time.
func (b book) now() time.Duration { return b.tick().at }

// thisTick makes t fail once ledger time has moved on.
func (b book) thisTick(t kv.Txn) kv.Txn {
	e, _ := b.Get(timeKey)
	t.Unchanged = append(t.Unchanged, kv.Entry{Key: timeKey, Revision: e.Revision})
	return t
}

// tickWait returns how long after seeing a tick the named replica writes the next.
func (b book) tickWait(name string) time.Duration {
	if b.tick().steward == name {
		return tickEvery
	}
	return takeOver + tickEvery*time.Duration(slices.Index(b.accord.Names(audit.Replica), name))
}

// nextTick is for a replica that saw the book's tick that long ago.
func (b book) nextTick(name string, elapsed time.Duration) kv.Txn {
	next := tick{stamp{b.now() + min(elapsed, longestTick)}, name}
	return b.thisTick(kv.Txn{Put: []kv.Entry{noteEntry(timeKey, &next)}})
}

func (r *replica) isSteward(b book) bool { return b.tick().steward == r.self.Name }

// counted returns how much of the time since the last tick counts,
// when syncing on a majority and committing take as long as strain.
func counted(elapsed, strain time.Duration) time.Duration {
	return max(1, min(elapsed, longestTick)*longestTick/max(strain, longestTick))
}

// keepTime returns the duty of waiting one's turn, and writing one tick unless somebody else does.
func (r *replica) keepTime() duty {
	var committing time.Duration // how long the last tick took to commit
	return func(ctx context.Context, b book) error {
		seen := time.Now()
		turn, cancel := context.WithTimeout(ctx, b.tickWait(r.self.Name))
		defer cancel()
		if _, overtaken := r.await(turn, b, func(later book) bool { return later.now() != b.now() }); overtaken {
			return nil
		}
		asked := time.Now()
		refused, err := r.firstRefused(ctx, b)
		if err != nil {
			return err
		}
		synced := time.Now()
		elapsed := counted(synced.Sub(seen), synced.Sub(asked)+committing)
		var txns []kv.Txn
		if refused > 0 {
			txns = b.noteRefusals(refused, b.now()+elapsed) // before the tick, so that it cannot pass without them
		}
		err = r.commit(ctx, append(txns, b.nextTick(r.self.Name, elapsed))...)
		committing = time.Since(synced)
		return err
	}
}
