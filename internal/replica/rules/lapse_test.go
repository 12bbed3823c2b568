package rules_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/support/rulestest"
)

const window = 100 * time.Second // of rulestest.New

// A timed is replica-1's stopwatch with its clock, in a world where a lying replica has already moved ledger time far
// beyond the deadline of epoch 1.
type timed struct {
	*rulestest.World
	watch  *rules.Stopwatch
	now    time.Duration
	nonces map[string]audit.Hash
	copied uint64 // the ledger's revision
}

func newTimed(t *testing.T) *timed {
	w := &timed{World: rulestest.New(t, 2), watch: new(rules.Stopwatch), nonces: map[string]audit.Hash{}}
	w.DrawnEpoch()
	w.Skip(time.Hour)
	return w
}

// follow does what the replica's task watchReveals does before it signs lapses.
func (w *timed) follow() {
	w.Saved, w.copied = rulestest.CopyLedger(w.State(), w.copied), w.View.Revision()
	if t := w.watch.SaveUnfetched(w.State()); t.Put != nil {
		w.Saved, _ = w.Saved.After(t)
	}
	must(w.T, w.watch.Follow(w.State(), 0))
}

// agreeing are the other replicas, if none has seen more reveals than replica-1.
var agreeing = maps.All(map[string]audit.Revealed{"replica-0": {}, "replica-2": {}})

var offering, unfetched = audit.Standby{Offered: 1}, audit.Standby{Offered: 1, Unfetched: true}

// call is one call by a tap, which repeats the nonce that it was given unless the statement has one.
func (w *timed) call(tap string, st audit.Standby) {
	if st.Offered > 0 && st.Nonce == (audit.Hash{}) {
		st.Nonce = w.nonces[tap]
	}
	w.nonces[tap] = audit.Hash(accord.NewSecret())
	w.follow()
	w.watch.StandBy(w.now, tap, st, w.nonces[tap])
}

// pass lets time go by on the replica's own clock, and calls round at the start and after each step.
func (w *timed) pass(d, step time.Duration, round func()) {
	round()
	for end := w.now + d; w.now < end; round() {
		w.now += step
	}
}

func (w *timed) standBy(d time.Duration) {
	w.pass(d, audit.StandbyEvery, func() { w.call("tap-0", offering) })
}

func (w *timed) lapses() int {
	w.follow()
	return len(w.watch.Lapses(w.As("replica-1"), "replica-1", agreeing))
}

func TestAReplicaSignsALapseOnlyAfterAWholeWindowOfStandingBy(t *testing.T) {
	w := newTimed(t)
	w.standBy(window - audit.StandbyEvery)
	if w.lapses() > 0 {
		t.Fatal("it signed early")
	}
	w.standBy(audit.StandbyEvery)
	if w.lapses() != 4 {
		t.Fatalf("it signed %d lapses of 4", w.lapses())
	}
	w.Commit(w.watch.Lapses(w.As("replica-1"), "replica-1", agreeing)...)
	if w.lapses() > 0 {
		t.Fatal("it signed twice")
	}
}

// Each case would reach the window if what it names were counted, and does once a tap has stood by properly.
func TestWhatAddsNothingToADeadline(t *testing.T) {
	const rest = 10 * time.Second
	for name, happen := range map[string]func(*timed){
		"no tap calls": func(w *timed) { w.now += window },
		"the replica or the tap is paused again and again": func(w *timed) {
			w.pass(10*window, audit.StandbyWithin+1, func() { w.call("tap-0", offering) })
		},
		"the replica restarts": func(w *timed) { w.watch = new(rules.Stopwatch); w.standBy(2 * rest) },
		"the tap offers nothing": func(w *timed) {
			w.pass(window, audit.StandbyEvery, func() { w.call("tap-0", audit.Standby{}) })
		},
		"the tap offers only a later draw": func(w *timed) {
			w.pass(window, audit.StandbyEvery, func() { w.call("tap-0", audit.Standby{Settled: 1, Offered: 2}) })
		},
		"the vaults are cut off from every tap, having fetched the draw": func(w *timed) {
			w.pass(window, audit.StandbyEvery, func() { w.call("tap-0", unfetched); w.call("tap-1", unfetched) })
		},
		"a statement is replayed": func(w *timed) {
			w.pass(window, audit.StandbyEvery, func() { w.call("tap-0", audit.Standby{Nonce: audit.Hash{1}, Offered: 1}) })
		},
		"another tap holds an opening": func(w *timed) {
			w.pass(window, audit.StandbyEvery, func() {
				w.call("tap-1", audit.Standby{Offered: 1, Waiting: 1})
				w.call("tap-0", offering)
			})
		},
		"a second tap stands by at the same time": func(w *timed) {
			w.pass(rest*3/4, audit.StandbyEvery/2, func() { w.call("tap-0", offering); w.call("tap-1", offering) })
		},
		"a tap dies again and again, each time with an opening that it has just taken": func(w *timed) {
			for range 10 {
				w.call("tap-0", audit.Standby{})
				w.standBy(4 * time.Second)
			}
		},
		"one tap stands by while another keeps dying": func(w *timed) {
			for range 10 {
				w.call("tap-1", audit.Standby{})
				w.pass(4*time.Second, audit.StandbyEvery, func() { w.call("tap-0", offering); w.call("tap-1", offering) })
			}
		},
		"the time before an opening": func(w *timed) {
			must(w.T, w.Reveal(1, 0, "opening"))
			w.Commit(w.State().EnforceDeadlines()...)
			w.Skip(time.Hour)
			w.standBy(2 * rest)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTimed(t)
			w.standBy(window - rest)
			happen(w)
			if w.lapses() > 0 {
				t.Error("the replica signed")
			}
			w.standBy(window + rest)
			if w.lapses() == 0 {
				t.Error("the replica never signs")
			}
		})
	}
}

// A cheat cannot put off its miss by using only some taps. Nor do the taps that honest vaults leave alone stop serving.
func TestADrawThatIsFetchedFromOneTapIsFetched(t *testing.T) {
	w := newTimed(t)
	w.pass(window, audit.StandbyEvery, func() {
		w.call("tap-1", unfetched)
		w.call("tap-0", offering)
		if w.watch.Unfetched(w.now) {
			t.Fatal("the taps are told that nobody fetches the draw")
		}
	})
	if w.lapses() == 0 {
		t.Error("the replica did not sign")
	}
}

// The taps are told at once, so that they stop serving. The challenges end all the same (P3), however often a tap restarts.
func TestADrawThatNobodyFetchesIsMissedOnlyAfterADay(t *testing.T) {
	w := newTimed(t)
	stayAway := func(d time.Duration) { w.pass(d, 2*audit.StandbyEvery, func() { w.call("tap-0", unfetched) }) }
	stayAway(audit.StandbyWithin)
	if w.watch.Unfetched(w.now) {
		t.Error("the vaults were given no time to fetch the draw")
	}
	for range 24 {
		stayAway(audit.LongestUnfetched / 24)
		if !w.watch.Unfetched(w.now) || w.lapses() > 0 {
			t.Fatalf("after %v, the taps are told %v, and the replica signs %d lapses", w.now, w.watch.Unfetched(w.now), w.lapses())
		}
		w.call("tap-0", audit.Standby{})
	}
	stayAway(window + time.Minute)
	if w.lapses() == 0 {
		t.Error("the replica never signs")
	}
}

// Otherwise replicas that restart daily would never end the challenges (P3).
func TestAReplicasRestartKeepsItsCountOfAnUnfetchedDraw(t *testing.T) {
	w := newTimed(t)
	stayAway := func(d time.Duration) { w.pass(d, 2*audit.StandbyEvery, func() { w.call("tap-0", unfetched) }) }
	restart := func() { w.watch = new(rules.Stopwatch) }
	stayAway(audit.LongestUnfetched - 10*time.Minute)
	restart()
	restart() // before it has read the ledger
	stayAway(9 * time.Minute)
	if w.lapses() > 0 {
		t.Fatal("it signed early")
	}
	stayAway(3*time.Minute + window)
	if w.lapses() == 0 {
		t.Error("it counted the day from zero")
	}
}

// Otherwise one restart in each window would put off a miss until service stopped.
func TestATapsRestartPutsOffALapseByOnlyAFewSeconds(t *testing.T) {
	w := newTimed(t)
	w.standBy(window - time.Second)
	w.pass(time.Minute, audit.StandbyEvery, func() { w.call("tap-0", audit.Standby{}) })
	w.standBy(6 * time.Second)
	if w.lapses() == 0 {
		t.Error("the replica did not sign")
	}
}

// Replicas that are short of room take only the oldest epoch's openings, so that epoch must be able to end.
func TestAnOpeningOfALaterEpochHoldsUpNoEarlierDeadline(t *testing.T) {
	w := newTimed(t)
	w.pass(window, audit.StandbyEvery, func() { w.call("tap-0", audit.Standby{Offered: 2, Waiting: 2}) })
	if w.lapses() == 0 {
		t.Error("the replica did not sign")
	}
}

// replica-0 can write anything to the ledger, but can sign only as itself (P9).
func TestOneLyingReplicaCannotMakeAMiss(t *testing.T) {
	w := newTimed(t)
	must(t, w.Reveal(1, 0, "opening"))
	w.standBy(time.Second)

	// It deletes the opening's reveal, signs every lapse, and writes each again under another replica's name.
	w.Commit(kv.Txn{DeletePrefix: []string{audit.EpochPrefix(1) + "reveal/"}})
	for _, txn := range w.As("replica-0").SignLapses(1, "replica-0", nil) {
		lapse := txn.Create[0]
		w.Commit(txn, kv.Txn{Create: []kv.Entry{{Key: strings.Replace(lapse.Key, "replica-0", "replica-2", 1), Value: lapse.Value}}})
	}
	for range 2 {
		w.Commit(w.State().EnforceDeadlines()...)
	}
	if w.State().Unrevealed(1) != 4 {
		t.Fatal("an honest coordinator recorded a miss on the liar's word")
	}

	w.Skip(window)
	w.standBy(window)
	w.Commit(w.watch.Lapses(w.As("replica-1"), "replica-1", agreeing)...)
	w.Commit(w.State().EnforceDeadlines()...)
	if w.State().Reveal(1, 0) != nil || w.State().Unrevealed(1) != 1 {
		t.Fatalf("%d challenges are not missed, and that should be just the one that had been opened", w.State().Unrevealed(1))
	}

	miss := w.State().Reveal(1, 1)
	must(t, miss.Verify(w.Accord))
	for name, forge := range map[string]func(*audit.Reveal){
		"one lapse":                    func(r *audit.Reveal) { r.Lapses = r.Lapses[:1] },
		"the same lapse twice":         func(r *audit.Reveal) { r.Lapses[1] = r.Lapses[0] },
		"another challenge's lapses":   func(r *audit.Reveal) { r.Index = 0 },
		"an opening that it made up":   func(r *audit.Reveal) { r.Blob = audit.Hash{1} },
		"a lapse under another's name": func(r *audit.Reveal) { r.Lapses[1].Signature = r.Lapses[0].Signature },
	} {
		forged := *miss
		forged.Lapses = slices.Clone(miss.Lapses)
		forge(&forged)
		w.SignAs(&forged, "replica-0")
		if forged.Verify(w.Accord) == nil {
			t.Errorf("a reveal with %s verifies", name)
		}
	}
}

// The vaults prune what a majority's stopwatches call settled.
func TestOneLyingReplicaCannotMakeAnEpochLookSettled(t *testing.T) {
	settled := func(w *timed) uint64 {
		w.follow()
		return w.watch.Revealed().Settled
	}
	for name, lie := range map[string]func(*timed){
		"openings that it signs itself": func(w *timed) {
			for index := range uint32(4) {
				r := &audit.Reveal{Epoch: 1, Index: index, Blob: audit.Hash{1}}
				w.SignAs(r, "replica-0")
				w.Commit(kv.Txn{Create: []kv.Entry{{Key: r.Key(), Value: audit.Marshal(r)}}})
			}
		},
		"one true opening under every key": func(w *timed) {
			must(t, w.Reveal(1, 0, "opening"))
			for index := range uint32(4) {
				w.Commit(kv.Txn{Put: []kv.Entry{{Key: (&audit.Reveal{Epoch: 1, Index: index}).Key(), Value: audit.Marshal(w.State().Reveal(1, 0))}}})
			}
		},
		"freezing it": func(w *timed) { w.Commit(rules.Freeze(1)) },
	} {
		w := newTimed(t)
		lie(w)
		if w.State().LastSettled(0) != 1 || settled(w) != 0 {
			t.Errorf("by %s, the ledger has %d settled, and the stopwatch %d", name, w.State().LastSettled(0), settled(w))
		}
	}
	honest := newTimed(t)
	honest.RevealAll(1)
	if settled(honest) != 1 {
		t.Error("true openings do not settle an epoch")
	}
}

// The liar keeps openings out of this replica's ledger, and tells it that there are none.
func TestAReplicaSignsNoLapseWhileOpeningsAreHiddenFromIt(t *testing.T) {
	w := newTimed(t)
	w.standBy(window)
	for name, c := range map[string]struct {
		peer  audit.Revealed
		signs bool
	}{
		"nothing":                     {audit.Revealed{}, true},
		"an opening of a later epoch": {audit.Revealed{Later: map[uint64][]byte{2: {1}}}, true},
		"an opening":                  {audit.Revealed{Later: map[uint64][]byte{1: {1}}}, false},
		"every opening":               {audit.Revealed{Settled: 1}, false},
	} {
		peers := maps.All(map[string]audit.Revealed{"replica-2": c.peer})
		if signs := len(w.watch.Lapses(w.As("replica-1"), "replica-1", peers)) > 0; signs != c.signs {
			t.Errorf("with a peer that has seen %s, the replica signs: %v", name, signs)
		}
	}
}

func TestTheNextMoveIsTheVaultsOnlyWhileATapOffersTheDrawAndHoldsNoOpening(t *testing.T) {
	var watch rules.Stopwatch
	for i, c := range []struct {
		tap     string
		standby audit.Standby
		want    bool
	}{
		{"tap-0", audit.Standby{}, false},
		{"tap-0", offering, true},
		{"tap-1", audit.Standby{Offered: 1, Waiting: 1}, false},
		{"tap-1", audit.Standby{}, true},
	} {
		now := time.Duration(i) * audit.StandbyEvery
		watch.StandBy(now, c.tap, c.standby, audit.Hash{1})
		if watch.TakingOpenings(1, now) != c.want || watch.TakingOpenings(2, now) {
			t.Errorf("after call %d, the vaults are charged wrongly", i)
		}
	}
	if watch.TakingOpenings(1, 2*time.Second) {
		t.Error("the vaults are charged after the taps have stopped calling")
	}
}
