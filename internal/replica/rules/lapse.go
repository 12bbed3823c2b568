package rules

import (
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// A missed deadline accuses the operator, so it cannot rest on ledger time, which any one replica can move. Each
// replica therefore times the vaults' silence for itself, with a [Stopwatch], and signs an [audit.Lapse] for each
// challenge that stays unopened for a whole window. A miss needs the lapses of a majority (deadline.go, rule 5).
//
// The vaults can hand in openings only through taps, so their silence counts only while a tap stands by. Each tap calls
// each replica every audit.StandbyEvery with a signed [audit.Standby]. The time between two calls of one tap is added
// to an epoch's silence if:
//
//   - both statements offer the epoch's draw;
//   - the second came promptly, and repeats the nonce of the reply to the first;
//   - no tap at all has lately said that it holds an opening, of this epoch or an earlier one, which the replicas have
//     yet to record. That delay is not the vaults' doing, and they need not try every tap to get round it.
//
// Time counts once, however many taps stand by. Nothing is stored, so a replica that restarts counts from zero.

// longestStep is the most that the time between two prompt calls adds. A pause of the tap or the replica that is too
// short to be told from a slow network is thus hardly held against the vaults.
const longestStep = 2 * audit.StandbyEvery

// A Stopwatch is one replica's own count of the vaults' silence about each unsettled epoch. The zero value is ready, and
// it is safe for concurrent use. Its methods take the time from a monotonic clock of the replica's.
//
// It never forgets a reveal that it has seen, nor that an epoch was settled. So a lying replica that deletes reveals
// from the ledger, after the vaults have pruned, gets no lapse from this process.
type Stopwatch struct {
	mu       sync.Mutex
	revision uint64 // the ledger's reveals have been read up to here
	settled  uint64
	epochs   map[uint64]*silence // after settled
	taps     map[string]standbyCall
}

// A silence is the count for one epoch.
type silence struct {
	length       time.Duration // since the last opening of this epoch or an earlier one
	countedUntil time.Duration
	revealed     audit.ChallengeSet
}

// A standbyCall is a tap's latest call.
type standbyCall struct {
	at      time.Duration
	standby audit.Standby
	nonce   audit.Hash // of the reply
}

// follow reads the reveals that are new in s. The caller holds w.mu.
func (w *Stopwatch) follow(s State) {
	if w.epochs == nil {
		w.epochs, w.taps = map[uint64]*silence{}, map[string]standbyCall{}
	}
	if s.View.Revision() <= w.revision {
		return
	}
	w.settled = s.LastSettled(w.settled)
	maps.DeleteFunc(w.epochs, func(epoch uint64, _ *silence) bool { return epoch <= w.settled })
	for epoch, drawn := w.settled+1, s.LastDrawn(); epoch <= drawn; epoch++ {
		if w.epochs[epoch] == nil {
			w.epochs[epoch] = new(silence)
		}
	}
	for e := range s.View.Since(w.revision) {
		if !drawnEpochs.contains(e.Key) || !reveals(drawnEpochs.numberIn(e.Key)).contains(e.Key) {
			continue
		}
		r := reveals(0).parse(e)
		for epoch, silence := range w.epochs {
			if epoch == r.Epoch && r.Index < s.ChallengeCount(epoch) {
				silence.revealed.Add(r.Index)
			}
			if epoch >= r.Epoch && !r.Missed() {
				silence.length = 0
			}
		}
	}
	w.revision = s.View.Revision()
}

// StandBy takes a tap's call. st is the tap's verified statement, or the zero value if it offers no draw. nonce must be
// random, and goes into the reply. So do the results: whether the call was prompt, and each unsettled epoch's
// challenges that have a reveal.
func (w *Stopwatch) StandBy(s State, now time.Duration, tap string, st audit.Standby, nonce audit.Hash) (prompt bool, revealed map[uint64][]byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.follow(s)
	last, called := w.taps[tap]
	w.taps[tap] = standbyCall{now, st, nonce}
	prompt = called && now-last.at <= audit.StandbyWithin && (st.Nonce == last.nonce || st == audit.Standby{})

	revealed = map[uint64][]byte{}
	for epoch, silence := range w.epochs {
		revealed[epoch] = slices.Clone(silence.revealed)
		if prompt && last.standby.Offers(epoch) && st.Offers(epoch) && !w.openingWaits(epoch, now) {
			silence.length += max(0, min(now-max(last.at, silence.countedUntil), longestStep))
			silence.countedUntil = max(now, silence.countedUntil)
		}
	}
	return prompt, revealed
}

// openingWaits reports whether some tap has lately held an unrecorded opening of an epoch or an earlier one.
func (w *Stopwatch) openingWaits(epoch uint64, now time.Duration) bool {
	for _, call := range w.taps {
		if waiting := call.standby.Waiting; 0 < waiting && waiting <= epoch && now-call.at <= audit.StandbyWithin {
			return true
		}
	}
	return false
}

// Lapses returns the transactions that write the lapses which the named replica may now sign, and has not yet. It signs
// an epoch's once the deadline has passed both in ledger time and by its own count, for that epoch and every earlier one.
func (w *Stopwatch) Lapses(s State, replica string) (txns []kv.Txn) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.follow(s)
	for epoch, drawn := w.settled+1, s.LastDrawn(); epoch <= drawn && s.View.Revision() == w.revision; epoch++ {
		if s.Unrevealed(epoch) == 0 {
			continue
		}
		// The window comes from the accord, because the draw's own times are one replica's word.
		silence, window := w.epochs[epoch], s.policy(epoch).Window(int(s.ChallengeCount(epoch)))
		if silence.length < window || s.Now() <= s.Deadline(epoch) {
			break
		}
		txns = append(txns, s.SignLapses(epoch, replica, silence.revealed)...)
	}
	return txns
}

// SignLapses signs, as the named replica, the lapse of each challenge that has no reveal and is not in the given set.
// Replicas call it only through [Stopwatch.Lapses].
func (s State) SignLapses(epoch uint64, replica string, except audit.ChallengeSet) (txns []kv.Txn) {
	for index := range s.unrevealed(epoch) {
		lapse := &audit.Lapse{Epoch: epoch, Index: index, Signed: audit.Signed{Signer: replica}}
		if !except.Has(index) && !keyOf(lapse).exists(s) {
			txns = append(txns, unlessFrozen(epoch, create(s.signed(lapse))))
		}
	}
	return txns
}

// unrevealed yields the indexes of an epoch's challenges that have no reveal.
func (s State) unrevealed(epoch uint64) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for index := range s.ChallengeCount(epoch) {
			if !keyOf(&audit.Reveal{Epoch: epoch, Index: index}).exists(s) && !yield(index) {
				return
			}
		}
	}
}

// lapsed reports whether each of an epoch's challenges that has no reveal has a majority's lapses.
func (s State) lapsed(epoch uint64) bool {
	for index := range s.unrevealed(epoch) {
		if lapses(epoch, index).count(s) < s.Accord.Majority() {
			return false
		}
	}
	return true
}

// validLapses returns the signatures of a challenge's lapses that verify, up to as many as a miss needs.
func (s State) validLapses(epoch uint64, index uint32) (signatures []audit.Signed) {
	for l := range lapses(epoch, index).values(s) {
		repeated := len(signatures) > 0 && signatures[len(signatures)-1].Signer >= l.Signer
		if len(signatures) < s.Accord.Majority() && l.Epoch == epoch && l.Index == index && !repeated && l.Verify(s.Accord) == nil {
			signatures = append(signatures, l.Signed)
		}
	}
	return signatures
}
