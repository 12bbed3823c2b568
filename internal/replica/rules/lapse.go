package rules

import (
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// A missed deadline accuses the operator, so it cannot rest on ledger time, which any one replica can move. Each
// replica therefore times the vaults' silence for itself, with a [Stopwatch], and signs an [audit.Lapse] for each
// challenge that stays unopened for a whole deadline ([audit.RevealWindow]). A miss needs the lapses of a majority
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
// to the ledger, so the stopwatch takes the reveals from the saved evidence, where they are verified and outlive a restart.
type Stopwatch struct {
	revision uint64 // the saved reveals have been read up to here; owned by the caller of Follow

	mu     sync.Mutex
	seen   audit.Revealed      // only Follow changes this,
	epochs map[uint64]*silence // and this map, which has the drawn epochs that are not settled
	taps   map[string]standbyCall
}

// Revealed returns what the stopwatch has seen.
//
// The replica must sync its saved evidence before it tells anyone, because a liar can erase or replace the reveals in
// the ledger. If it forgot them in a restart, it would sign lapses for openings that the vaults have since pruned, or
// confirm a second reveal of one challenge to the checkers.
func (w *Stopwatch) Revealed() audit.Revealed {
	w.mu.Lock()
	defer w.mu.Unlock()
	clone := func(sets map[uint64][]byte) map[uint64][]byte {
		cloned := map[uint64][]byte{}
		for epoch, set := range sets {
			cloned[epoch] = slices.Clone(set)
		}
		return cloned
	}
	return audit.Revealed{Archived: w.seen.Archived, Settled: w.seen.Settled, Later: clone(w.seen.Later), Missed: clone(w.seen.Missed)}
}

// An unfetched says how much of [audit.LongestUnfetched] has passed for an epoch's draw.
type unfetched struct {
	epoch  uint64
	length time.Duration // in whole minutes, so that it seldom has to be saved
}

var unfetchedKey = key[unfetched]{"unfetched", record(func(u *unfetched, c *canon.Coder) {
	c.U64(&u.epoch)
	canon.I64(c, &u.length)
})}

// SaveUnfetched returns the transaction by which the saved evidence remembers for how long the oldest draw has gone unfetched.
func (w *Stopwatch) SaveUnfetched(s State) kv.Txn {
	w.mu.Lock()
	defer w.mu.Unlock()
	if oldest := w.epochs[w.seen.Settled+1]; oldest != nil && oldest.unfetched >= time.Minute {
		if u := (unfetched{w.seen.Settled + 1, oldest.unfetched.Truncate(time.Minute)}); u != unfetchedKey.get(s.saved()) {
			return put(unfetchedKey.entry(u))
		}
	}
	return kv.Txn{}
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

	challenges int
}

// A standbyCall is a tap's latest call.
type standbyCall struct {
	at      time.Duration
	standby audit.Standby
	nonce   audit.Hash // of the reply
}

// Follow reads the saved reveals and the draws that are new in s. proved is the last epoch whose archived bundle this
// process has verified, or 0. One goroutine must make all the calls of Follow and Lapses, with ever later states.
//
// It takes the reveals even if it then fails to verify a draw's seal, so that [Stopwatch.Revealed] denies none.
func (w *Stopwatch) Follow(s State, proved uint64) error {
	w.followReveals(s.saved(), max(proved, s.saved().LastArchived()))
	if proved == 0 && w.epochs == nil && s.LastArchived() > 0 {
		return nil // The replica has just started, and has yet to verify the latest bundle, after which the count begins.
	}
	// The signatures are checked before the lock is taken, so that no tap's call waits for that.
	drawn := map[uint64]*silence{}
	for epoch, last := w.seen.Settled+1, s.LastDrawn(); epoch <= last; epoch++ {
		if w.epochs[epoch] != nil {
			continue
		}
		seal, err := s.VerifiedSeal(epoch)
		if err != nil {
			return err
		}
		drawn[epoch] = &silence{challenges: seal.SampleCount(s.Accord)}
		if saved := unfetchedKey.get(s.saved()); saved.epoch == epoch {
			drawn[epoch].unfetched = saved.length
		}
	}

	w.mu.Lock()
	defer w.mu.Unlock()
	maps.Copy(drawn, w.epochs)
	w.epochs = drawn
	for w.epochs[w.seen.Settled+1] != nil && w.isRevealed(w.seen.Settled+1) {
		w.seen.Settled++
	}
	maps.DeleteFunc(w.epochs, func(epoch uint64, _ *silence) bool { return epoch <= w.seen.Settled })
	maps.DeleteFunc(w.seen.Later, func(epoch uint64, _ []byte) bool { return epoch <= w.seen.Settled })
	return nil
}

// isRevealed reports whether each challenge of one of w.epochs has a reveal.
func (w *Stopwatch) isRevealed(epoch uint64) bool {
	for index := range uint32(w.epochs[epoch].challenges) {
		if !w.seen.Has(epoch, index) {
			return false
		}
	}
	return true
}

// followReveals takes the first reveal that was saved for each challenge. An opening ends the silence of its epoch and of all later ones.
func (w *Stopwatch) followReveals(saved State, archived uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.seen.Later == nil {
		w.seen.Later, w.seen.Missed = map[uint64][]byte{}, map[uint64][]byte{}
	}
	w.seen.Archived, w.seen.Settled = max(w.seen.Archived, archived), max(w.seen.Settled, archived)
	maps.DeleteFunc(w.seen.Missed, func(epoch uint64, _ []byte) bool { return epoch <= archived })
	add := func(sets map[uint64][]byte, r *audit.Reveal) {
		set := audit.ChallengeSet(sets[r.Epoch])
		set.Add(r.Index)
		sets[r.Epoch] = set
	}
	for e := range saved.View.Since(w.revision) {
		if !drawnEpochs.contains(e.Key) || !reveals(drawnEpochs.numberIn(e.Key)).contains(e.Key) {
			continue
		}
		switch r := reveals(0).parse(e); {
		case w.seen.Has(r.Epoch, r.Index) || r.Index >= mostChallenges:
		case r.Missed():
			add(w.seen.Later, r)
			add(w.seen.Missed, r)
		default:
			add(w.seen.Later, r)
			for epoch, silence := range w.epochs {
				if epoch >= r.Epoch {
					silence.length = 0
				}
			}
		}
	}
	w.revision = saved.View.Revision()
}

// mostChallenges bounds the memory that a reveal can take, if a stolen key has signed it for a challenge that was never drawn.
const mostChallenges = 1 << 26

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
	s := w.epochs[w.seen.Settled+1]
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
	for epoch := w.seen.Settled + 1; epoch <= last; epoch++ {
		txns = append(txns, s.SignLapses(epoch, replica, w.seen.Later[epoch])...)
	}
	return txns
}

// lastLapsed returns the last unsettled epoch whose deadline has passed, along with those of all earlier ones, or 0.
func (w *Stopwatch) lastLapsed(s State) (last uint64) {
	for epoch := w.seen.Settled + 1; w.epochs[epoch] != nil; epoch++ {
		w.mu.Lock()
		silence := *w.epochs[epoch]
		w.mu.Unlock()
		if w.isRevealed(epoch) {
			continue
		}
		// The window comes from the accord and the seal, because the draw's own times are one replica's word.
		if silence.length < audit.RevealWindow(s.policy(epoch), silence.challenges) || s.Unrevealed(epoch) == 0 || s.Now() <= s.Deadline(epoch) {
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
