package rules

import (
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// A missed deadline accuses the operator, so it must count only time in which the vaults could have delivered. Each
// replica therefore times the vaults' silence for itself, with a [Stopwatch], and signs a [wire.Lapse] for each
// challenge that stays unopened for a whole deadline ([evidence.RevealWindow]). A miss needs the lapses of a majority
// (deadline.go, rule 5).
//
// The vaults can hand in openings only through taps, so their silence counts only while a tap stands by. Each tap calls
// each replica every wire.StandbyEvery with a signed [wire.Standby]. The time between two calls of one tap is added
// to an epoch's silence if:
//
//   - both statements offer the epoch's draw;
//   - the second says that a vault has fetched the draw from that tap, and is still asking about it;
//   - the second came promptly, and repeats the nonce of the reply to the first;
//   - no tap at all has lately said that it holds an opening, of this epoch or an earlier one, which the replicas have
//     yet to record. That delay is not the vaults' doing, and they need not try every tap to get round it.
//
// Silence alone does not show that a sample is gone. Honest vaults are silent too while they start, cannot reach each other or
// read their disks, or are simply slow. So a replica signs only while some tap also says that a vault has given up the epoch
// ([wire.Standby.GivenUp]). An honest vault does that once it has established that the samples are lost, and never for want of knowing.
//
// A cheat can stay away, or never give up. But what it must open was fixed before the draw, and it loses its service
// ([Stopwatch.Unfetched], and rule 5 of deadline.go). So that every challenge ends, neither a vault's asking nor its giving up is
// needed once the misses have been put off for evidence.LongestPutOff in all.
//
// A tap that dies may take with it an opening that it had not yet mentioned. So when a tap that was offering a draw
// starts afresh, the count goes back by the time that the vaults need to hand that opening in again. A tap takes no
// opening before a majority has heard it offer the draw, so no such death goes unnoticed.
//
// A replica may have missed a batch of openings, and then counts a silence that never was. So it copies from a majority before it
// signs. A tap says that it holds an opening until a majority has the certificate, and the two majorities share an honest replica.
// So every honest lapse stands for a whole deadline of real silence, and lapses need not expire.
//
// Time counts once, however many taps stand by. A replica that restarts counts the silence from zero. It remembers only
// for how long the oldest draw has been put off, since it may well restart within every day.

// longestStep is the most that one call adds to the silence. If the tap or the replica pauses briefly, the next call may
// still count as prompt. This limit keeps most of such a pause from being held against the vaults.
const longestStep = 2 * wire.StandbyEvery

// handInAgain is how long a vault may take to repeat an opening that a tap took and lost. It waits for up to 4 s, and
// must then reconnect.
const handInAgain = 5 * time.Second

// mostSetBacks is how often one tap sets the count back, between two openings, while the vaults could use another. A
// tap in a crash loop would otherwise put the misses off for ever.
const mostSetBacks = int(time.Minute / handInAgain)

// A Stopwatch is one replica's own count of the vaults' silence about each unsettled epoch. The zero value is ready, and
// it is safe for concurrent use. Its methods take the time from a monotonic clock of the replica's.
type Stopwatch struct {
	mu       sync.Mutex
	revision uint64 // of the last state that it followed
	settled  uint64
	epochs   map[uint64]*silence // the drawn epochs after settled
	taps     map[string]standbyCall
}

// A putOff says how much of [evidence.LongestPutOff] has passed for an epoch's draw.
type putOff struct {
	epoch  uint64
	length time.Duration // in whole minutes, so that it seldom has to be saved
}

var putOffKey = key[putOff]{own + "unfetched", record(func(u *putOff, c *canon.Coder) {
	c.U64(&u.epoch)
	canon.I64(c, &u.length)
})}

// SavePutOff returns the change by which the store remembers for how long the oldest draw has been put off.
func (w *Stopwatch) SavePutOff(s State) kv.Txn {
	w.mu.Lock()
	defer w.mu.Unlock()
	if oldest := w.epochs[w.settled+1]; oldest != nil && oldest.putOff >= time.Minute {
		if u := (putOff{w.settled + 1, oldest.putOff.Truncate(time.Minute)}); u != putOffKey.get(s) {
			return put(putOffKey.entry(u))
		}
	}
	return kv.Txn{}
}

// A silence is the count for one epoch.
type silence struct {
	window       time.Duration
	length       time.Duration // since the last opening of this epoch or an earlier one
	countedUntil time.Duration

	putOff      time.Duration // the time in which no vault asked about the draw, or the window had passed and none had given up
	putOffUntil time.Duration
	everOffered bool
	fetchedAt   time.Duration // when a tap last said that a vault was asking, or else when the draw was first offered

	waiting bool // at the last call by any tap, one held an unrecorded opening of this epoch or an earlier one

	givenUp   bool          // at that call, some tap had lately said that a vault has given up the epoch
	givenUpAt time.Duration // when one last did

	restarts uint64         // as in the epoch's review, when length was last set to zero
	setBacks map[string]int // how often each tap has started afresh since then
}

// A standbyCall is a tap's latest call.
type standbyCall struct {
	at      time.Duration
	standby wire.Standby
	nonce   wire.Hash // of the reply
}

// Follow takes in the draws and openings that are new in s. It ignores a state that is older than the last.
func (w *Stopwatch) Follow(s State) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if s.View.Revision() < w.revision {
		return
	}
	before := w.epochs
	w.revision = s.View.Revision()
	w.settled, w.epochs = s.LastSettled(), map[uint64]*silence{}
	for epoch, drawn := w.settled+1, s.LastDrawn(); epoch <= drawn; epoch++ {
		e := before[epoch]
		if e == nil {
			e = &silence{window: s.window(epoch), setBacks: map[string]int{}}
			if saved := putOffKey.get(s); saved.epoch == epoch {
				e.putOff = saved.length
			}
		}
		if restarts := reviews.at(epoch).get(s).restarts; restarts != e.restarts {
			e.length, e.restarts = 0, restarts
			clear(e.setBacks)
		}
		w.epochs[epoch] = e
	}
}

// StandBy takes a tap's call. st is the tap's verified statement, or the zero value if it offers no draw. nonce must be
// random. The caller sends it to the tap, together with the result, which is whether the call was prompt.
func (w *Stopwatch) StandBy(now time.Duration, tap string, st wire.Standby, nonce wire.Hash) (prompt bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.taps == nil {
		w.taps = map[string]standbyCall{}
	}
	last, called := w.taps[tap]
	w.taps[tap] = standbyCall{now, st, nonce}
	prompt = called && now-last.at <= wire.StandbyWithin && (st.Nonce == last.nonce || st == wire.Standby{})
	afresh := st.Nonce == wire.Hash{} // The tap has restarted, or has lost touch with a majority.

	for epoch, silence := range w.epochs {
		silence.waiting = w.openingWaits(epoch, now)
		if last.standby.Offers(epoch) && afresh && (silence.setBacks[tap] < mostSetBacks || !w.hasSteadyTap(epoch, now)) {
			silence.setBacks[tap]++
			silence.length = max(0, silence.length-handInAgain)
		}
		if st.Offers(epoch) && !silence.everOffered {
			silence.everOffered, silence.fetchedAt = true, now
		}
		silence.givenUp = silence.givenUp && now-silence.givenUpAt <= wire.StandbyWithin
		if prompt && last.standby.Offers(epoch) && st.Offers(epoch) {
			if st.GivenUp >= epoch {
				silence.givenUp, silence.givenUpAt = true, now
			}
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
	case !unfetched || s.putOff >= evidence.LongestPutOff:
		if s.length >= s.window && !s.givenUp {
			add(&s.putOff, &s.putOffUntil)
		}
		add(&s.length, &s.countedUntil)
	case to-s.fetchedAt > wire.StandbyWithin: // Otherwise the vaults are using another tap.
		add(&s.putOff, &s.putOffUntil)
	}
}

// lapsed reports whether the silence has lasted for a whole window, and no opening is to be expected any more.
func (s *silence) lapsed() bool {
	return s.length >= s.window && (s.givenUp || s.putOff >= evidence.LongestPutOff)
}

// Unfetched reports whether the oldest unsettled draw has been offered, and no vault has lately asked any tap about it.
// A tap cannot tell that by itself, since the vaults need only one tap.
func (w *Stopwatch) Unfetched(now time.Duration) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	s := w.epochs[w.settled+1]
	return s != nil && s.everOffered && now-s.fetchedAt > wire.StandbyWithin
}

// hasSteadyTap reports whether a tap that is in no crash loop has lately offered an epoch's draw to a vault.
func (w *Stopwatch) hasSteadyTap(epoch uint64, now time.Duration) bool {
	for tap, call := range w.taps {
		offers := call.standby.Offers(epoch) && now-call.at <= wire.StandbyWithin
		if offers && w.epochs[epoch].setBacks[tap] < mostSetBacks {
			return true
		}
	}
	return false
}

// OpeningIsHeld reports whether some tap has lately held an unrecorded opening of the oldest unsettled epoch.
func (w *Stopwatch) OpeningIsHeld(now time.Duration) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.openingWaits(w.settled+1, now)
}

// openingWaits reports whether some tap has lately held an unrecorded opening of the given epoch or an earlier one.
func (w *Stopwatch) openingWaits(epoch uint64, now time.Duration) bool {
	for _, call := range w.taps {
		if waiting := call.standby.Waiting; 0 < waiting && waiting <= epoch && now-call.at <= wire.StandbyWithin {
			return true
		}
	}
	return false
}

// Lapsed returns the unsettled epochs whose deadlines have passed, along with those of all earlier ones, both in ledger time and by
// this replica's own count. s must have been given to Follow.
func (w *Stopwatch) Lapsed(s State) (epochs []uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for epoch := w.settled + 1; w.epochs[epoch] != nil; epoch++ {
		if s.Unrevealed(epoch) == 0 {
			continue
		}
		if !w.epochs[epoch].lapsed() || s.Now() <= s.Deadline(epoch) {
			break
		}
		epochs = append(epochs, epoch)
	}
	return epochs
}

// SignLapses signs, as the named replica, the lapses that it has yet to sign of an epoch from [Stopwatch.Lapsed].
func (s State) SignLapses(epoch uint64, replica string) (signed []wire.Fact) {
	for index := range s.unrevealed(epoch) {
		if lapse := (&wire.Lapse{Epoch: epoch, Index: index, Signed: wire.Signed{Signer: replica}}); s.Lacks(lapse) {
			s.Sign(lapse)
			signed = append(signed, lapse)
		}
	}
	return signed
}

// Misses returns a batch of misses, for challenges that have no reveal and have a majority's lapses.
func (s State) Misses(epoch uint64) (batch evidence.Batch) {
	for index := range s.unrevealed(epoch) {
		miss := wire.Reveal{Epoch: epoch, Index: index}
		for l := range lapses(epoch, index).values(s) {
			miss.Lapses = append(miss.Lapses, l.Signed)
		}
		if len(miss.Lapses) >= s.Accord.Majority() && len(batch) < MaxBatch {
			miss.Lapses = miss.Lapses[:s.Accord.Majority()]
			s.Sign(&miss)
			batch = append(batch, miss)
		}
	}
	return batch
}
