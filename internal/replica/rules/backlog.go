package rules

import (
	"errors"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// A slot takes six round trips with syncs, and each timesheet needs the one before. That is too slow when many epochs
// lack theirs, as all do after an upgrade from data format 3. So one slot of [evidence.Time] may choose a backlog: the
// timesheets of many epochs. Its certificate fixes the value of that slot and of the following ones.
//
//  1. A replica that has the certificate endorses nothing for those slots.
//  2. Once it has saved the certificate on a majority, it cosigns all the timesheets, with no ballots. Any rival would
//     need the endorsement of an honest replica in that majority.
//  3. Each timesheet thus gets an ordinary certificate, and then the backlog's is deleted. No reader sees that.

// These bound a backlog.
const (
	mostBacklog  = 256
	backlogBytes = wire.MaxSeal
)

// A backlog has the encoded [evidence.Timing] of two or more successive epochs.
type backlog [][]byte

// backlogForm begins an encoded backlog, and no timing.
const backlogForm = 2

func (b *backlog) code(c *canon.Coder) {
	canon.ListUpTo(c, mostBacklog, (*[][]byte)(b), func(value *[]byte, c *canon.Coder) { c.Bytes(value) })
}

// parseBacklog returns nil unless a value is a backlog.
func parseBacklog(value []byte) (b backlog) {
	if len(value) == 0 || value[0] != backlogForm || canon.Decode(value[1:], b.code) != nil || len(b) < 2 {
		return nil
	}
	return b
}

// backlogEnd returns the last epoch of the backlog that f holds, or 0.
func backlogEnd(f *evidence.Certificate) uint64 {
	if f.Slot.Matter != evidence.Time {
		return 0
	}
	if b := parseBacklog(f.Value); b != nil {
		return f.Slot.Epoch + uint64(len(b)) - 1
	}
	return 0
}

// WithBacklog returns the value to propose for the next timing: that alone, or a backlog that begins with it.
func (s State) WithBacklog(next *evidence.Timing) []byte {
	b := backlog{next.Marshal()}
	for size := len(b[0]); next.Timesheet != nil && len(b) < mostBacklog; {
		following, awaited := s.timesheetAfter(next.Timesheet)
		if following == nil || awaited {
			break
		}
		value := following.Marshal()
		size += len(value)
		if size > backlogBytes {
			break
		}
		b, next = append(b, value), following
	}
	if len(b) == 1 {
		return b[0]
	}
	return append([]byte{backlogForm}, canon.Encode(b.code)...)
}

func (s State) checkBacklog(b backlog) error {
	previous, size := s.lastTimesheet(), 0
	for _, value := range b {
		size += len(value)
		t, err := evidence.ParseTiming(value)
		if err != nil || size > backlogBytes {
			return errors.New("the backlog is malformed, or too large")
		}
		if err := s.checkTimesheet(previous, t.Watches, value); err != nil {
			return err
		}
		previous = t.Timesheet
	}
	return nil
}

// BacklogEnd returns the last epoch of the certified backlog, or 0 if none awaits its timesheets' certificates.
func (s State) BacklogEnd() uint64 {
	if last := backlogs.lastNumber(s); last > s.LastTimed() {
		return last
	}
	return 0
}

// Backlog returns the unsigned certificates of the timesheets in the certified backlog that ends with an epoch, if this
// replica has that.
func (s State) Backlog(end uint64) (sheets []*evidence.Certificate) {
	f := backlogs.at(end).get(s)
	if f == nil {
		return nil
	}
	slot := f.Slot
	for _, value := range parseBacklog(f.Value) {
		sheets = append(sheets, &evidence.Certificate{Slot: slot, Value: value, Cosigned: true})
		slot = evidence.Slot{Matter: evidence.Time, Epoch: slot.Epoch + 1}
	}
	return sheets
}
