package rules

import (
	"errors"
	"fmt"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// A State is the ledger at one revision, as one replica reads it. It never changes, and is safe for
// concurrent use. Everything in it was committed, but later revisions may exist already.
type State struct {
	View   *kv.View
	Saved  *kv.View              // what this replica has saved for itself, or nil for nothing (see saved.go); may be ahead of View
	Accord *audit.Accord         // with at least the amendments that View holds
	Sign   func(audit.Statement) // signs as this replica
	Wall   time.Time             // goes into facts for people to read; no rule decides by it
}

// These are the kinds of refusal. The replica's service sends each to the caller as a code, and the client in package
// ledger turns the code into its own error of the same name.
var (
	ErrNotYet   = errors.New("not yet")                             // the same request may succeed later
	ErrFrozen   = errors.New("the epoch is frozen")                 // the epoch takes no more facts
	ErrConflict = errors.New("the ledger holds another fact there") // and facts never change
	ErrRejected = errors.New("rejected")                            // the request itself is wrong
)

// Genesis returns the one entry that a new ledger holds.
func Genesis() kv.Entry { return formatKey.entry(Format) }

// Format returns the version of the ledger's key space. It reports false if the replica has not loaded the ledger yet.
func (s State) Format() (string, bool) { return formatKey.lookup(s) }

// AmendmentCount returns how many amendments the ledger holds.
func (s State) AmendmentCount() uint64 { return amendments.lastNumber(s) }

// Amendments returns the encoded amendments, in order.
func (s State) Amendments() [][]byte { return amendments.encoded(s) }

// OpenPolicy returns the policy of the open epoch, which is the one after the last seal.
func (s State) OpenPolicy() audit.Policy { return s.policy(s.LastSealed() + 1) }

func (s State) policy(epoch uint64) audit.Policy { return s.Accord.At(epoch).Policy }

// LastSealed returns the last epoch that is sealed. Like the other Last methods, it returns 0 if there is
// none. Epochs pass each stage in order, so every earlier epoch has passed the stage too.
func (s State) LastSealed() uint64 { return sealTimes.lastNumber(s) }

// LastPublished returns the last epoch whose seal a majority has cosigned.
// Each replica cosigns seals in order, so that majority has cosigned the earlier ones too.
func (s State) LastPublished() uint64 {
	epoch, frozen := s.LastSealed(), s.LastFrozen()
	for epoch > frozen && cosignatures(epoch).count(s) < s.Accord.Majority() {
		epoch--
	}
	return epoch
}

// LastDrawn returns the last epoch that is drawn.
func (s State) LastDrawn() uint64 { return max(drawnEpochs.lastNumber(s), s.LastFrozen()) }

// LastSettled returns the last epoch up to which every challenge has a reveal. known is an epoch that the caller
// already knows to be settled, or 0. It only saves work: the search starts after that epoch.
func (s State) LastSettled(known uint64) uint64 {
	epoch, drawn := max(known, s.LastFrozen()), s.LastDrawn()
	for epoch < drawn && s.Unrevealed(epoch+1) == 0 {
		epoch++
	}
	return epoch
}

// LastFrozen returns the last epoch that takes no more facts.
func (s State) LastFrozen() uint64 { return max(frozenEpochs.lastNumber(s), s.LastArchived()) }

// LastArchived returns the last epoch whose facts have moved to an evidence bundle.
func (s State) LastArchived() uint64 { return summaries.lastNumber(s) }

// LastForgotten returns the last epoch whose records have expired and whose seal has left the ledger.
func (s State) LastForgotten() uint64 {
	for oldest := range s.View.Range(sealTimes.name, "") {
		return sealTimes.numberIn(oldest.Key) - 1
	}
	return 0
}

// CheckUnderReview returns an error unless the epoch is under review, which means drawn and not yet frozen. Only such
// an epoch takes reveals and votes.
func (s State) CheckUnderReview(epoch uint64) error {
	if epoch == 0 || epoch > s.LastDrawn() {
		return fmt.Errorf("%w: epoch %d is not drawn", ErrNotYet, epoch)
	}
	if epoch <= s.LastFrozen() {
		return ErrFrozen
	}
	return nil
}

// LatestLane returns the number of a tap's latest lane, or 0 if it has never opened one.
func (s State) LatestLane(tap string) uint64 { return laneClaims.under(tap).lastNumber(s) }

// LaneClaim returns the claim with which a lane was opened, or nil.
func (s State) LaneClaim(id audit.LaneID) *audit.LaneClaim { return laneClaims.at(id).get(s) }

// OpenLanes returns the lanes that no seal has closed.
func (s State) OpenLanes() []audit.LaneID { return openLanes.lanes(s) }

// IsOpen reports whether a lane has been claimed, and no seal has closed it.
func (s State) IsOpen(id audit.LaneID) bool { return openLanes.at(id).exists(s) }

// Closed returns where a lane ended, if a seal has closed it.
func (s State) Closed(id audit.LaneID) (ClosedLane, bool) { return closedLanes.at(id).lookup(s) }

// openedAt returns the ledger time at which a lane was claimed, if it was.
func (s State) openedAt(id audit.LaneID) (time.Duration, bool) {
	if at, open := openLanes.at(id).lookup(s); open {
		return at, true
	}
	lane, closed := s.Closed(id)
	return lane.openedAt, closed
}

// page returns the values of the wanted entries that were written after a revision, oldest first. It stops at limit
// values or at [audit.MaxPageBytes]. cursor is the revision up to which it has looked, from which the next page starts.
func (s State) page(after uint64, limit int, wanted func(kv.Entry) bool) (page [][]byte, cursor uint64) {
	size := 0
	for e := range s.View.Since(after) {
		if !wanted(e) {
			continue
		}
		page = append(page, e.Value)
		size += len(e.Value)
		if len(page) == limit || size >= audit.MaxPageBytes {
			return page, e.Revision
		}
	}
	return page, s.View.Revision()
}

func factEntry(f audit.Fact) kv.Entry { return kv.Entry{Key: f.Key(), Value: audit.Marshal(f)} }

// signed signs a fact as this replica, and returns its entry.
func (s State) signed(f audit.Fact) kv.Entry {
	s.Sign(f)
	return factEntry(f)
}

// create returns a transaction that writes the entries, and fails if any of them exists.
func create(entries ...kv.Entry) kv.Txn { return kv.Txn{Create: entries} }

// put returns a transaction that writes the entries whether or not they exist.
func put(entries ...kv.Entry) kv.Txn { return kv.Txn{Put: entries} }

// unlessFrozen makes t fail once the epoch is frozen. Archiving deletes an epoch's keys, so without
// this condition a transaction that was delayed for long enough would create them again.
func unlessFrozen(epoch uint64, t kv.Txn) kv.Txn {
	t.Absent = append(t.Absent, frozenEpochs.at(epoch).name, summaries.at(epoch).name)
	return t
}
