package rules

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file decides on the facts that other roles send to every replica: a tap's claim to a new lane, a checker's votes,
// attestations, probes and probe reports, and cases and their notes. It bounds how many a caller can have saved.

const (
	// maxProbeReports is how many reports one checker may make on one epoch. A checker begins a new report whenever it
	// restarts. As many again may follow if they have a doubt, so that a crash loop hides no bypass that comes after it.
	maxProbeReports = 16

	// Only a seal closes a lane, and a seal lists every open lane. Too many would stop all sealing
	// for good. laneLimits divides mostLanes among the taps.
	mostLanes = 784

	// Beyond its share, which is at most largestShare, a tap may open one lane in each laneInterval. That bounds the
	// gaps and the early seals that it can cause.
	largestShare = 100
	laneInterval = time.Second
)

// Admit decides on an encoded fact from the named node, and returns it verified. Whoever saves it must then call
// [State.CheckRivals]. The error is [ErrNotYet], [ErrFrozen], [ErrConflict], or the reason for rejecting the fact.
func (s State) Admit(caller string, data []byte) (wire.Fact, error) {
	if len(data) > evidence.MaxPageBytes {
		return nil, errors.New("the fact is too large")
	}
	f, err := evidence.ParseFact(data)
	if err != nil {
		return nil, err
	}
	if err := s.checkCaller(caller, f); err != nil {
		return nil, err
	}
	var signer string
	switch f := f.(type) {
	case *wire.LaneClaim:
		signer, err = f.Signer, s.admitLane(f)
	case *evidence.Vote:
		signer, err = f.Signer, s.CheckUnderReview(f.Epoch)
		if gaveUp(*f) && !evidence.MayGiveUp(s.Accord, f.Epoch, s.LastSealed()) && !s.mayBeDisowned(f) {
			err = cmp.Or(err, fmt.Errorf("%w: checkers may not give up on epoch %d", ErrNotYet, f.Epoch))
		}
	case *wire.Order:
		signer, err = f.Signer, s.admitOrder(f)
	case *wire.Attestation:
		signer = f.Signer
	case *evidence.RosterNotice:
		signer = f.Signer
	case *evidence.Probe:
		signer = f.Signer
		if f.Lane.Number > 0 && !s.IsClaimed(f.Lane) {
			err = fmt.Errorf("%w: lane %s was never opened", ErrNotYet, f.Lane)
		}
	case *evidence.ProbeReport:
		signer = f.Signer
		if f.Epoch > s.LastSealed()+1 {
			err = fmt.Errorf("%w: epoch %d has not begun", ErrNotYet, f.Epoch)
		} else if !s.HasSaved(f.Key()) && s.rivalReports(f) >= maxProbeReports*(1+min(len(f.Doubts), 1)) {
			err = fmt.Errorf("%s already has %d probe reports for epoch %d", signer, maxProbeReports, f.Epoch)
		}
	case *evidence.Note:
		signer = f.Signer
		if !s.HasSaved(f.Key()) && notes.count(s) >= evidence.MaxNotes {
			err = fmt.Errorf("this replica holds %d notes, which is the limit", evidence.MaxNotes)
		}
	case evidence.CaseFact: // The office passes on those of the operator and the checkers.
		signer = caller
		if n, _ := s.Accord.Directory().Node(caller); n.Role != wire.Office {
			err = errors.New("only the office files the statements of cases")
		} else if !s.HasSaved(f.Key()) && caseFacts.count(s) >= evidence.MaxCaseFacts {
			err = fmt.Errorf("this replica holds %d statements of cases, which is the limit", evidence.MaxCaseFacts)
		}
	case *evidence.Withdrawal: // Anybody may pass it on, so that no one party can keep it back.
		signer = caller
	case *evidence.Incident, *evidence.Exhibit: // A reader passes on what it is about to show.
		signer = caller
	case *evidence.Certificate: // Likewise.
		if !f.Decides(evidence.Time) {
			return nil, errors.New("replicas save no such fact for a caller")
		}
		if s.IsDecided(f.Slot) {
			return nil, nil
		}
		signer = caller
	default:
		// Refuse these before verifying them: they can hold any number of signatures, which would be costly to check.
		return nil, errors.New("replicas save no such fact for a caller")
	}
	if signer != caller {
		return nil, fmt.Errorf("%s may not submit what %s signed", caller, signer)
	}
	if err := cmp.Or(err, s.checkPlace(f), s.CheckRivals(f)); err != nil {
		return nil, err
	}
	if held, _ := s.View.Get(s.keyFor(f)); bytes.Equal(held.Value, data) { // as it is in the second pass
		return f, nil
	}
	if err := f.Verify(s.Accord); err != nil {
		return nil, err
	}
	if err := s.checkPassedOn(f); err != nil && s.Lacks(f) {
		return nil, err
	}
	if len(s.NeedsVouching(f)) > 0 {
		return nil, errors.New("it rests on a key that has been replaced")
	}
	return f, nil
}

// CheckRivals returns [ErrConflict] if the store has another claim to the same lane, another vote by the same checker on the
// same challenge, or an attestation that replaces f. A tap writes to a lane only once a majority has twice found no rival, so
// two processes never share one.
func (s State) CheckRivals(f wire.Fact) error {
	var rival bool
	switch f := f.(type) {
	case *wire.LaneClaim:
		rival = s.keyFor(f) != f.Key() || rivalClaims.at(f.Lane).exists(s)
	case *evidence.Vote:
		for v := range votesLike(f).values(s) {
			rival = rival || v.Reason.Contradicts(f.Reason)
		}
	case *wire.Attestation:
		held := keyOf(f).get(s)
		rival = held != nil && held.Replaces(f)
	}
	if rival {
		return ErrConflict
	}
	return nil
}

// laneLimits returns each tap's share of the open lanes, and the number of open lanes from which no tap may go beyond its share.
// Each tap has at most one live lane. So by then [wire.CrowdedLanes] have ended, and the seal comes early to close them.
func laneLimits(taps int) (share, common int) {
	const unfenced = 64 // A lane that has ended counts only once it is fenced, which may wait for its successor's first record.
	common = wire.CrowdedLanes + max(taps, 64) + unfenced
	return min(max(1, (mostLanes-common)/taps), largestShare), common
}

// admitLane limits how fast a tap claims new lanes.
func (s State) admitLane(claim *wire.LaneClaim) error {
	tap := claim.Lane.Tap
	if s.Disowned(claim) {
		return wire.ErrKeyWithdrawn
	}
	if claim.Lane.Number == 0 || s.IsClaimed(claim.Lane) {
		return nil
	}
	if claim.Lane.Number < s.LatestLane(tap) { // The tap then asks for another.
		return ErrConflict
	}
	if _, listedAgain := s.Accord.Directory().StayingNode(tap); s.isRetired(tap) && !listedAgain {
		return fmt.Errorf("an amendment has retired %s", tap)
	}
	open := s.OpenLanes()
	all, own := len(open), len(slices.DeleteFunc(open, func(id wire.LaneID) bool { return id.Tap != tap }))
	switch share, common := laneLimits(len(s.Accord.Directory().NamesSince(wire.Tap, s.LastSealed()+1))); {
	case own < share && all < mostLanes:
	case all >= min(common, mostLanes):
		return fmt.Errorf("%s has %d lanes open, and must wait for a seal to close them", tap, own)
	case s.Now()-s.timeOf(claimedAt.named(tap)) < laneInterval:
		return fmt.Errorf("%s has %d lanes open, and may open only one lane a second", tap, own)
	}
	return nil
}
