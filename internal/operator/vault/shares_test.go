package vault

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
)

// A drawnTraffic is samples of overlapping answers, with the exchange that each truly falls in.
type drawnTraffic struct {
	tasks     []*task
	exchanges map[*task]uint64
}

// answerFrames is how many frames each answer lasts. Exchange n starts in frame n.
const answerFrames = 20

func drawTraffic(t *testing.T, seed uint64, samples, exchanges, conns int) drawnTraffic {
	random, d := rand.New(rand.NewPCG(seed, 0)), drawnTraffic{exchanges: map[*task]uint64{}}
	for i := range samples {
		n := 1 + random.Uint64N(uint64(exchanges))
		c := Challenge{wire.Sample{Index: uint32(i), By: wire.Basis(i % 2)}, wire.Record{Conn: uint32(n) % uint32(conns)}}
		if c.By == wire.ByRequest {
			c.Record.Number, c.Record.First, c.Record.Frame = n, n, n+answerFrames-1
		} else {
			c.Record.Frame = n + random.Uint64N(answerFrames)
		}
		d.tasks = append(d.tasks, newTask(t.Context(), c))
		d.exchanges[d.tasks[i]] = n
	}
	return d
}

func (d drawnTraffic) locate(t *task) error {
	if d.exchanges[t] == t.Record.Frame {
		t.firstFrame.Store(t.Record.Frame)
	}
	t.exchange.Store(d.exchanges[t])
	return nil
}

func neverOverdue() bool { return false }

func TestAllTheSamplesOfAnExchangeAreInOneGroupOfOneShare(t *testing.T) {
	for seed := range uint64(60) {
		samples, exchanges, conns := []int{1, 20, 600}[seed%3], []int{1, 3, 50, 5000}[seed%4], 1+int(seed%5)
		grouped, groups := 0, map[uint64]int{}
		for number := range divide(drawTraffic(t, seed, samples, exchanges, conns).tasks, 9) {
			d := drawTraffic(t, seed, samples, exchanges, conns) // Each share goes to a vault that knows only the draw.
			s := divide(d.tasks, 9)[number]
			s.group(s.tasks, d.locate, neverOverdue, func(tasks []*task) {
				grouped += len(tasks)
				groups[d.exchanges[tasks[0]]]++
				if slices.ContainsFunc(tasks, func(t *task) bool {
					return d.exchanges[t] != d.exchanges[tasks[0]] || t.Record.Frame > tasks[0].Record.Frame
				}) {
					t.Errorf("seed %d: a group mixes exchanges, or does not start with its longest opening", seed)
				}
			})
		}
		for exchange, n := range groups {
			if n != 1 {
				t.Errorf("seed %d: exchange %d would be opened %d times", seed, exchange, n)
			}
		}
		if grouped != samples {
			t.Errorf("seed %d: %d of %d samples are in a group", seed, grouped, samples)
		}
	}
}

func TestOneBusyConnectionIsDividedAmongAllTheVaults(t *testing.T) {
	d := drawTraffic(t, 1, 3000, 1_000_000, 1)
	shares := divide(d.tasks, 9)
	for _, s := range shares {
		n := 0
		s.group(s.tasks, d.locate, neverOverdue, func(tasks []*task) { n += len(tasks) })
		if n < 250 || n > 420 {
			t.Errorf("one of %d shares has %d of 3,000 samples", len(shares), n)
		}
	}
}

// Sixty samples on one connection are a single share. When its vault is slow, others take it over one after another.
func TestVaultsThatTakeOverTheSameShareBeginWithDifferentExchanges(t *testing.T) {
	const samples, vaultsAtWork, first = 60, 4, 10
	begun := map[uint64]bool{}
	for rank := range vaultsAtWork {
		d := drawTraffic(t, 1, samples, 1_000_000, 1)
		s := divide(d.tasks, len(vaults))[0]
		schedule := revealSchedule{vaults: vaults, window: window}
		schedule.self = schedule.order(s)[rank]
		schedule.take([]*share{s}, window, func(string) bool { return false })

		var started []uint64
		emit, flush := s.stagger(func(tasks []*task) { started = append(started, d.exchanges[tasks[0]]) }, func() bool { return false })
		s.group(s.tasks, d.locate, neverOverdue, emit)
		flush()
		if len(started) != samples {
			t.Fatalf("the vault of rank %d opens %d of %d exchanges", rank, len(started), samples)
		}
		for _, exchange := range started[:first] {
			begun[exchange] = true
		}
	}
	if len(begun) < 3*first {
		t.Errorf("the first %d openings of %d vaults cover only %d exchanges", first, vaultsAtWork, len(begun))
	}
}

func TestGroupsAreEmittedWhileSamplesAreStillBeingLocated(t *testing.T) {
	for name, c := range map[string]struct {
		exchanges int
		overdue   bool
	}{"short streams": {100_000, false}, "one long stream, when time is short": {1, true}} {
		d := drawTraffic(t, 1, 600, c.exchanges, 1)
		s, located, locatedAtFirst := divide(d.tasks, 1)[0], 0, -1
		s.group(s.tasks, func(t *task) error { located++; return d.locate(t) }, func() bool { return c.overdue }, func([]*task) {
			if locatedAtFirst < 0 {
				locatedAtFirst = located
			}
		})
		if locatedAtFirst < 0 || locatedAtFirst > 20 {
			t.Errorf("%s: the first group came after %d of %d samples were located", name, locatedAtFirst, located)
		}
	}
}

func TestASampleThatCannotBeLocatedHoldsUpNoOther(t *testing.T) {
	d := drawTraffic(t, 1, 20, 1, 1)
	s, lost, grouped := divide(d.tasks, 1)[0], d.tasks[1], 0
	unlocated := s.group(s.tasks, func(t *task) error {
		if t == lost {
			return errors.New("too few shards")
		}
		return d.locate(t)
	}, neverOverdue, func(tasks []*task) { grouped += len(tasks) })
	if grouped != 19 || !slices.Equal(unlocated, []*task{lost}) {
		t.Errorf("%d samples were grouped, and %d left for later", grouped, len(unlocated))
	}
}
