package rules

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// A State is what one replica has saved, at one moment. It never changes, and is safe for concurrent use. Everything in it is
// true, but other replicas may know more.
type State struct {
	View   *kv.View
	Accord *wire.Accord         // with at least the amendments that View holds
	Sign   func(wire.Statement) // signs as this replica
	Wall   time.Time            // goes into facts for people to read; no rule decides by it
	Boot   func() time.Duration // the machine's age, with its suspensions; nil, or returns 0, if that is not known

	// ReadChapter returns what a chapter's file has of one of its epochs.
	ReadChapter func(id ChapterID, epoch uint64) (Closing, error)

	// Certified, if set, is shared by all of one replica's states, and keeps what [State.LedgerAccord] has worked out.
	Certified *atomic.Pointer[wire.Accord]

	Time      time.Duration // ledger time
	TimeIsOld bool          // as it is for a moment after a start or an outage
}

// These are the kinds of refusal. The replica's service sends each to the caller as a code, and the client in package
// quorum turns the code into its own error of the same name.
var (
	ErrNotYet   = errors.New("not yet")                 // the same request may succeed later
	ErrFrozen   = errors.New("the epoch is archived")   // the epoch takes no more facts
	ErrConflict = errors.New("a rival fact came first") // and facts never change
	ErrRejected = errors.New("rejected")                // the request itself is wrong
)

// TickEvery is the step by which ledger time advances.
const TickEvery = 200 * time.Millisecond

// Now returns ledger time.
func (s State) Now() time.Duration { return s.Time }

// undated stands for a moment at which this replica's ledger time was out of date. It reads as the present until [State.Date]
// replaces it. Otherwise the jump that follows would count towards a deadline.
const undated time.Duration = -1

// stamp returns the entry that notes the present moment.
func (s State) stamp(k key[time.Duration]) kv.Entry {
	if s.TimeIsOld {
		return k.entry(undated)
	}
	return k.entry(s.Now())
}

// timeOf returns the moment that a key notes, or 0 if it is absent.
func (s State) timeOf(k key[time.Duration]) time.Duration {
	if at := k.get(s); at != undated {
		return at
	}
	return s.Now()
}

// Date gives the present time to the notes that were made while it was unknown.
func (s State) Date() (change kv.Txn) {
	for e := range s.View.Range(times.name, "") {
		if !s.TimeIsOld && times.parse(e) == undated {
			change.Put = append(change.Put, kv.Entry{Key: e.Key, Value: times.encode(s.Now())})
		}
	}
	return change
}

// AmendmentCount returns how many amendments are certified.
func (s State) AmendmentCount() uint64 {
	last, ok := s.View.Last(amendments.name)
	if !ok {
		return 0
	}
	earlier, err := strconv.ParseUint(last.Key[strings.LastIndex(last.Key, "/")+1:], 10, 64) // the number of its slot
	mustParse(last.Key, err)
	return earlier + 1
}

// Amendments returns the certified amendments, in order.
func (s State) Amendments() []wire.Amendment { return s.LedgerAccord().Amendments() }

// LedgerAccord returns the accord with exactly the certified amendments, whichever this replica has adopted.
func (s State) LedgerAccord() *wire.Accord {
	kept := cmp.Or(s.Certified, new(atomic.Pointer[wire.Accord]))
	a := kept.Load()
	if a == nil {
		a = s.Accord.UpTo(0)
	}
	if n := s.AmendmentCount(); n <= a.AmendmentCount() { // A certificate never changes.
		return a.UpTo(n)
	}
	var number uint64
	for e := range s.View.Range(amendments.name, "") {
		number++
		if number <= a.AmendmentCount() {
			continue
		}
		next, err := a.AmendEncoded(amendments.parse(e).Value)
		if err != nil { // A majority has verified it, so this does not happen.
			break
		}
		a = next
	}
	kept.Store(a)
	return a
}

// certifiedAccord returns the accord without any amendment that this replica has only heard of.
func (s State) certifiedAccord() *wire.Accord { return s.Accord.UpTo(s.AmendmentCount()) }

// AccordFor returns the accord by which to count a saved seal's samples. That is s.Accord, unless this replica has since been
// given an amendment that the seal shows was never taken.
func (s State) AccordFor(seal *wire.Seal) *wire.Accord {
	for a := s.Accord; a != nil; a = a.Previous() {
		if a.CheckVersion(seal) == nil {
			return a
		}
	}
	return s.Accord
}

// OpenPolicy returns the policy of the open epoch, which is the one after the last seal.
func (s State) OpenPolicy() wire.Policy { return s.policy(s.LastSealed() + 1) }

func (s State) policy(epoch uint64) wire.Policy { return s.Accord.InForce(epoch).Policy }

// LastSealed returns the last epoch whose seal is published. Like the other Last methods, it returns 0 if there is
// none. Epochs pass each stage in order, so every earlier epoch has passed the stage too.
func (s State) LastSealed() uint64 { return publishedSeals.lastNumber(s) }

// LastDrawn returns the last epoch that is drawn.
func (s State) LastDrawn() uint64 {
	epoch := s.LastArchived()
	for reviews.at(epoch + 1).exists(s) {
		epoch++
	}
	return epoch
}

// LastSettled returns the last epoch up to which every challenge has a reveal.
func (s State) LastSettled() uint64 {
	epoch, drawn := s.LastArchived(), s.LastDrawn()
	for epoch < drawn && s.Unrevealed(epoch+1) == 0 {
		epoch++
	}
	return epoch
}

// LastArchived returns the last epoch whose facts have moved to an evidence bundle.
func (s State) LastArchived() uint64 { return max(archives.lastNumber(s), s.LastFiled()) }

// LastForgotten returns the last epoch whose records have expired, and whose seal is now only in its bundle.
func (s State) LastForgotten() uint64 { return expiredKey.get(s) }

// CheckUnderReview returns an error unless the epoch is under review, which means drawn and not yet archived. Only such
// an epoch takes reveals and votes.
func (s State) CheckUnderReview(epoch uint64) error {
	if epoch > 0 && epoch <= s.LastArchived() {
		return ErrFrozen
	}
	if !reviews.at(epoch).exists(s) {
		return fmt.Errorf("%w: epoch %d is not drawn", ErrNotYet, epoch)
	}
	return nil
}

// page returns the values of the wanted entries that were written after a revision, oldest first. It stops at limit
// values or at [evidence.MaxPageBytes]. cursor is the revision up to which it has looked, from which the next page starts.
func (s State) page(after uint64, limit int, wanted func(kv.Entry) bool) (page [][]byte, cursor uint64) {
	p := pager{limit: limit}
	for e := range s.View.Since(after) {
		if wanted(e) && !p.add(e.Value) {
			return p.page, e.Revision
		}
	}
	return p.page, s.View.Revision()
}

// put returns the change that writes the entries.
func put(entries ...kv.Entry) kv.Txn { return kv.Txn{Put: entries} }
