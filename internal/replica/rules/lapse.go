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
// challenge that stays unopened for a whole deadline ([audit.Policy.Window]). A miss needs the lapses of a majority
// (deadline.go, rule 5).
//
// The vaults can hand in openings only through taps, so their silence counts only while a tap stands by. Each tap calls
// each replica every audit.StandbyEvery with a signed [audit.Standby]. The time between two calls of one tap is added
// to an epoch's silence if:
//
//   - both statements offer the epoch's draw;
//   - the second says that a vault has fetched the draw from that tap, and is still asking about it;
//   - the second came promptly, and repeats the nonce of the reply to the first;
//   - no tap at all has lately said that it holds an opening, of this epoch or an earlier one, which the replicas have
//     yet to record. That delay is not the vaults' doing, and they need not try every tap to get round it.
//
// Vaults that reach no tap may be honest ones behind a broken network, also if they have had the draw. A cheat can pose as
// such, but what it must open was fixed before the draw, and the taps stop serving ([Stopwatch.Unfetched]). So the second
// condition is waived only once the draw has gone unfetched for audit.LongestUnfetched in all.
//
// A tap that dies may take with it an opening that it had not yet mentioned. So when a tap that was offering a draw
// starts afresh, the count goes back by the time that the vaults need to hand that opening in again. A tap takes no
// opening before a majority has heard it offer the draw, so no such death goes unnoticed.
//
// A lying Raft leader can hide openings from one replica, which then counts a silence that never was. So before it signs,
// a replica asks the others, and needs a majority that has seen no reveal which it lacks. A tap says that it holds an
// opening until a majority has seen that, and the two majorities share an honest replica. So every honest lapse stands
// for a whole deadline of real silence, and lapses need not expire.
//
// Time counts once, however many taps stand by. A replica that restarts counts the silence from zero. It remembers only
// for how long the oldest draw has gone unfetched, since it may well restart within every day.

// longestStep is the most that one call adds to the silence. If the tap or the replica pauses briefly, the next call may
// still count as prompt. This limit keeps most of such a pause from being held against the vaults.
const longestStep = 2 * audit.StandbyEvery

// handInAgain is how long a vault may take to repeat an opening that a tap took and lost. It waits for up to 4 s, and
// must then reconnect.
const handInAgain = 5 * time.Second

// A Stopwatch is one replica's own count of the vaults' silence about each unsettled epoch. The zero value is ready, and
// it is safe for concurrent use. Its methods take the time from a monotonic clock of the replica's.
//
// It also tells the taps which challenges are revealed, and the vaults prune by what the taps learn. Any replica can write
// to the ledger, so the stopwatch believes only reveals that verify, and never forgets one that has: see [Stopwatch.Revealed].
type Stopwatch struct {
	revision uint64         // the ledger's reveals have been read up to here; owned by the caller of Follow
	recalled audit.Revealed // what an earlier process had seen; likewise

	mu      sync.Mutex
	settled uint64              // every challenge up to this epoch has had a valid reveal
	epochs  map[uint64]*silence // the drawn epochs after settled; only Follow changes the map
	taps    map[string]standbyCall

	archived uint64                        // missed has only the epochs after this
	missed   map[uint64]audit.ChallengeSet // the challenges whose first valid reveal was a miss
}

// Recall gives a new stopwatch what [Stopwatch.Revealed] returned before a restart. Call it before Follow.
func (w *Stopwatch) Recall(r audit.Revealed) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.settled, w.recalled = r.Settled, r
	w.archived, w.missed = r.Archived, map[uint64]audit.ChallengeSet{}
	for epoch, set := range r.Missed {
		w.missed[epoch] = slices.Clone(set)
	}
}

// Revealed returns what the stopwatch has seen or recalled. Only the caller of Follow may call it.
//
// The replica must save the result on its own disk before it tells anyone, because a liar can erase or replace the reveals in
// the ledger. If it forgot them in a restart, it would sign lapses for openings that the vaults have since pruned, or
// confirm a second reveal of one challenge to the checkers.
func (w *Stopwatch) Revealed() audit.Revealed {
	w.mu.Lock()
	defer w.mu.Unlock()
	r := audit.Revealed{Archived: w.archived, Settled: w.settled, Later: map[uint64][]byte{}, Missed: map[uint64][]byte{}}
	for epoch, set := range w.missed {
		r.Missed[epoch] = slices.Clone(set)
	}
	if oldest := w.epochs[w.settled+1]; oldest != nil {
		r.Unfetched = oldest.unfetched.Truncate(time.Minute)
	} else if w.settled == w.recalled.Settled {
		r.Unfetched = w.recalled.Unfetched
	}
	maps.Copy(r.Later, w.recalled.Later)
	for epoch, silence := range w.epochs {
		r.Later[epoch] = slices.Clone(silence.revealed)
	}
	maps.DeleteFunc(r.Later, func(epoch uint64, set []byte) bool { return epoch <= r.Settled || len(set) == 0 })
	return r
}

// A silence is the count for one epoch.
type silence struct {
	length       time.Duration // since the last opening of this epoch or an earlier one
	countedUntil time.Duration

	unfetched      time.Duration // the time that would have counted, had a vault been asking about the draw
	unfetchedUntil time.Duration
	everOffered    bool
	fetchedAt      time.Duration // when a tap last said that a vault was asking, or else when the draw was first offered

	waiting bool // at the last call by any tap, one held an unrecorded opening of this epoch or an earlier one

	challenges, unrevealed int
	revealed               audit.ChallengeSet
}

func newSilence(challenges int, revealed audit.ChallengeSet) *silence {
	s := &silence{challenges: challenges, revealed: slices.Clone(revealed)}
	for index := range uint32(challenges) {
		if !revealed.Has(index) {
			s.unrevealed++
		}
	}
	return s
}

// A standbyCall is a tap's latest call.
type standbyCall struct {
	at      time.Duration
	standby audit.Standby
	nonce   audit.Hash // of the reply
}

// Follow reads the draws and reveals that are new in s. proved is the last epoch whose archived bundle this replica has
// verified, or 0. One goroutine must make all the calls of Follow and Lapses, with ever later states.
func (w *Stopwatch) Follow(s State, proved uint64) error {
	if proved == 0 && w.revision == 0 && s.LastArchived() > 0 {
		return nil // The replica has just started, and has yet to verify the latest bundle, after which the count begins.
	}
	// The signatures are checked before the lock is taken, so that no tap's call waits for that.
	drawn := map[uint64]*silence{}
	for epoch, last := max(w.settled, proved)+1, s.LastDrawn(); epoch <= last; epoch++ {
		if w.epochs[epoch] != nil {
			continue
		}
		seal, err := s.VerifiedSeal(epoch)
		if err != nil {
			return err
		}
		n := seal.SampleCount(s.Accord)
		drawn[epoch] = newSilence(n, w.recalled.Later[epoch])
		if epoch == w.recalled.Settled+1 {
			drawn[epoch].unfetched = w.recalled.Unfetched
		}
	}
	var valid []*audit.Reveal
	for e := range s.View.Since(w.revision) {
		if drawnEpochs.contains(e.Key) && reveals(drawnEpochs.numberIn(e.Key)).contains(e.Key) {
			if r := reveals(0).parse(e); r.Verify(s.Accord) == nil {
				valid = append(valid, r)
			}
		}
	}
	w.revision = s.View.Revision()

	w.mu.Lock()
	defer w.mu.Unlock()
	maps.Copy(drawn, w.epochs)
	w.epochs = drawn
	for _, r := range valid {
		w.noteReveal(r)
	}
	w.settled = max(w.settled, proved)
	for w.epochs[w.settled+1] != nil && w.epochs[w.settled+1].unrevealed == 0 {
		w.settled++
	}
	maps.DeleteFunc(w.epochs, func(epoch uint64, _ *silence) bool { return epoch <= w.settled })
	w.archived = max(w.archived, proved)
	maps.DeleteFunc(w.missed, func(epoch uint64, _ audit.ChallengeSet) bool { return epoch <= w.archived })
	return nil
}

// noteReveal takes a valid reveal. An opening ends the silence of its epoch and of all later ones. The caller holds w.mu.
func (w *Stopwatch) noteReveal(r *audit.Reveal) {
	own := w.epochs[r.Epoch]
	if own == nil || int(r.Index) >= own.challenges || own.revealed.Has(r.Index) {
		return
	}
	own.revealed.Add(r.Index)
	own.unrevealed--
	if r.Missed() {
		if w.missed == nil {
			w.missed = map[uint64]audit.ChallengeSet{}
		}
		set := w.missed[r.Epoch]
		set.Add(r.Index)
		w.missed[r.Epoch] = set
	}
	for epoch, silence := range w.epochs {
		if epoch >= r.Epoch && !r.Missed() {
			silence.length = 0
		}
	}
}

// StandBy takes a tap's call. st is the tap's verified statement, or the zero value if it offers no draw. nonce must be
// random. The caller sends it to the tap, together with the result, which is whether the call was prompt.
func (w *Stopwatch) StandBy(now time.Duration, tap string, st audit.Standby, nonce audit.Hash) (prompt bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.taps == nil {
		w.taps = map[string]standbyCall{}
	}
	last, called := w.taps[tap]
	w.taps[tap] = standbyCall{now, st, nonce}
	prompt = called && now-last.at <= audit.StandbyWithin && (st.Nonce == last.nonce || st == audit.Standby{})
	afresh := st.Nonce == audit.Hash{} // The tap has restarted, or has lost touch with a majority.

	for epoch, silence := range w.epochs {
		silence.waiting = w.openingWaits(epoch, now)
		if last.standby.Offers(epoch) && afresh {
			silence.length = max(0, silence.length-handInAgain)
		}
		if st.Offers(epoch) && !silence.everOffered {
			silence.everOffered, silence.fetchedAt = true, now
		}
		if prompt && last.standby.Offers(epoch) && st.Offers(epoch) {
			silence.count(last.at, now, st.Unfetched)
		}
	}
	return prompt
}

// count takes the time between two of a tap's calls, in which the tap offered the epoch's draw.
func (s *silence) count(from, to time.Duration, unfetched bool) {
	if !unfetched {
		s.fetchedAt = to
	}
	// add adds to a total the part of the time that no other tap's call has added.
	add := func(total, until *time.Duration) {
		*total += max(0, min(to-max(from, *until), longestStep))
		*until = max(to, *until)
	}
	switch {
	case s.waiting:
	case !unfetched || s.unfetched >= audit.LongestUnfetched:
		add(&s.length, &s.countedUntil)
	case to-s.fetchedAt > audit.StandbyWithin: // Otherwise the vaults are using another tap.
		add(&s.unfetched, &s.unfetchedUntil)
	}
}

// Unfetched reports whether the oldest unsettled draw has been offered, and no vault has lately asked any tap about it.
// A tap cannot tell that by itself, since the vaults need only one tap.
func (w *Stopwatch) Unfetched(now time.Duration) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	s := w.epochs[w.settled+1]
	return s != nil && s.everOffered && now-s.fetchedAt > audit.StandbyWithin
}

// TakingOpenings reports whether the next move in an epoch is the vaults': some tap has lately offered its draw, and none
// holds an opening that the replicas have yet to record.
func (w *Stopwatch) TakingOpenings(epoch uint64, now time.Duration) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, call := range w.taps {
		if call.standby.Offers(epoch) && now-call.at <= awayAfter {
			return !w.openingWaits(epoch, now)
		}
	}
	return false
}

// openingWaits reports whether some tap has lately held an unrecorded opening of the given epoch or an earlier one.
func (w *Stopwatch) openingWaits(epoch uint64, now time.Duration) bool {
	for _, call := range w.taps {
		if waiting := call.standby.Waiting; 0 < waiting && waiting <= epoch && now-call.at <= audit.StandbyWithin {
			return true
		}
	}
	return false
}

// Lapses returns the transactions that write the lapses which the named replica may now sign, and has not yet. A replica
// signs an epoch's lapses once the deadline has passed both in ledger time and by its own count, for that epoch and for
// every earlier one. s must be the state that was last given to Follow.
//
// If there is such an epoch, Lapses then ranges over peers, which must ask the other replicas for their [Stopwatch.Revealed].
func (w *Stopwatch) Lapses(s State, replica string, peers iter.Seq2[string, audit.Revealed]) (txns []kv.Txn) {
	last := w.lastLapsed(s)
	if last == 0 || !nothingHidden(s.Accord, replica, w.Revealed(), last, peers) {
		return nil
	}
	for epoch := w.settled + 1; epoch <= last; epoch++ {
		txns = append(txns, s.SignLapses(epoch, replica, w.epochs[epoch].revealed)...)
	}
	return txns
}

// lastLapsed returns the last unsettled epoch whose deadline has passed, along with those of all earlier ones, or 0.
func (w *Stopwatch) lastLapsed(s State) (last uint64) {
	for epoch := w.settled + 1; w.epochs[epoch] != nil; epoch++ {
		w.mu.Lock()
		silence := *w.epochs[epoch]
		w.mu.Unlock()
		if silence.unrevealed == 0 {
			continue
		}
		// The window comes from the accord and the seal, because the draw's own times are one replica's word.
		if silence.length < s.policy(epoch).Window(silence.challenges) || s.Unrevealed(epoch) == 0 || s.Now() <= s.Deadline(epoch) {
			break
		}
		last = epoch
	}
	return last
}

// nothingHidden reports whether a majority, counting this replica, has seen no reveal that own lacks. It compares only the
// epochs up to last.
func nothingHidden(a *audit.Accord, replica string, own audit.Revealed, last uint64, peers iter.Seq2[string, audit.Revealed]) bool {
	agree, ahead := map[string]bool{replica: true}, map[string]bool{}
	for name, theirs := range peers {
		if own.Covers(theirs, last) {
			agree[name] = true
		} else {
			ahead[name] = true
		}
		if len(agree) >= a.Majority() || len(ahead) > len(a.Names(audit.Replica))-a.Majority() {
			break
		}
	}
	return len(agree) >= a.Majority()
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
