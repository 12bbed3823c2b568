package recount

import (
	"bytes"
	"io/fs"
	"maps"
	"os"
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
	size fs.FileInfo // of the file, when it last had all of that; nil if there was none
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

// NewKeeper returns the keeper of a file. Call [Keeper.Recall] first.
func NewKeeper(a *wire.Accord, path string) *Keeper {
	k := &Keeper{file: recordFile{path, nil, a.Domain("kept-reading")}}
	k.forget()
	return k
}

// forget takes the file to be empty, so that everything is written again.
func (k *Keeper) forget() {
	*k = Keeper{file: k.file, kept: map[any]bool{}, epochs: map[uint64]*evidence.Summary{}}
}

// Recall returns a reading of the inspection's whole life with all that the file holds. That reading is stale, so no
// claim holds until [Reader.Next] has brought it up to date. After an error, nobody knows what the file holds, so the
// caller must pass nothing until another call has succeeded.
func (k *Keeper) Recall() (*Reading, error) {
	k.forget()
	k.size, _ = os.Stat(k.file.path) // Reading it fails too.
	records, err := k.file.read()
	if err != nil {
		return nil, err
	}
	epochs, l := map[uint64]*evidence.Summary{}, new(listing)
	for _, encoded := range records {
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
		case epochs[r.epoch.Epoch] == nil || slices.Compare(extentOf(r.epoch), extentOf(epochs[r.epoch.Epoch])) >= 0:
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
	r.Observed.merge([]*listing{l})
	r.dateBySeals()
	r.completeEpochs()
	r.deriveFindings(new(Reading), []*listing{l}, 0)
	r.listConcealment(time.Time{})
	r.Trouble = r.checkChain(0) // Two processes have kept different histories. Each epoch has the worse of its counts.
	k.news(r)
	return r, nil
}

// Keep durably adds to the file whatever it lacks of a reading. That is everything, if the file has been removed,
// replaced or cut short.
func (k *Keeper) Keep(r *Reading) error {
	before, _ := os.Stat(k.file.path)
	if !hasOnlyGrown(k.size, before) {
		k.forget()
	}
	err := k.file.add(k.news(r))
	k.size, _ = os.Stat(k.file.path)
	if err != nil || k.size == nil || !hasOnlyGrown(before, k.size) { // Nobody knows how much it holds.
		k.forget()
	}
	return err
}

// KeepViolations is like [Keeper.Keep], but only for what proves a violation. The reading may be of any range. When
// the file is recalled, the other epochs are holes.
func (k *Keeper) KeepViolations(r *Reading) error {
	proof := &Reading{Epochs: r.Failed()}
	if slices.ContainsFunc(r.Findings, func(f *evidence.Finding) bool { return f.Kind() == "concealment" }) {
		proof.incidents = r.incidents
	}
	return k.Keep(proof)
}

func hasOnlyGrown(was, is fs.FileInfo) bool {
	return was == nil || is != nil && os.SameFile(was, is) && is.Size() >= was.Size()
}

// news returns the records of a reading that it has not returned before.
func (k *Keeper) news(r *Reading) (records [][]byte) {
	for _, e := range beyond(k.done.Epochs, r.Epochs) {
		was := k.epochs[e.Epoch]
		if !hasSeal(e) || was == e {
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
