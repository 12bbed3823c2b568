package rules

import (
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// After a draw, the vaults must hand a tap an opening for each challenge, which the tap encrypts and posts. A
// challenge that gets none is marked as missed, which accuses the operator of hiding something. Either way the ledger
// gets one fact for the challenge, its reveal, which names the opening or records the miss.
//
// Openings can be slow because the operator is stalling, because its vaults are overloaded, or
// because the replicas are. Nobody can tell these apart. So the rules have two aims: slowness alone
// never counts as a miss, and slowness never lets the operator serve more traffic unaudited.
//
// Each drawn epoch has a window, which is how long the vaults may be silent. The window is the policy's Deadline, or
// more if the epoch has more samples than usual. The epoch also has three times, all in ledger time:
//
//	due       one window after the draw
//	overdue   the policy's Overdue after due
//	deadline  one window after the last opening, or after the draw if there has been none
//
// Only the deadline moves when an opening comes. Below, to stop service means that the replicas refuse the taps'
// records, so that no tap can release an answer. The rules are:
//
//  1. When the deadline passes, every challenge without an opening is missed. So a miss needs a whole
//     window of silence. Each challenge takes only one opening, so a vault cannot postpone this for ever.
//  2. Vaults answer the oldest epoch first. So an opening also restarts the window of every later
//     epoch, and no epoch is missed before an earlier one, whose window may be longer.
//  3. An opening that comes after due is accepted, but gives a reveals-overdue finding. So does one that is in time, if the
//     vaults are so slow that draws are piling up behind them. Each replica measures that for itself (delays.go).
//  4. If openings are still coming after overdue, replicas stop service until the epoch is settled.
//  5. A passed deadline is not enough: a majority of replicas must also have signed that it lapsed, which each does
//     by its own clock, and only for time in which a tap was standing by, with a vault in touch (lapse.go). Until
//     then openings are still taken. An operator could hold that up by cutting off its taps or its vaults, so service
//     stops once half a further window has gone by, and the epoch is overdue.
//  6. While the replicas have no room for an epoch's openings, all three times keep moving. See full.go.
//
// For example, take a window of 100 s and an Overdue of 180 s. An epoch with four challenges is drawn
// at 0 s, so it is due at 100 s and overdue at 280 s.
//
//	  0 s  The draw. The deadline is 100 s.
//	 90 s  The first opening comes. The deadline moves to 190 s.
//	185 s  The second comes, after due. That is a finding. The deadline moves to 285 s.
//	284 s  The third comes, after overdue. Service stops. The deadline moves to 384 s.
//	385 s  A whole window has passed in silence. The fourth challenge is missed, and service resumes.
//
// testdata/deadline_example.txt runs this example, and the files beside it show the other rules.
// The methods in this file take only epochs that are drawn and not archived.

// A revealProgress is the coordinator's record of how an epoch's openings are coming. A reveal carries
// no time of its own, so the coordinator notices new ones by comparing their number with this record.
type revealProgress struct {
	// quietSince is when the present window began: at the draw, or when the coordinator last noticed
	// an opening for this epoch or an earlier one.
	quietSince time.Duration
	// awaited is how many challenges had no reveal at that time. It is set to 0 when the deadline passes.
	awaited uint32
}

func (p *revealProgress) code(c *canon.Coder) {
	canon.I64(c, &p.quietSince)
	c.U32(&p.awaited)
}

// closed reports whether the epoch takes no more openings, because all have come or the deadline has passed.
func (p revealProgress) closed() bool { return p.awaited == 0 }

// progress returns an epoch's reveal progress. Until that is first written, it follows from the draw.
func (s State) progress(epoch uint64) revealProgress {
	if p, ok := progressKey(epoch).lookup(s); ok {
		return p
	}
	return revealProgress{quietSince: s.Draw(epoch).At, awaited: s.ChallengeCount(epoch)}
}

// setProgress returns a transaction that writes an epoch's reveal progress. It fails if another replica has
// written the progress since s, so a coordinator that was paused cannot act on a deadline that has since moved.
func (s State) setProgress(epoch uint64, p revealProgress) kv.Txn {
	t := put(progressKey(epoch).entry(p))
	t.Unchanged = []kv.Entry{progressKey(epoch).unchanged(s)}
	return unlessFrozen(epoch, t)
}

// awaitsOpenings reports whether an epoch lacks openings that the replicas would still accept.
func (s State) awaitsOpenings(epoch uint64) bool {
	return s.Unrevealed(epoch) > 0 && !s.progress(epoch).closed()
}

// window returns how long the vaults may be silent about an epoch.
func (s State) window(epoch uint64) time.Duration {
	d := s.Draw(epoch)
	return d.Due - d.At
}

// revealPeriod returns when an epoch's first window began, and when its openings are due.
// These are the draw's own times, unless the replicas have since had no room for the openings.
func (s State) revealPeriod(epoch uint64) (began, due time.Duration) {
	began = max(s.Draw(epoch).At, s.noRoomAt(epoch))
	return began, began + s.window(epoch)
}

// overdueAt returns the ledger time after which openings that are still coming stop service.
func (s State) overdueAt(epoch uint64) time.Duration {
	_, due := s.revealPeriod(epoch)
	return due + s.policy(epoch).Overdue.Duration
}

// quietSince returns when an epoch's present window began.
func (s State) quietSince(epoch uint64) time.Duration {
	p := s.progress(epoch)
	if s.Unrevealed(epoch) < int(p.awaited) {
		return s.Now() // an opening has come that the coordinator has not recorded yet
	}
	return max(p.quietSince, s.noRoomAt(epoch))
}

// Deadline returns the ledger time after which an epoch's outstanding reveals are missed,
// unless another opening comes first or an earlier epoch has a later deadline.
func (s State) Deadline(epoch uint64) time.Duration { return s.quietSince(epoch) + s.window(epoch) }

// EnforceDeadlines applies rules 1, 2 and 5. The coordinator calls it about once a tick.
//
// Missing a deadline takes two calls. The first closes the epoch's reveal progress. That is the commit point, after
// which no new opening is admitted, and it waits for a majority's lapses. The second writes a missed reveal for each challenge that has no reveal. If the
// coordinator crashes between the two, its successor finds the closed progress and writes the misses.
//
// The misses must not be written while the progress is open. Openings are noticed only by counting reveals, so the
// next call would take the misses for openings, and would restart later epochs' windows.
func (s State) EnforceDeadlines() (txns []kv.Txn) {
	var (
		openingCame bool          // for this epoch or an earlier one, since the last call
		deadline    time.Duration // the latest deadline of this epoch and the earlier ones that await openings
	)
	for epoch, drawn := s.LastFrozen()+1, s.LastDrawn(); epoch <= drawn; epoch++ {
		p, unrevealed := s.progress(epoch), uint32(s.Unrevealed(epoch))
		if p.closed() {
			if unrevealed > 0 {
				txns = append(txns, s.recordMisses(epoch)...)
			}
			continue
		}
		openingCame = openingCame || unrevealed < p.awaited
		if unrevealed > 0 {
			deadline = max(deadline, s.Deadline(epoch))
		}
		switch {
		case openingCame:
			txns = append(txns, s.setProgress(epoch, revealProgress{quietSince: s.Now(), awaited: unrevealed}))
		case s.Now() > deadline && s.lapsed(epoch):
			txns = append(txns, s.setProgress(epoch, revealProgress{quietSince: p.quietSince, awaited: 0}))
		}
	}
	return txns
}

// recordMisses writes a reveal with no opening for each challenge that has no reveal. Each is a transaction of
// its own, because an opening that was admitted just before the deadline may still arrive and take its key first.
func (s State) recordMisses(epoch uint64) (txns []kv.Txn) {
	for index := range s.unrevealed(epoch) {
		miss := &audit.Reveal{Epoch: epoch, Index: index, Lapses: s.validLapses(epoch, index)}
		if len(miss.Lapses) == s.Accord.Majority() {
			txns = append(txns, unlessFrozen(epoch, create(s.signed(miss))))
		}
	}
	return txns
}

// heldUp reports whether an epoch is overdue, and its misses have been waiting for the replicas' lapses for half a
// window since the given deadline.
func (s State) heldUp(epoch uint64, deadline time.Duration) bool {
	return s.Now() > max(deadline+s.window(epoch)/2, s.overdueAt(epoch))
}

// StalledEpoch applies rules 4 and 5. It returns the first epoch that is overdue and whose openings are still coming or
// whose misses are held up, or 0 if service may go on. It starts after an epoch that the caller knows to be settled.
func (s State) StalledEpoch(settled uint64) uint64 {
	var deadline time.Duration
	for epoch, drawn := max(settled, s.LastFrozen())+1, s.LastDrawn(); epoch <= drawn; epoch++ {
		if !s.awaitsOpenings(epoch) {
			continue
		}
		deadline = max(deadline, s.Deadline(epoch))
		if s.quietSince(epoch) > s.overdueAt(epoch) || s.heldUp(epoch, deadline) {
			return epoch
		}
	}
	return 0
}
