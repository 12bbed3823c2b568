package rules

import (
	"maps"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file times each epoch's stages for an [Observer], and measures those that take too long. A finding says which
// step is late, and names no party: a slow vault, a slow replica and a lying one all look the same from here.

// An observedEpoch is a published epoch.
type observedEpoch struct {
	seal          *wire.Seal
	publishedAt   time.Duration
	publishedReal time.Duration // the same, in real time
	lastSeenAt    time.Duration // the last look before it was archived
	excusedUntil  time.Duration // [State.excusedUntil], as of the last look

	stage  stage
	waited time.Duration // in this stage, since anything last excused the wait
	own    time.Duration // the part in which a checker could have fetched its openings, and had a vote saved
	quiet  time.Duration // the time since the last opening of this epoch or an earlier one

	count *VoteCount // at the last look before the epoch was archived
	next  int        // which of its awaited openings to look for

	droppedOpenings bool // see [Observer.DroppedOpenings]
}

// A stage says what an epoch is waiting for. To an observer, an epoch never goes back to an earlier one.
type stage uint8

const (
	awaitingDraw stage = iota
	awaitingReveals
	awaitingVerdicts
	awaitingThirdVotes
	frozen
)

func inEpoch(cause evidence.Cause, subject string, epoch uint64, length time.Duration, count uint32) evidence.Measurement {
	return evidence.Measurement{Topic: evidence.Topic{Cause: cause, Subject: subject, Number: epoch}, Epoch: epoch, Length: length, Count: uint64(count)}
}

// followSeals takes in the seals that have been published since the last look.
func (o *Observer) followSeals(s State) {
	last := s.LastSealed()
	for epoch := max(o.published+1, min(s.LastArchived()+1, last)); epoch <= last; epoch++ {
		seal := s.Seal(epoch)
		if seal == nil {
			break
		}
		o.published, o.epochs[epoch] = epoch, &observedEpoch{seal: seal, publishedAt: o.now, publishedReal: o.realTime, lastSeenAt: o.now}
		o.countGaps(s, seal)
		for _, epoch := range []uint64{epoch - 1, epoch} {
			if lasted := o.lasted(s, epoch); lasted > ServiceLimit(s.policy(epoch)) {
				o.measure(s, inEpoch(evidence.SealOverdue, "replicas", epoch, lasted, 0), final)
			}
		}
	}
}

// lasted returns how long a published epoch was open, or 0 if the observer cannot tell. No seal's date is used, since wall
// clocks can jump.
//
// The time between two seals' arrivals is not enough either: this replica may only have been cut off from the others.
// So that time counts only as far as the lengths in the seals, which a majority measured, bear it out.
func (o *Observer) lasted(s State, epoch uint64) time.Duration {
	e, previous, next := o.epochs[epoch], o.epochs[epoch-1], o.epochs[epoch+1]
	if epoch == 1 {
		previous = &observedEpoch{publishedReal: o.beganReal}
	}
	if e == nil || previous == nil {
		return 0
	}
	seen := e.publishedReal - previous.publishedReal
	switch {
	case e.seal.Length >= ServiceLimit(s.policy(epoch)): // A seal's length stops rising there.
		return seen
	case next != nil:
		// A seal may also have been cut on time, and been slow to be published. The next epoch's length then includes that
		// delay (see [State.servedAfterCut]), as what it has beyond its usual length. That too stops rising at the limit.
		delay := next.seal.Length - s.policy(epoch+1).Epoch.Duration
		if delay > 0 && e.seal.Length+delay >= ServiceLimit(s.policy(epoch))-SealSlack {
			return min(seen, e.seal.Length+next.seal.Length)
		}
	}
	return 0
}

// followEpochs adds the last step to each epoch's wait, and then notes what has become of the epoch since.
func (o *Observer) followEpochs(s State) {
	archived, openingCame := s.LastArchived(), false // for this epoch or an earlier one
	step, saving := o.copied.step(o), o.spread.step(o)
	lacking := false // an opening of this epoch or an earlier one, behind which the checkers may be waiting
	for _, epoch := range slices.Sorted(maps.Keys(o.epochs)) {
		e := o.epochs[epoch]
		if epoch > archived {
			e.lastSeenAt = o.now
		} else if epoch+1 < o.published && o.now-e.lastSeenAt > observedFor {
			delete(o.epochs, epoch)
		}
		if e.stage == frozen {
			continue
		}
		before, reached := e.count, awaitingDraw
		if s.Draw(epoch) != nil {
			e.count = o.counts.Get(s, epoch)
			reached = e.count.stage()
		}
		if epoch <= archived {
			reached = frozen
		}
		e.waited = max(0, e.waited+min(step, o.now-e.publishedAt))
		lacking = lacking || reached != frozen && o.lacksOpening(epoch, e)
		if saving < 0 || !lacking {
			e.own += saving
		}
		e.own = max(0, min(e.own, e.waited))
		if at := s.excusedUntil(epoch); e.stage <= awaitingReveals && (at != e.excusedUntil || s.NoRoomFor(epoch)) {
			e.excusedUntil = at
			e.restart()
		}
		switch over := reached > e.stage; e.stage {
		case awaitingDraw:
			o.timeDraw(s, epoch, e, over)
		case awaitingReveals:
			opened := e.count.Reveals-e.count.Misses > before.Reveals-before.Misses
			openingCame = openingCame || opened
			e.quiet = max(0, e.quiet+step)
			if openingCame {
				e.quiet = 0
			}
			o.timeOpenings(s, epoch, e, before.Challenges-before.Reveals, opened, over)
		case awaitingVerdicts:
			o.timeVerdicts(s, epoch, e, before.Pending(), over)
		case awaitingThirdVotes:
			if over {
				o.measureAbsences(s, epoch, e)
			}
		}
		if reached > e.stage {
			e.stage = reached
			e.restart()
		}
	}
}

// lacksOpening reports whether this replica lacks an opening that the checkers need. It looks for a few at a time, in rotation,
// and stays with one that it does not find.
func (o *Observer) lacksOpening(epoch uint64, e *observedEpoch) bool {
	const perLook = 128
	if o.Lacks == nil || e.count == nil {
		return false
	}
	for range min(perLook, len(e.count.awaited)) {
		e.next %= len(e.count.awaited)
		if o.Lacks(epoch, e.count.awaited[e.next]) {
			return true
		}
		e.next++
	}
	return false
}

func (e *observedEpoch) restart() { e.waited, e.own, e.quiet = 0, 0, 0 }

// stage returns what a drawn epoch with this count is waiting for.
func (c *VoteCount) stage() stage {
	switch {
	case c.Reveals < c.Challenges:
		return awaitingReveals
	case c.Pending() > 0:
		return awaitingVerdicts
	}
	return awaitingThirdVotes
}

func (o *Observer) isAt(epoch uint64, st stage) bool {
	return o.epochs[epoch] != nil && o.epochs[epoch].stage == st
}

// timeDraw measures an epoch that has been free to be drawn for longer than the policy's Overdue. Time in which the
// replicas would have refused the draw counts against nobody. That needs an earlier epoch that really lacks openings.
func (o *Observer) timeDraw(s State, epoch uint64, e *observedEpoch, over bool) {
	paced := (o.isAt(epoch-1, awaitingReveals) || o.isAt(epoch-InFlight, awaitingReveals)) && s.Now()-o.step < s.DrawHeldUntil(epoch)
	if paced || o.isAt(epoch-1, awaitingDraw) {
		e.restart()
		return
	}
	if e.waited > s.policy(epoch).Overdue.Duration {
		o.measure(s, inEpoch(evidence.DrawOverdue, evidence.Inspection, epoch, e.waited, 0), over)
	}
}

// timeOpenings applies rule 3 of deadline.go, when an opening has just come or service has stopped for want of one.
// awaited is how many the epoch lacked at the last look.
//
// Silence alone is not reported, since it ends in misses.
func (o *Observer) timeOpenings(s State, epoch uint64, e *observedEpoch, awaited uint32, opened, over bool) {
	policy := s.policy(epoch)
	window := evidence.RevealWindow(policy, int(e.count.Challenges))
	if heldUp := e.quiet > window+window/2 && e.waited > window+policy.Overdue.Duration; !opened && (over || !heldUp) {
		return
	}
	// A window can be many epochs long, so vaults can be in time with every epoch and still fall ever further behind.
	// An unsettled epoch delays the draw that comes InFlight epochs later (see [State.DrawHeldUntil]). So the sign of
	// falling behind is that this later epoch has been waiting for its draw for longer than Overdue.
	limit := window + 2*TickEvery // The draw and the opening are each noticed up to a tick late.
	if held := epoch + InFlight; o.isAt(held, awaitingDraw) && o.now-o.epochs[held].publishedAt > policy.Overdue.Duration {
		limit = min(limit, InFlight*max(policy.Epoch.Duration, s.length(epoch)))
	}
	if e.waited > limit+awayAfter { // Taps need a moment to fetch a draw.
		o.measure(s, inEpoch(evidence.RevealsOverdue, evidence.Inspection, epoch, e.waited, awaited), over)
	}
}

// timeVerdicts measures an epoch that still lacked verdicts when the policy's Overdue had passed since its deadline. That
// deadline is a window after the last opening, or the moment of the misses.
func (o *Observer) timeVerdicts(s State, epoch uint64, e *observedEpoch, pending uint32, over bool) {
	var window time.Duration
	if e.count.Misses == 0 {
		window = evidence.RevealWindow(s.policy(epoch), int(e.count.Challenges))
	}
	if e.waited > window+s.policy(epoch).Overdue.Duration {
		o.measure(s, inEpoch(evidence.VerdictOverdue, evidence.Inspection, epoch, e.waited-window, pending), over)
	}
}

// measureAbsences measures each checker whose votes were missing when an epoch was archived, provided that it had the policy's
// Grace. The count may be from before the last votes, so the archive's summary can lower it.
func (o *Observer) measureAbsences(s State, epoch uint64, e *observedEpoch) {
	if grace := s.policy(epoch).Grace.Duration; e.own < grace-min(clockCredit, grace/2) || e.droppedOpenings {
		return
	}
	archive := s.Archive(epoch)
	if archive == nil {
		return
	}
	summary := archive.Summary
	for i, p := range e.count.Participation {
		if i < len(summary.Participation) {
			p.Votes = max(p.Votes, summary.Participation[i].Votes)
		}
		if p.Votes < e.count.Challenges {
			o.measure(s, inEpoch(evidence.CheckerAbsent, p.Checker, epoch, e.own, e.count.Challenges-p.Votes), final)
		}
	}
}
