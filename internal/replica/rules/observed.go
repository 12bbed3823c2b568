package rules

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// This file carries an [Observer]'s running counts across a restart. Otherwise replicas that restarted in turn, as in an upgrade, would
// understate a gap or a delay, or miss it altogether. The time for which a replica was down counts against nobody.

// observed is what an observer has counted, and may yet measure.
type observed struct {
	published uint64 // the last epoch whose gaps had been counted against the budget; 0 if there are no gaps
	gaps      []observedGap
	waits     []observedWait
}

// An observedGap is part of an observedLane.
type observedGap struct {
	lane          wire.LaneID
	beganMilli    int64 // by the wall clock
	away, counted time.Duration
}

// An observedWait is part of an observedEpoch.
type observedWait struct {
	epoch       uint64
	stage       stage
	waited, own time.Duration
}

var observedKey = key[observed]{own + "observed", record(func(v *observed, c *canon.Coder) {
	c.U64(&v.published)
	canon.List(c, &v.gaps, func(g *observedGap, c *canon.Coder) {
		g.lane.Code(c)
		canon.I64(c, &g.beganMilli)
		canon.I64(c, &g.away)
		canon.I64(c, &g.counted)
	})
	canon.List(c, &v.waits, func(w *observedWait, c *canon.Coder) {
		c.U64(&w.epoch)
		canon.Enum(c, &w.stage, frozen)
		canon.I64(c, &w.waited)
		canon.I64(c, new(time.Duration)) // not used
		canon.I64(c, &w.own)
	})
})}

// Save returns the change by which the store remembers the counts. Those that are still growing are in whole seconds.
func (o *Observer) Save(s State) kv.Txn {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.resumed {
		return kv.Txn{}
	}
	var v observed
	for _, id := range slices.SortedFunc(maps.Keys(o.lanes), wire.LaneID.Compare) {
		if l := o.lanes[id]; (l.closed || l.carried > 0 || o.isSilent(l)) && !l.spent {
			g := observedGap{id, l.heardWall.UnixMilli(), l.away(), l.counted}
			if !l.succeeded {
				g.away = g.away.Truncate(time.Second)
			}
			v.published, v.gaps = o.published, append(v.gaps, g)
		}
	}
	// What was counted since the last contact with a majority may yet be taken back: see [contact.step].
	sure := func(d time.Duration, since contact) time.Duration {
		if !since.lost {
			d -= o.now - since.at
		}
		return max(0, d).Truncate(time.Second)
	}
	for _, epoch := range slices.Sorted(maps.Keys(o.epochs)) {
		e := o.epochs[epoch]
		if waited := sure(e.waited, o.copied); waited > 0 && e.stage != frozen {
			v.waits = append(v.waits, observedWait{epoch, e.stage, waited, min(waited, sure(e.own, o.spread))})
		}
	}
	entry := observedKey.entry(v)
	if bytes.Equal(entry.Value, observedKey.encode(observedKey.get(s))) {
		return kv.Txn{}
	}
	return put(entry)
}

// resume adds what an earlier process had counted. It waits until this one has caught up, and so knows which waits are over.
func (o *Observer) resume(s State) {
	if o.resumed || o.copied.real == 0 || s.TimeIsOld {
		return
	}
	o.resumed = true
	v := observedKey.get(s)
	for _, g := range v.gaps {
		l := o.lane(s, g.lane)
		l.closed = !s.IsOpen(g.lane) || s.HasGap(g.lane) || s.isSuperseded(g.lane)
		if !l.closed {
			l.carried = g.away
		}
		l.heardWall, l.earlier, l.counted = time.UnixMilli(g.beganMilli), l.earlier+g.away, l.counted+g.counted
		o.timeGap(s, g.lane, l)
	}
	if missed := s.Seal(v.published + 1); missed != nil && len(v.gaps) > 0 && v.published < o.published {
		o.countGaps(s, missed)
	}
	for _, w := range v.waits {
		if e := o.epochs[w.epoch]; e != nil && e.stage == w.stage {
			e.waited, e.own = e.waited+w.waited, e.own+w.own
		}
	}
	if e := o.epochs[s.LastSealed()]; e != nil { // The open epoch may be older than this process.
		e.publishedReal = min(e.publishedReal, o.realTime-(s.Now()-s.timeOf(sealedAt)))
	} else if s.LastSealed() == 0 {
		o.beganReal = min(o.beganReal, o.realTime-s.Now())
	}
}
