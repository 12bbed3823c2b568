package rules

import (
	"cmp"
	"maps"
	"sync"
	"time"

	"github.com/tapseal/tapseal/audit"
)

// This file has what one replica sees for itself, and confirm.go compares a draft of a finding with that.
//
// A liar can write any time, gap or note to the ledger. So an observer takes from the ledger only what is signed by others,
// and measures every duration by its own clock. That clock follows ledger time, and so stands still during an outage of
// the replicas, but never runs faster than real time.

// clockCredit is how far ledger time may run ahead of real time between two looks, since ticks arrive unevenly.
const clockCredit = time.Second

// observedFor is how long an observer remembers a gap or an epoch that is over.
const observedFor = 2 * giveUpAfter

// An Observer is one replica's own record of gaps and delays. It is in memory, so after a restart it knows only what has
// happened since. The zero value is ready, and it is safe for concurrent use.
type Observer struct {
	mu sync.Mutex

	now        time.Duration // the observer's clock, by which all other times are given unless they say otherwise
	credit     time.Duration // how much further it may advance
	ledgerTime time.Duration // at the last look
	realTime   time.Duration // at the last look
	beganReal  time.Duration // the real time of the first look, or of the last one before ledger time began

	listenedAt time.Duration // when a majority last said how long the lanes had been silent
	published  uint64        // the last epoch whose seal and cosignatures have been verified
	lanes      map[audit.LaneID]*observedLane
	epochs     map[uint64]*observedEpoch
}

// An observedLane is a lane, and the gap after it.
type observedLane struct {
	heardAt    time.Duration
	heardWall  time.Time        // heardAt by the wall clock; set if whole is
	rumouredAt time.Duration    // a later time at which the tap may have been heard
	whole      bool             // the observer heard the tap on this lane, so it knows when the gap began
	silent     time.Duration    // since heardAt, as of the last look at which the tap had no later lane
	next       *audit.LaneClaim // of the next lane, once the gap is over
	endedAt    time.Duration    // when next was first seen
	head       *audit.Head      // the last, if the lane is known to have ended
	closedBy   uint64           // the epoch whose seal closed the lane, if the observer has seen that seal
	dark       uint64           // the most that [State.validDarkProbes] has returned
	darkKeys   int              // how many the ledger had when they were last verified
}

// An observedEpoch is a published epoch. Each of its waits is as of the last look at which it was still going on.
type observedEpoch struct {
	seal          *audit.Seal // verified
	publishedAt   time.Duration
	publishedReal time.Duration // the same, in real time
	stage         stage
	began         [frozen + 1]time.Duration // when it was first seen to be in each stage or beyond; only up to the present one
	waited        [frozen]time.Duration     // in each stage
	noRoomAt      time.Duration             // [State.noRoomAt], as of the last look
	excusedAt     time.Duration             // when that last changed, or the replicas last refused blobs because of it
	unattended    time.Duration             // see [Stopwatch.Unattended]
	unrecorded    time.Duration             // see [Stopwatch.Unrecorded]
	count         *VoteCount                // of the saved evidence, at the last look before the epoch was archived
	awaited       uint32                    // how many reveals the ledger lacked at the last look
	lastSeenAt    time.Duration             // the last look before it was archived
}

// A stage says what an epoch is waiting for. To an observer, an epoch never goes back to an earlier one.
type stage int

const (
	awaitingDraw stage = iota
	awaitingReveals
	awaitingVerdicts
	awaitingThirdVotes
	frozen
)

// Now returns the time by the observer's clock.
func (o *Observer) Now() time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.now
}

func (o *Observer) lane(id audit.LaneID) *observedLane {
	if o.lanes == nil {
		o.lanes = map[audit.LaneID]*observedLane{}
	}
	if o.lanes[id] == nil {
		o.lanes[id] = &observedLane{heardAt: o.now}
	}
	return o.lanes[id]
}

// Hear takes the silences of the open lanes, which are as for [State.UpdateLastHeard].
func (o *Observer) Hear(s State, ids []audit.LaneID, silences []time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.listenedAt = o.now
	for i, id := range ids {
		if !o.sawClaim(s, id) {
			continue
		}
		l, at := o.lane(id), o.now-silences[i]
		if l.next != nil || at <= l.heardAt {
			continue
		}
		// A replica that restarts reports a short silence, once. So the tap of a lane with a gap must be heard twice running.
		if s.HasGap(id) {
			before := max(l.rumouredAt, l.heardAt)
			if at < before+silentAfter/2 {
				continue
			}
			l.rumouredAt = at
			if at > before+2*silentAfter {
				continue
			}
		}
		l.heardAt, l.silent, l.whole = at, silences[i], l.whole || !s.HasGap(id)
		l.heardWall = s.Wall.Add(-silences[i])
	}
}

// NoteEnd takes the last head of a lane that this replica has fenced.
func (o *Observer) NoteEnd(head audit.Head) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.lane(head.Lane).head = &head
}

// validClaim returns the claim with which a lane was opened, if the tap did sign it.
func (s State) validClaim(id audit.LaneID) *audit.LaneClaim {
	if claim := s.LaneClaim(id); claim != nil && claim.Lane == id && claim.Verify(s.Accord) == nil {
		return claim
	}
	return nil
}

// SawClaim reports whether the ledger has, or was seen to have, a claim to a lane that its tap did sign. A liar can
// spoil a claim afterwards, which must not make a dead lane look as if it had never begun.
func (o *Observer) SawClaim(s State, id audit.LaneID) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.sawClaim(s, id)
}

func (o *Observer) sawClaim(s State, id audit.LaneID) bool {
	previous := o.lanes[audit.LaneID{Tap: id.Tap, Number: id.Number - 1}]
	return o.lanes[id] != nil || previous != nil && previous.next != nil || s.validClaim(id) != nil
}

// Follow looks at the ledger and the saved evidence. It is called about once a tick, with the real time since the process
// started. It returns hunches: unsigned findings that seem to be called for, and that a lying coordinator might leave out.
func (o *Observer) Follow(s State, realTime time.Duration, savedCounts *VoteCountCache) (hunches []*audit.Finding) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.epochs == nil {
		o.epochs, o.ledgerTime, o.realTime, o.beganReal = map[uint64]*observedEpoch{}, s.Now(), realTime, realTime
	}
	if s.Now() == 0 {
		o.beganReal = realTime
	}
	o.credit = min(o.credit, clockCredit) + realTime - o.realTime
	step := max(0, min(s.Now()-o.ledgerTime, o.credit))
	o.now, o.credit, o.ledgerTime, o.realTime = o.now+step, o.credit-step, s.Now(), realTime

	for g := range gaps.values(s) {
		if l := o.lanes[g.head.Lane]; (l == nil || l.head == nil) && o.sawClaim(s, g.head.Lane) && g.head.Verify(s.Accord) == nil {
			o.lane(g.head.Lane).head = &g.head
		}
	}
	for id, l := range o.lanes {
		hunches = append(hunches, o.followLane(s, id, l))
	}
	hunches = append(hunches, o.followSeals(s)...)
	archived := s.LastArchived()
	for epoch, e := range o.epochs {
		hunches = append(hunches, o.followEpoch(s, epoch, e, savedCounts)...)
	}
	hunches = append(hunches, s.overdueDraw())
	for epoch, e := range o.epochs {
		hunches = append(hunches, o.ownOverdueDraw(s, epoch, e))
	}

	maps.DeleteFunc(o.epochs, func(epoch uint64, e *observedEpoch) bool {
		return epoch < min(archived, o.published-1) && o.now-e.lastSeenAt > observedFor
	})
	maps.DeleteFunc(o.lanes, func(id audit.LaneID, l *observedLane) bool {
		gone := o.published > 0 && s.Accord.RetiredBy(id.Tap, o.published-1)
		return gone || l.next != nil && o.now-l.endedAt > observedFor+2*s.OpenPolicy().Epoch.Duration
	})
	return o.strongHunches(s, hunches)
}

// strongHunches returns the hunches that have not been made, and that the observer has seen without any allowance for
// the coarseness of its measurements. So where the coordinator is honest, a hunch adds no finding to its own.
func (o *Observer) strongHunches(s State, hunches []*audit.Finding) (strong []*audit.Finding) {
	for _, f := range hunches {
		if f != nil && !s.HasSaved(f.Key()) && o.version(s, f, 0) != nil {
			strong = append(strong, f)
		}
	}
	return strong
}

// followLane measures the gap after a lane, and returns a hunch about it, or nil.
func (o *Observer) followLane(s State, id audit.LaneID, l *observedLane) *audit.Finding {
	if l.next == nil {
		l.next, l.endedAt = s.validClaim(successor(id)), o.now
	}
	if l.next == nil {
		l.silent = max(0, o.listenedAt-l.heardAt)
	}
	if dark := probes(audit.ProbeDark).below(id); dark.count(s) != l.darkKeys {
		l.dark, l.darkKeys = max(l.dark, s.validDarkProbes(id)), dark.count(s)
	}
	if l.head == nil {
		return nil
	}
	f := &audit.Finding{Cause: audit.TapSilent, Subject: id.Tap, Lane: id.Number, Time: s.Wall.Add(l.heardAt - o.now), Head: l.head}
	if l.next != nil && !s.isDoubted(id) {
		f.Cause, f.Next, f.Length, f.Count = audit.TapReturned, l.next, l.silent, l.dark
	}
	return f
}

// validDarkProbes is like [State.darkProbes], but verifies each.
func (s State) validDarkProbes(id audit.LaneID) uint64 {
	var counts []uint64
	for _, checker := range s.Accord.Names(audit.Checker) {
		valid := map[audit.Hash]bool{}
		for p := range probes(audit.ProbeDark).below(id).under(checker).values(s) {
			if p.Lane == id && p.Signer == checker && p.Outcome == audit.ProbeDark && p.Verify(s.Accord) == nil {
				valid[p.Nonce] = true
			}
		}
		counts = append(counts, uint64(len(valid)))
	}
	return audit.MedianChecker(counts)
}

// followSeals verifies the seals that have been published since the last look, and returns hunches about their epochs.
func (o *Observer) followSeals(s State) (hunches []*audit.Finding) {
	last := s.LastPublished()
	for epoch := max(o.published+1, min(s.LastArchived()+1, last)); epoch <= last; epoch++ {
		seal, err := s.VerifiedSeal(epoch)
		if err != nil {
			break
		}
		o.published, o.epochs[epoch] = epoch, &observedEpoch{seal: seal, publishedAt: o.now, publishedReal: o.realTime, lastSeenAt: o.now}
		o.epochs[epoch].began[awaitingDraw] = o.now
		taps := map[string]bool{}
		for _, e := range seal.Cut {
			if l := o.lanes[e.Head.Lane]; l != nil && e.Closed {
				l.head, l.closedBy = &e.Head, epoch
			}
			taps[e.Head.Lane.Tap] = true
		}
		for tap := range taps {
			if gaps := o.gapsIn(epoch, tap, 0); gaps.whole {
				hunches = append(hunches, &audit.Finding{Cause: audit.GapsOverBudget, Subject: tap, Epoch: epoch, Length: gaps.total})
			}
		}
		hunches = append(hunches, s.sealOverdue(epoch, o.lasted(s, epoch))...)
	}
	return hunches
}

// verifiedSeal is like [State.VerifiedSeal], but does not verify a recent seal again. Every pending draft is reviewed at
// every tick, so a liar's drafts would otherwise keep the replica busy checking the same signatures.
func (o *Observer) verifiedSeal(s State, epoch uint64) (*audit.Seal, error) {
	if e := o.epochs[epoch]; e != nil && e.seal != nil {
		return e.seal, nil
	}
	return s.VerifiedSeal(epoch)
}

// followEpoch times an epoch's stages, and returns hunches about them, of which some may be nil.
func (o *Observer) followEpoch(s State, epoch uint64, e *observedEpoch, savedCounts *VoteCountCache) (hunches []*audit.Finding) {
	now := awaitingDraw
	if epoch > s.LastArchived() {
		e.lastSeenAt = o.now
	}
	if at := s.noRoomAt(epoch); at != e.noRoomAt || s.NoRoomFor(epoch) {
		e.noRoomAt, e.excusedAt = at, o.now
	}
	if s.Draw(epoch) != nil {
		e.count = savedCounts.GetSaved(s, epoch)
		switch c := e.count; {
		case c.Reveals < c.Challenges:
			now = awaitingReveals
		case c.Pending() > 0:
			now = awaitingVerdicts
		default:
			now = awaitingThirdVotes
		}
		unrevealed := uint32(s.Unrevealed(epoch))
		// The ledger's progress is closed once the last opening has come, and also once the deadline has passed.
		open := !s.progress(epoch).closed()
		if open && s.heldUp(epoch, s.Deadline(epoch)) || unrevealed < e.awaited && (open || unrevealed == 0 && !s.hasMiss(epoch)) {
			hunches = append(hunches, cmp.Or(s.slowReveals(epoch, max(e.awaited, unrevealed)), e.ownSlowReveals(s, epoch)))
		}
		hunches, e.awaited = append(hunches, cmp.Or(s.overdueVerdicts(epoch, e.count), e.ownOverdueVerdicts(s, epoch))), unrevealed
	}
	if epoch <= s.LastFrozen() {
		now = frozen
	}
	for e.stage < now {
		e.stage++
		e.began[e.stage] = o.now
	}
	if e.stage == awaitingReveals && s.Unattended != nil {
		e.unattended = max(e.unattended, s.Unattended(epoch))
	}
	if e.stage == awaitingReveals && s.Unrecorded != nil {
		e.unrecorded = max(e.unrecorded, s.Unrecorded(epoch))
	}
	if e.stage < frozen {
		e.waited[e.stage] = o.now - e.began[e.stage]
	} else if e.count != nil {
		for _, p := range e.count.Participation {
			if p.Votes < e.count.Challenges {
				hunches = append(hunches, &audit.Finding{Cause: audit.CheckerAbsent, Subject: p.Checker, Epoch: epoch, Count: uint64(e.count.Challenges - p.Votes)})
			}
		}
	}
	return hunches
}

// hasMiss reports whether the ledger says that some challenge of an epoch was missed.
func (s State) hasMiss(epoch uint64) bool {
	for r := range reveals(epoch).values(s) {
		if r.Missed() {
			return true
		}
	}
	return false
}
