package rules

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// This file has the rules for the slots of [evidence.Time], by which the replicas fix each epoch's timesheet, and each
// finding's date. Either value carries a majority's signed statements, and follows from those alone. So an endorser
// needs no clock, and what one liar says to it cannot make it refuse an honest proposal.

// LastTimed returns the last epoch whose timesheet is certified.
func (s State) LastTimed() uint64 { return max(timesheets.lastNumber(s), s.LastFiled()) }

func (s State) nextTimeSlot() evidence.Slot {
	epoch := s.LastTimed() + 1
	return evidence.Slot{Matter: evidence.Time, Epoch: epoch, Number: uint64(datings.below(epoch).count(s))}
}

// sealTime returns the date and the length in an epoch's seal, if this replica has them.
func (s State) sealTime(epoch uint64) (date time.Time, length time.Duration, ok bool) {
	if a := s.Archive(epoch); a != nil {
		return a.Summary.Time, a.Summary.Length, true
	}
	if seal := s.Seal(epoch); seal != nil {
		return time.UnixMilli(int64(seal.UnixMilli)), seal.Length, true
	}
	return date, 0, false
}

// lastWatch returns a replica's saved watch of the latest epoch, or nil.
func (s State) lastWatch(replica string) *evidence.Watch {
	return watches(replica).at(watches(replica).lastNumber(s)).get(s)
}

// FinalWatches returns up to limit of a replica's final watches, of the first epochs that have no timesheet.
func (s State) FinalWatches(replica string, limit int) (final []*evidence.Watch) {
	for w := range watches(replica).values(s) {
		if len(final) == limit {
			break
		}
		if w.Final {
			final = append(final, w)
		}
	}
	return final
}

// isWatched reports whether a majority has finished its watches of an epoch. A replica that starts later adds none. It
// would call itself down for all the time of which it has no record, although it may only have lost its disk since.
func (s State) isWatched(epoch uint64) bool {
	final := 0
	for _, replica := range s.Accord.Replicas() {
		if w := watches(replica).at(epoch).get(s); w != nil && w.Final {
			final++
		}
	}
	return final >= s.Accord.Majority()
}

// NextTimesheet returns the value that would certify the next timesheet, or nil if too few replicas have finished their
// watches. awaited says that another which is running has not.
func (s State) NextTimesheet() (t *evidence.Timing, awaited bool) {
	return s.timesheetAfter(s.lastTimesheet())
}

// lastTimesheet returns the last that is certified, which is empty before the first.
func (s State) lastTimesheet() *evidence.Timesheet {
	return cmp.Or(timesheets.at(s.LastTimed()).get(s).Timesheet(), &evidence.Timesheet{Epoch: s.LastTimed()})
}

// timesheetAfter is like [State.NextTimesheet], after a timesheet that need not be certified.
func (s State) timesheetAfter(previous *evidence.Timesheet) (t *evidence.Timing, awaited bool) {
	var final []evidence.Watch
	for _, replica := range slices.Sorted(slices.Values(s.Accord.Replicas())) {
		if w := watches(replica).at(previous.Epoch + 1).get(s); w != nil && w.Final {
			final = append(final, *w)
		} else if w != nil && s.Now()-w.To < 2*evidence.LongestStall {
			awaited = true
		}
	}
	return s.timesheetOf(previous, s.withFewerBlind(final)), awaited
}

// withFewerBlind keeps just one of the watches whose replicas have lost their record of the epoch, if those
// would outvote the rest.
func (s State) withFewerBlind(final []evidence.Watch) []evidence.Watch {
	blind := func(w evidence.Watch) bool { return w.Doubt == evidence.LongestEpoch && w.Down.Total() >= w.Length }
	if seeing := len(slices.DeleteFunc(slices.Clone(final), blind)); seeing+1 != s.Accord.Majority() {
		return final
	}
	for len(final) > s.Accord.Majority() {
		i := slices.IndexFunc(final, blind)
		final = slices.Delete(final, i, i+1)
	}
	return final
}

// timesheetOf returns the value that some final watches give the timesheet after previous, or nil.
func (s State) timesheetOf(previous *evidence.Timesheet, final []evidence.Watch) *evidence.Timing {
	date, _, sealed := s.sealTime(previous.Epoch + 1)
	if !sealed || len(final) < s.Accord.Majority() {
		return nil
	}
	return &evidence.Timing{Timesheet: evidence.NewTimesheet(s.certifiedAccord(), previous, date, final), Watches: final}
}

// checkTiming checks a value for the next slot.
func (s State) checkTiming(value []byte) error {
	if s.BacklogEnd() > 0 {
		return ErrDecided
	}
	if b := parseBacklog(value); b != nil {
		return s.checkBacklog(b)
	}
	t, err := evidence.ParseTiming(value)
	if err != nil {
		return err
	}
	if t.Timesheet == nil {
		return s.checkDating(t.Dated)
	}
	return s.checkTimesheet(s.lastTimesheet(), t.Watches, value)
}

// checkTimesheet checks that a value is what its watches give the timesheet after previous.
func (s State) checkTimesheet(previous *evidence.Timesheet, watches []evidence.Watch, value []byte) error {
	for i, w := range watches {
		if w.Epoch != previous.Epoch+1 || !w.Final || i > 0 && watches[i-1].Signer >= w.Signer {
			return errors.New("a timesheet needs different replicas' final watches of its epoch, in order")
		}
		if err := w.Verify(s.Accord); err != nil {
			return err
		}
	}
	if own := s.timesheetOf(previous, watches); own == nil || !bytes.Equal(own.Marshal(), value) {
		return errors.New("the timesheet does not follow from a seal and a majority's watches")
	}
	return nil
}

// checkDating allows each finding one date.
func (s State) checkDating(incidents []evidence.Incident) error {
	if len(incidents) == 0 {
		return errors.New("the proposal dates nothing")
	}
	for i, in := range incidents {
		if i > 0 && incidents[i-1].Key() >= in.Key() || !s.needsDate(in.Topic) || in.Signers() < s.Accord.Majority() {
			return fmt.Errorf("%s is repeated, is no new finding, or lacks a majority's measurements", in.Topic)
		}
		if err := in.Verify(s.Accord); err != nil {
			return err
		}
	}
	return nil
}

// needsDate reports whether the saved facts make a finding of a topic, and no certificate has dated that.
func (s State) needsDate(topic evidence.Topic) bool {
	return !datedTopics.named(topic.String()).exists(s) && s.isFound(topic) &&
		(!topic.Cause.NeedsExhibit() || s.exhibit(topic) != nil)
}

// noteDated returns the notes that a certificate of findings' dates adds.
func noteDated(f *evidence.Certificate) (change kv.Txn) {
	for _, in := range f.Dated() {
		change.Put = append(change.Put, datedTopics.named(in.Topic.String()).entry(""))
	}
	return change
}
