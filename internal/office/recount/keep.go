package recount

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// A Keeper saves what readings have verified, so that it outlasts the replicas. Without it, an operator could undo a
// violation or a bad draw by destroying a site, and waiting for the reader's next start.
//
// Its file only grows, and its records can be read in any order, so several processes may share it. It needs no
// secret, since it must outlast the site's keys too. So it is trusted as far as its folder is.
//
// A Keeper is not safe for concurrent use.
type Keeper struct {
	file   recordFile
	kept   map[any]bool                 // the timesheets, reports and incidents that are in the file, by their pointers
	epochs map[uint64]*evidence.Summary // the latest count of each that is in the file

	// done has the lists that news last dealt with in full. To look years of them up again would take a tenth of a core.
	done Reading
}

// A record has one of these.
type record struct {
	epoch  *evidence.Summary
	timing *evidence.Timing // with only a certified timesheet
	fact   wire.Fact        // a probe report, an incident, or a statement in a case
}

func (r *record) code(c *canon.Coder) {
	canon.Optional(c, &r.epoch, func(s *evidence.Summary, c *canon.Coder) {
		c.Nested(func() []byte { return canon.Encode(codeEntry(s)) },
			func(data []byte) error { return canon.Decode(data, codeEntry(s)) })
	})
	canon.Optional(c, &r.timing, func(t *evidence.Timing, c *canon.Coder) {
		c.Nested(t.Marshal, func(data []byte) (err error) {
			*t, err = evidence.ParseTiming(data)
			return err
		})
	})
	if r.epoch == nil && r.timing == nil {
		c.Nested(func() []byte { return wire.Marshal(r.fact) }, func(data []byte) (err error) {
			r.fact, err = evidence.ParseFact(data)
			return err
		})
	}
}

// NewKeeper returns the keeper of a file, and a reading of the inspection's whole life with all that the file holds.
// That reading is stale, so no claim holds until [Reader.Next] has brought it up to date.
func NewKeeper(a *wire.Accord, path string) (*Keeper, *Reading) {
	k := &Keeper{kept: map[any]bool{}, epochs: map[uint64]*evidence.Summary{}}
	k.file = recordFile{path, nil, a.Domain("kept-reading")}
	epochs, l := map[uint64]*evidence.Summary{}, new(listing)
	for _, encoded := range k.file.read() {
		var r record
		if canon.Decode(encoded, r.code) != nil {
			continue
		}
		switch report, _ := r.fact.(*evidence.ProbeReport); {
		case report != nil:
			l.observations.Reports = append(l.observations.Reports, report)
		case r.fact != nil:
			l.incidents = append(l.incidents, r.fact)
		case r.timing != nil:
			r.timing.Timesheet.Certified = true
			l.observations.Timesheets = append(l.observations.Timesheets, r.timing.Timesheet)
		case epochs[r.epoch.Epoch] == nil || extentOf(r.epoch).covers(extentOf(epochs[r.epoch.Epoch])):
			epochs[r.epoch.Epoch] = r.epoch
		}
	}
	r := new(Reading)
	for _, n := range slices.Sorted(maps.Keys(epochs)) {
		for r.Last()+1 < n { // A damaged record must not take the later epochs with it.
			r.Epochs = append(r.Epochs, &evidence.Summary{Epoch: r.Last() + 1, Unverified: true})
		}
		if n > 1 && r.Epochs[n-2].Unverified {
			r.Epochs[n-2].Root = epochs[n].Previous
		}
		r.Epochs = append(r.Epochs, epochs[n])
	}
	r.Observed.At = time.Now()
	r.Observed.merge([]*listing{l})
	if r.completeEpochs() != nil {
		return k, new(Reading)
	}
	if t := r.Observed.Timeline; len(t) > 0 { // All the time since belongs to the next epoch, and is unseen.
		end := t[len(t)-1].End
		r.Observed.At = end
		r.Observed.Timeline = append(t, &evidence.Timesheet{Epoch: uint64(len(t)) + 1, Start: end, End: end})
	}
	r.deriveFindings(new(Reading), []*listing{l}, 0)
	r.listConcealment(time.Time{})
	k.news(r)
	return k, r
}

// Keep durably adds to the file whatever it lacks of a reading.
func (k *Keeper) Keep(r *Reading) error {
	err := k.file.add(k.news(r), true)
	if err != nil { // Nobody knows how much was written.
		clear(k.kept)
		clear(k.epochs)
		k.done = Reading{}
	}
	return err
}

// news returns the records of a reading that it has not returned before.
func (k *Keeper) news(r *Reading) (records [][]byte) {
	for _, e := range beyond(k.done.Epochs, r.Epochs) {
		was := k.epochs[e.Epoch]
		if e.Unverified || was == e {
			continue
		}
		if was == nil || !bytes.Equal(canon.Encode(codeEntry(was)), canon.Encode(codeEntry(e))) {
			records = append(records, canon.Encode((&record{epoch: e}).code))
		}
		k.epochs[e.Epoch] = e
	}
	add := func(pointer any, r record) {
		if !k.kept[pointer] {
			k.kept[pointer], records = true, append(records, canon.Encode(r.code))
		}
	}
	for _, t := range beyond(k.done.Observed.Timeline, r.Observed.Timeline) {
		if t.Certified {
			add(t, record{timing: &evidence.Timing{Timesheet: t}})
		}
	}
	reports, left := beyond(k.done.Observed.Reports, r.Observed.Reports), 0
	for i, report := range reports {
		if report.Epoch <= r.Last() { // Those of the open epoch are rewritten all the time.
			add(report, record{fact: report})
		} else {
			left = max(left, len(reports)-i)
		}
	}
	k.done = *r
	k.done.Observed.Reports = r.Observed.Reports[:len(r.Observed.Reports)-left]
	for fact := range r.incidents.All() {
		add(fact, record{fact: fact})
	}
	for _, c := range r.Cases.All() {
		for _, fact := range c.Facts() {
			add(fact, record{fact: fact})
		}
	}
	return records
}

// beyond returns a list, less the beginning that it shares with an earlier one.
func beyond[T comparable](earlier, list []T) []T {
	n := 0
	for n < min(len(earlier), len(list)) && earlier[n] == list[n] {
		n++
	}
	return list[n:]
}
