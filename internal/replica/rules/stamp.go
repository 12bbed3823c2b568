package rules

import (
	"errors"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/evidence"
)

// A Stamp says how far one replica's disk had come. Offices and checkers keep the latest in memory, so that the
// replica's next process can tell an old copy of that disk, even if no tap was serving.
type Stamp struct {
	watched uint64          // the ledger time of the replica's last watch, which it saves only once it has caught up
	open    []evidence.Slot // the first of the undecided slots
}

const (
	stampSlots = 16
	// stampLag is how far a disk may be ahead of the stamp of a node that was in touch with it until the end.
	stampLag = 3 * time.Second
)

func (t *Stamp) Code(c *canon.Coder) {
	c.U64(&t.watched)
	canon.ListUpTo(c, stampSlots, &t.open, (*evidence.Slot).Code)
}

// Stamp returns that of the named replica, whose state s must be.
func (s State) Stamp(replica string) *Stamp {
	open := s.OpenSlots()
	return &Stamp{s.watchedTo(replica), open[:min(len(open), stampSlots)]}
}

func (s State) watchedTo(replica string) uint64 {
	if w := s.lastWatch(replica); w != nil {
		return uint64(w.To)
	}
	return 0
}

// CompareStamp reports whether s lacks something that the named replica had when it made a stamp, and whether the stamp
// is recent. One that is not shows nothing, since its holder was cut off while the replica went on.
func (s State) CompareStamp(replica string, t *Stamp) (lacks, recent bool) {
	ahead := func(slot evidence.Slot) bool { return errors.Is(s.checkNext(slot), ErrNotYet) }
	watched := s.watchedTo(replica)
	return watched < t.watched || slices.ContainsFunc(t.open, ahead), watched <= t.watched+uint64(stampLag)
}
