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

	// Unattended is this replica's [Stopwatch.Unattended]. If it is nil, a tap has always stood by.
	Unattended func(epoch uint64) time.Duration
	// Unrecorded is this replica's [Stopwatch.Unrecorded]. If it is nil, no opening has ever waited for the replicas.
	Unrecorded func(epoch uint64) time.Duration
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

// Report returns the transaction that signs and writes the suggestion of a finding (see drafts.go), or none if the ledger has
// a finding or a draft under the same key already. It overwrites whatever else a liar has put there. If this replica has
// saved a finding or a draft of its own with that key, it writes that one instead.
func (s State) Report(f *audit.Finding) []kv.Txn {
	k := keyOf(f)
	if k.exists(s) && !s.IsSquatted(k.name) {
		return nil
	}
	entry, saved := s.saved().View.Get(k.name)
	if !saved {
		if own := s.OwnDraft(k.name); own != nil {
			f = own
		} else {
			s.SignFinding(f)
		}
		entry = factEntry(f)
	}
	if k.exists(s) {
		return []kv.Txn{put(entry)}
	}
	return []kv.Txn{create(entry)}
}

// reportAny is like [State.Report], but f may be nil.
func (s State) reportAny(f *audit.Finding) []kv.Txn {
	if f == nil {
		return nil
	}
	return s.Report(f)
}

// SignFinding signs the suggestion of a finding as this replica. If f has no Time, it gets the present, and if it has no Epoch, the open one.
func (s State) SignFinding(f *audit.Finding) {
	if f.Time.IsZero() {
		f.Time = s.Wall
	}
	if f.Epoch == 0 {
		f.Epoch = s.LastSealed() + 1
	}
	s.Sign(f)
}

// HasFinding reports whether there is a finding, or in the ledger a draft, about a lane with one of the causes.
func (s State) HasFinding(id audit.LaneID, causes ...audit.Cause) bool {
	for _, cause := range causes {
		if keyOf(&audit.Finding{Cause: cause, Subject: id.Tap, Lane: id.Number}).exists(s) {
			return true
		}
	}
	return false
}

// lastFinding returns one of a tap's findings with the given cause: the one with the highest lane number.
func (s State) lastFinding(cause audit.Cause, tap string) (*audit.Finding, bool) {
	return findings.under(cause.String()).under(tap).last(s)
}

// FindingCount returns how many findings this replica has saved.
func (s State) FindingCount() uint64 { return uint64(findings.count(s.saved())) }

// FindingsPage returns up to limit encoded findings that were made after a revision, oldest first,
// and the revision from which to ask for the next page.
func (s State) FindingsPage(after uint64, limit int) (page [][]byte, cursor uint64) {
	return s.page(after, limit, findings.contains)
}

// maxPageBytes ends a page early, so that it fits in one message. A single finding can hold a whole seal.
const maxPageBytes = 4 << 20

// page returns the values of the wanted keys that were written after a revision, oldest first. It stops at limit
// values or at maxPageBytes. cursor is the revision up to which it has looked, from which the next page starts.
func (s State) page(after uint64, limit int, wanted func(key string) bool) (page [][]byte, cursor uint64) {
	size := 0
	for e := range s.View.Since(after) {
		if !wanted(e.Key) {
			continue
		}
		page = append(page, e.Value)
		size += len(e.Value)
		if len(page) == limit || size >= maxPageBytes {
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
