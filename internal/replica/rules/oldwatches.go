package rules

import (
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// Up to data format 3 there were no timesheets, and a replica signed a watch for each stretch in which nothing changed.
// This file turns a replica's own old watches into one for each epoch. The replicas then certify the old epochs as they
// do new ones.

// oldWatches are the keys watch/REPLICA/FROM. [State.Prune] deletes them once the first timesheet is certified.
var oldWatches = prefix[oldWatch]{"watch/", record((*oldWatch).code)}

type oldWatch struct {
	epoch            uint64 // the first whose seal was not published
	from, to, length time.Duration
	start, end       int64    // by the wall clock, in milliseconds
	silent, heard    []string // the taps that were not recording, and those of them that were calling
}

func (w *oldWatch) code(c *canon.Coder) {
	var kind string
	var signed wire.Signed
	c.Name(&kind)
	c.U64(&w.epoch)
	for _, d := range []*time.Duration{&w.from, &w.to, &w.length} {
		wire.CodeDuration(c, d)
	}
	canon.I64(c, &w.start)
	canon.I64(c, &w.end)
	for _, taps := range []*[]string{&w.silent, &w.heard} {
		canon.List(c, taps, func(tap *string, c *canon.Coder) { c.Name(tap) })
	}
	c.Name(&signed.Signer)
	c.Fixed(signed.Signature[:])
}

// MigrateWatches returns the change that gives the named replica, which is this one, those new watches that it lacks
// for its old ones. It must be applied at each start, before the first look.
func (s State) MigrateWatches(self string) (change kv.Txn) {
	if !oldWatches.under(self).any(s) {
		return change
	}
	save := func(w *evidence.Watch) {
		if w.Epoch > s.LastTimed() && !watches(self).at(w.Epoch).exists(s) {
			s.Sign(w)
			change.Put = append(change.Put, keyOf(w).entry(w))
		}
	}
	open, taps := &evidence.Watch{Epoch: 1}, slices.Compact(slices.Sorted(slices.Values(s.Accord.Directory().NamesSince(wire.Tap, 0))))
	for old := range oldWatches.under(self).values(s) {
		pause := max(old.from-open.To, 0)
		if pause > 0 && !open.Date.IsZero() {
			pause = max(pause, time.UnixMilli(old.start).Sub(open.Date))
		}
		began := min(evidence.SaturatingAdd(open.Length, pause), evidence.LongestEpoch/2)
		open.Down = widened(open.Down.With(open.Length, began))
		open.Length, open.Date, open.To = max(open.Length, began), time.UnixMilli(old.start), old.from
		for open.Epoch < old.epoch {
			date, length, _ := s.sealTime(open.Epoch)
			save(splitWatch(open, open.Length-max(min(open.Date.Sub(date), open.Length-length), 0)))
		}
		from, to := open.Length, open.Length+old.length
		var links []evidence.LinkGaps
		for _, tap := range taps {
			l := open.Link(tap)
			if slices.Contains(old.silent, tap) {
				addSilence(&l, from, to, !slices.Contains(old.heard, tap))
			}
			if len(l.Silent) > 0 {
				links = append(links, l)
			}
		}
		open.Links, open.Length, open.Date, open.To = links, to, time.UnixMilli(old.end), old.to
	}
	save(open)
	return change
}
