package rules

import (
	"time"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// After a draw, the vaults must hand a tap an opening for each challenge, which the tap encrypts and posts. A
// challenge that gets none is marked as missed, which accuses the operator of hiding something. Either way the
// challenge gets one reveal, which names the opening or records the miss (reveals.go).
//
// Openings can be slow because the operator is stalling, because its vaults are overloaded, or
// because the replicas are. Nobody can tell these apart. So the rules have two aims: slowness alone
// never counts as a miss, and slowness never lets the operator serve more traffic unaudited.
//
// Each drawn epoch has a window, which is how long the vaults may be silent. The window is the policy's Deadline, or
// more if the epoch has more samples than usual. The epoch also has three times, which each replica
// reckons for itself in ledger time:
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
//  3. An opening that comes over a second after due is accepted, but gives a reveals-overdue finding. So does one that
// is in time, if the
//     vaults are so slow that draws are piling up behind them. Each replica measures that for itself (delays.go).
//  4. If openings are still coming after overdue, replicas stop service until the epoch is settled.
//  5. A passed deadline is not enough: a majority of replicas must also have signed that it lapsed, which each does
//     by its own clock, only for time in which a tap was standing by, and only once a vault has given up (lapse.go).
//     Until then openings are still taken. An operator could hold that up through its taps or its vaults, so service
//     stops once half a further window has gone by, and the epoch is overdue.
//  6. While a replica has no room for an epoch's openings, all three times keep moving. So they do while a tap holds one
//     that the replica may not record until an office or a checker holds its pledge.
//  7. Due and overdue also keep moving while an earlier epoch lacks openings, and its own window since its draw is not over.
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

// window returns how long the vaults may be silent about an epoch. It does not go by the draw's own times, which are one replica's word.
func (s State) window(epoch uint64) time.Duration {
	return evidence.RevealWindow(s.policy(epoch), int(s.ChallengeCount(epoch)))
}

// dueAt returns when an epoch's openings are due.
func (s State) dueAt(epoch uint64) time.Duration {
	return max(s.timeOf(drawTimes.at(epoch)), s.excusedUntil(epoch)) + s.window(epoch)
}

// quietSince returns when an epoch's present window began.
func (s State) quietSince(epoch uint64) time.Duration {
	return max(s.timeOf(drawTimes.at(epoch)), s.noRoomAt(epoch), s.timeOf(openingTimes.at(epoch)))
}

// Deadline returns the ledger time after which an epoch's outstanding reveals are missed,
// unless another opening comes first or an earlier epoch has a later deadline.
func (s State) Deadline(epoch uint64) time.Duration { return s.quietSince(epoch) + s.window(epoch) }

// StalledEpoch applies rules 4 and 5. It returns the first epoch that is overdue and whose openings are still coming or
// whose misses are held up, or 0 if service may go on.
func (s State) StalledEpoch() uint64 {
	var deadline time.Duration
	for epoch := range reviews.epochs(s) {
		if s.Unrevealed(epoch) == 0 {
			continue
		}
		deadline = max(deadline, s.Deadline(epoch))
		overdue := s.dueAt(epoch) + s.policy(epoch).Overdue.Duration
		heldUp := s.Now() > max(deadline+s.window(epoch)/2, overdue)
		if s.quietSince(epoch) > overdue || heldUp {
			return epoch
		}
	}
	return 0
}

// noRoomAt returns the last ledger time at which this replica had no room for an epoch's openings, or 0.
func (s State) noRoomAt(epoch uint64) time.Duration { return s.timeOf(noRoomTimes.at(epoch)) }

// NoRoomFor reports whether this replica has just had no room for an epoch's openings.
func (s State) NoRoomFor(epoch uint64) bool {
	return noRoomTimes.at(epoch).exists(s) && s.Now()-s.noRoomAt(epoch) <= TickEvery
}

// NoteNoRoom applies rule 6 to every epoch numbered from or higher that awaits openings, and to the next to be drawn. Ledger
// time keeps running meanwhile, because an epoch may have to wait out its grace before it is archived, which frees room.
func (s State) NoteNoRoom(from uint64) (change kv.Txn) {
	for epoch, drawn := max(from, s.LastArchived()+1), s.LastDrawn(); epoch <= drawn+1; epoch++ {
		if epoch > drawn || s.Unrevealed(epoch) > 0 {
			change.Put = append(change.Put, s.stamp(noRoomTimes.at(epoch)))
		}
	}
	return change
}

// NoteQueued applies rule 7. It goes by the times of the draws, so that one epoch's delay is not passed on from each to the next.
func (s State) NoteQueued() (change kv.Txn) {
	var latest time.Duration
	for epoch, drawn := s.LastSettled()+1, s.LastDrawn(); epoch <= drawn; epoch++ {
		if s.Unrevealed(epoch) == 0 {
			continue
		}
		if s.Now() < latest {
			change.Put = append(change.Put, s.stamp(queuedTimes.at(epoch)))
		}
		latest = max(latest, s.timeOf(drawTimes.at(epoch))+s.window(epoch))
	}
	return change
}

// excusedUntil returns the last ledger time at which rule 6 or 7 applied to an epoch, or 0.
func (s State) excusedUntil(epoch uint64) time.Duration {
	return max(s.noRoomAt(epoch), s.timeOf(queuedTimes.at(epoch)))
}
