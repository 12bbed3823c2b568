package vault

import (
	"context"
	"flag"
	"fmt"
	"hash/fnv"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/internal/operator/vault/repair"
	"github.com/tapseal/tapseal/test/support/longtest"
)

var (
	oneSeed   = flag.Int("seed", -1, "run only this schedule of the simulation, and log its events")
	schedules = flag.Int("schedules", 0, "how many schedules of the simulation to run")
	hedged    = flag.Bool("hedged", false, "run the schedules in which the gateway hedges its writes")
	shared    = flag.Bool("shared", false, "run the schedules in which requests share text")
)

const (
	longSchedules   = 400
	firstHedgedSeed = 1_000_000  // from this seed on, the gateway hedges its writes
	firstTappedSeed = 2_000_000  // from this one on, it does not, and the tap tells the vaults what was confirmed
	firstSharedSeed = 3_000_000  // from this one on, requests also share text, and the tap speaks in half the runs
	firstRackedSeed = 10_000_000 // from this one on, the vaults stand in racks
	simTick         = 200 * time.Millisecond
)

// TestSimulation runs random schedules of writes, pruning, amendments, wipes, old copies, lost files, pauses and partitions.
//
// With an even seed, the operator damages one disk at a time and goes only by readiness. Then nothing may be lost, or be
// called lost. With an odd seed it damages disks at any time, and what is lost must be reported. In both, no vault may
// claim more than is true, and repair must end with every surviving stripe whole.
func TestSimulation(t *testing.T) {
	first := 0
	if *hedged {
		first = firstHedgedSeed
	} else if *shared {
		first = firstSharedSeed
	}
	simulateMany(t, first, longtest.Pick(6, longSchedules))
}

// TestSimulationWithHedgedWrites runs such schedules on rings of more than nine. Neighbouring vaults pause together,
// and the gateway writes twins.
func TestSimulationWithHedgedWrites(t *testing.T) {
	simulateMany(t, firstHedgedSeed, longtest.Pick(2, 16))
}

// TestSimulationWithTheTapsWord runs schedules in which no torn write may be called lost, and no loss of a connection's
// last segment may go unreported.
func TestSimulationWithTheTapsWord(t *testing.T) {
	simulateMany(t, firstTappedSeed, longtest.Pick(4, longSchedules))
}

// TestSimulationWithSharedText runs schedules in which a stripe must be kept for as long as any recipe needs it.
func TestSimulationWithSharedText(t *testing.T) {
	simulateMany(t, firstSharedSeed, longtest.Pick(2, longSchedules))
}

// simulateMany runs n schedules with consecutive seeds, unless the flags say otherwise.
func simulateMany(t *testing.T, first, n int) {
	if *oneSeed >= 0 {
		simulate(t, *oneSeed, t.Logf)
		return
	}
	if *schedules > 0 {
		n = *schedules
	}
	workers := runtime.GOMAXPROCS(0)
	for worker := range workers {
		t.Run(fmt.Sprint(worker), func(share *testing.T) {
			share.Parallel()
			for seed := worker; seed < n && !t.Failed(); seed += workers {
				simulate(share, first+seed, func(string, ...any) {})
			}
		})
	}
}

func TestASeedGivesOneSchedule(t *testing.T) {
	t.Parallel()
	trace := func() uint64 {
		h := fnv.New64()
		simulate(t, 1, func(format string, args ...any) { fmt.Fprintf(h, format, args...) })
		return h.Sum64()
	}
	if first, second := trace(), trace(); first != second {
		t.Error("a seed ran differently the second time")
	}
}

// A schedule is a world with random work and random faults.
type schedule struct {
	*world
	shares    bool
	hedges    bool
	awaited   []*simVault // a careful operator damages no disk until it has seen each of these ready
	lastFault time.Time
	noLedger  bool // the vaults hear of no seal and no amendment
}

func simulate(t *testing.T, seed int, logf func(string, ...any)) {
	// The stores sync thousands of times, which costs nothing in memory.
	dir, err := os.MkdirTemp("/dev/shm", "tapseal-vaults")
	if err != nil {
		dir = t.TempDir()
	}
	defer os.RemoveAll(dir)
	began := time.Unix(1<<30, 0)
	w := &world{rand: rand.New(rand.NewPCG(uint64(seed), 0)), now: began, dir: dir, partitioned: map[[2]string]bool{}, exchange: 1}
	w.logf = func(format string, args ...any) { logf("%v: %s", w.now.Sub(began), fmt.Sprintf(format, args...)) }
	w.fatalf = func(format string, args ...any) {
		t.Fatalf("seed %d, at %v: %s\nto see it: go test ./internal/operator/vault -v -run 'TestSimulation$' -seed %d", seed, w.now.Sub(began), fmt.Sprintf(format, args...), seed)
	}
	defer func() {
		for _, v := range w.vaults {
			w.stop(v)
		}
	}()
	w.careful = seed%2 == 0
	s := &schedule{world: w, shares: seed >= firstSharedSeed, hedges: seed >= firstHedgedSeed && seed < firstTappedSeed}
	if seed >= firstRackedSeed {
		w.racks, s.shares, s.hedges = 3+seed%5/4, seed%3 == 0, seed%3 == 1
	}
	if seed >= firstTappedSeed && !s.hedges && (!s.shares || seed%8 < 4) {
		w.extents = map[uint32]shard.Extent{}
	}
	rings := []int{9, 11, 9, 5, 18, 3}
	if s.hedges {
		rings = []int{12, 14, 10, 18}
	}
	if w.racks > 0 {
		rings = []int{9, 10, 9, 18}
	}
	w.amend(-1, rings[seed/2%len(rings)])
	s.wantAllReady(0)
	s.storm(60 * time.Second)
	s.recover()
	if !s.careful && s.loseASource() {
		s.recover()
	}
	if seed < firstHedgedSeed && seed%10 == 0 {
		s.outliveThePeers()
	}
	s.pruneAll()
}

// outliveThePeers replaces every disk but one vault's, in turn, and then has that vault miss some writes. It learns of
// those from any one peer, so only this shows whether it notices that its peers' inventories have begun again.
func (s *schedule) outliveThePeers() {
	for _, v := range s.vaults[1:] {
		s.logf("%s gets an empty disk", v.name)
		s.lastFault = s.now
		s.stop(v)
		s.check(os.RemoveAll(v.dir))
		s.start(v)
		s.wantAllReady(0)
	}
	s.partitioned[[2]string{"gateway", s.vaults[0].name}] = true
	for range 10 {
		s.write()
	}
	s.recover()
}

// storm runs random writes and faults for the given simulated time.
func (s *schedule) storm(length time.Duration) {
	s.flaky = []float64{0, 0.02, 0.1}[s.rand.IntN(3)]
	settling := []float64{0.003, 0.03}[s.rand.IntN(2)]
	for end := s.now.Add(length); s.now.Before(end); {
		if s.hedges {
			s.writeAmidPauses()
		} else if s.chance(0.4) {
			s.write()
		}
		if s.shares {
			s.shareAndSettle()
		} else if s.chance(settling) {
			s.settled += s.rand.Uint64N(s.exchange - s.settled + 1)
		}
		if s.chance(0.15) {
			s.changeAvailability()
		}
		if s.racks > 0 {
			s.harmRack()
		}
		if s.chance(0.06) && (!s.careful || len(s.awaited) == 0) {
			s.damageOrAmend()
		}
		s.tick()
	}
}

// tick lets each vault do a little, and checks what each claims.
func (s *schedule) tick() {
	s.now = s.now.Add(simTick)
	if len(s.late) > 0 && s.chance(0.5) {
		s.late[0]()
		s.late = s.late[1:]
	}
	if s.chance(0.1) {
		s.gatewayKnows = len(s.history) - 1
	}
	for _, i := range s.rand.Perm(len(s.vaults)) {
		v := s.vaults[i]
		if v.localStore == nil || v.paused {
			continue
		}
		if s.chance(0.08) && !s.noLedger {
			s.learn(v)
		}
		for range s.rand.IntN(3) {
			s.step(v, func() { s.checkMargin(v) })
		}
	}
	live := s.live()
	for _, v := range s.vaults {
		if v.localStore != nil && !v.paused {
			s.checkClaims(v, live)
		}
	}
	s.awaited = slices.DeleteFunc(s.awaited, s.ready)
}

func (s *schedule) ready(v *simVault) bool {
	return v.localStore != nil && !v.paused && v.knows == len(s.history)-1 && s.report(v).Ready() == nil
}

func (s *schedule) anyVault() *simVault { return s.vaults[s.rand.IntN(len(s.vaults))] }

// changeAvailability begins or ends an absence. It damages no disk.
func (s *schedule) changeAvailability() {
	s.lastFault = s.now
	switch v := s.anyVault(); s.rand.IntN(13) {
	case 0, 1:
		s.logf("%s is killed", v.name)
		s.stop(v)
	case 2:
		s.logf("%s restarts", v.name)
		s.start(v)
	case 3:
		s.logf("%s is paused", v.name)
		v.paused = true
	case 4:
		s.logf("the gateway cannot reach %s", v.name)
		s.partitioned[[2]string{"gateway", v.name}] = true
	case 5:
		s.logf("%s cannot reach most of its peers", v.name)
		s.partitioned[[2]string{"gateway", v.name}] = true
		for _, peer := range s.vaults {
			s.partitioned[[2]string{v.name, peer.name}] = s.chance(0.85)
		}
	case 6:
		s.logf("%s is backed up", v.name)
		v.backup = v.dir + ".backup"
		s.check(os.RemoveAll(v.backup))
		s.check(os.CopyFS(v.backup, os.DirFS(v.dir)))
	case 7:
		s.logf("some vaults prune, and then the whole cluster restarts; the replicas stay away")
		s.settled += s.rand.Uint64N(s.exchange-s.settled+1) / 2
		for _, v := range s.vaults {
			s.revive(v)
			if s.chance(0.6) {
				s.learn(v)
			}
			s.start(v)
		}
		s.noLedger = true
	case 8, 9:
		s.logf("%s is back", v.name)
		s.revive(v)
	default:
		if s.chance(0.6) {
			s.heal()
		}
	}
}

func (s *schedule) revive(v *simVault) {
	v.paused = false
	if v.localStore == nil {
		s.start(v)
	}
}

func (s *schedule) heal() {
	s.logf("all are back")
	s.lastFault = s.now
	s.noLedger = false
	clear(s.partitioned)
	for _, v := range s.vaults {
		s.revive(v)
	}
}

// damageOrAmend takes shards from one vault, or changes the ring.
func (s *schedule) damageOrAmend() {
	s.lastFault = s.now
	at := s.rand.IntN(len(s.vaults))
	v := s.vaults[at]
	s.awaited = []*simVault{v}
	switch kind := s.rand.IntN(8); {
	case kind == 0:
		s.awaited = s.amend(at, 1)
	case kind == 1 && len(s.vaults) > shard.Widest && len(s.inRack(v.rack)) > 3:
		s.amend(at, 0)
		s.awaited = slices.Clone(s.vaults)
	case kind == 2:
		s.awaited = s.amend(-1, 1)
	case kind == 3 && v.localStore != nil && len(s.files(v)) > 0:
		s.logf("%s loses a file", v.name)
		files := s.files(v)
		s.check(os.Remove(files[s.rand.IntN(len(files))]))
		s.scrub(v)
	default:
		s.stop(v)
		s.check(os.RemoveAll(v.dir))
		restore := v.backup != "" && kind%2 == 0
		s.logf("%s loses its disk; it gets an old copy: %v", v.name, restore)
		if restore {
			s.check(os.CopyFS(v.dir, os.DirFS(v.backup)))
		}
		s.start(v)
	}
	s.noteBroken()
	if !s.careful && s.chance(0.4) {
		s.damageOrAmend()
	}
}

func (s *schedule) scrub(v *simVault) {
	limiter := rate.NewLimiter(rate.Inf, 0)
	for next, first := uint64(0), true; first || next != 0; first = false {
		var err error
		next, err = v.store.Scrub(context.Background(), next, limiter)
		s.check(err)
	}
	s.scan(v)
}

// shardsOn counts the distinct shards of a stripe on some vaults' disks.
func (w *world) shardsOn(stripe *simStripe, vaults []*simVault) int {
	indexes := map[int]bool{}
	for _, v := range vaults {
		for index := range v.disk[stripe.name()] {
			indexes[index] = true
		}
	}
	return len(indexes)
}

// promised reports whether a vault that said it was caught up at the given time must hold its shard of a stripe.
// Callers also skip a stripe that losses have left on a single vault, which is readable only on the smallest rings.
func (s *schedule) promised(v *simVault, stripe *simStripe, at time.Time) bool {
	return !stripe.broken && at.Sub(stripe.confirmed) > repair.MaxLag &&
		slices.Contains(s.history[v.knows].Homes(stripe.header.Placement, stripe.header.Shape), v.name)
}

func (s *schedule) checkClaims(v *simVault, live []*simStripe) {
	report := s.report(v)
	if s.careful && report.Lost > 0 {
		s.fatalf("%s says that %d blocks are lost, and none is", v.name, report.Lost)
	}
	if report.Behind != nil {
		return
	}
	for _, stripe := range live {
		if len(v.disk[stripe.name()]) == 0 && s.promised(v, stripe, s.now) && s.shardsOn(stripe, s.vaults) > 1 {
			s.fatalf("%s says that it has caught up, and lacks block %d of connection %d", v.name, stripe.header.Block, stripe.header.Segment.Stream.Conn.Conn)
		}
	}
}

// checkMargin compares the margin with the truth, at the end of a round during which nothing failed.
func (s *schedule) checkMargin(v *simVault) {
	report := s.report(v)
	if !s.lastFault.Before(v.began) || report.Behind != nil || report.Margin < 0 {
		return
	}
	running := slices.DeleteFunc(slices.Clone(s.vaults), func(v *simVault) bool { return v.localStore == nil || v.paused })
	for _, stripe := range s.live() {
		margin := s.shardsOn(stripe, running) - stripe.header.Shape.Data
		if margin < report.Margin && s.promised(v, stripe, v.began) && s.shardsOn(stripe, s.vaults) > 1 {
			s.fatalf("%s says that %d more vaults can be lost, and block %d can lose %d", v.name, report.Margin, stripe.header.Block, margin)
		}
	}
}

// recover ends the faults, gives repair time, and checks where it has come to.
func (s *schedule) recover() {
	s.heal()
	s.flaky = 0
	s.endSegment()
	for _, v := range s.vaults {
		s.learn(v)
	}
	for ; len(s.late) > 0; s.late = s.late[1:] { // A shard that is still on its way can make a stripe readable, and repair must have time after that.
		s.late[0]()
	}
	s.run(2 * repair.MaxLag)

	var lost, provablyLost bool
	for _, stripe := range s.live() {
		if s.shardsOn(stripe, s.vaults) >= stripe.header.Shape.Data {
			s.checkWhole(stripe)
			continue
		}
		lost = true
		for _, user := range s.usersOf(stripe) {
			marked := func(v *simVault) bool { return v.marks[user.header.Segment] }
			provablyLost = provablyLost || slices.ContainsFunc(s.vaults, marked)
		}
		mayHavePruned := func(v *simVault) bool { return stripe.header.Born < v.noted }
		if stripe.needed <= s.settled && slices.ContainsFunc(s.vaults, mayHavePruned) {
			continue
		}
		e := s.extents[stripe.header.Segment.Stream.Conn.Conn]
		provablyLost = provablyLost || e.Header.Segment == stripe.header.Segment && e.Needed > s.settled
		provablyLost = provablyLost || slices.ContainsFunc(s.vaults, func(v *simVault) bool { return v.marks[stripe.header.Segment] })
	}
	reported := slices.ContainsFunc(s.vaults, func(v *simVault) bool { return s.report(v).Lost > 0 })
	s.logf("%d live stripes; lost: %v; reported: %v; %d segments needed their twins", len(s.live()), lost, reported, s.savedByTwins)
	// After two disks are lost at once, only the tap can tell a torn write from a confirmed one that was on those disks.
	if provablyLost && !reported || reported && !lost && !s.lostAPack() && (s.torn <= s.settled || s.extents != nil) {
		s.fatalf("data is lost: %v, but the vaults say: %v", lost, reported)
	}
	if !lost && !reported {
		s.wantAllReady(0)
	}
}

// run ticks for at least some time, and until every vault has been through several rounds.
func (s *schedule) run(least time.Duration) {
	rounds, latest := map[*simVault]int{}, map[*simVault]time.Time{}
	for end := s.now.Add(least); s.now.Before(end) || slices.ContainsFunc(s.vaults, func(v *simVault) bool { return rounds[v] < 5 }); {
		s.tick()
		for _, v := range s.vaults {
			if !v.began.Equal(latest[v]) {
				rounds[v], latest[v] = rounds[v]+1, v.began
			}
		}
	}
}

// checkWhole wants each shard of a stripe exactly once, as the gateway wrote it, and no two on one vault.
func (s *schedule) checkWhole(stripe *simStripe) {
	var indexes []int
	for _, v := range s.vaults {
		held := v.disk[stripe.name()]
		for index, encoded := range held {
			if len(held) > 1 || encoded != string(stripe.shards[index]) {
				s.fatalf("%s has %d shards of block %d, or a wrong one", v.name, len(held), stripe.header.Block)
			}
			indexes = append(indexes, index)
		}
	}
	if width := stripe.header.Shape.Width(); len(indexes) != width || s.shardsOn(stripe, s.vaults) != width {
		s.fatalf("block %d is not whole: the vaults have shards %v of %d", stripe.header.Block, indexes, width)
	}
}

// wantAllReady waits until every vault is ready, and claims at least that margin.
func (s *schedule) wantAllReady(margin int) {
	unready := func(v *simVault) bool { return !s.ready(v) || s.report(v).Margin < margin }
	for end := s.now.Add(time.Minute); slices.ContainsFunc(s.vaults, unready); s.tick() {
		if s.now.After(end) {
			v := s.vaults[slices.IndexFunc(s.vaults, unready)]
			s.fatalf("%s stays at %+v", v.name, s.report(v))
		}
	}
}

// pruneAll closes the lane. Nothing may be left, and no vault may still miss what is gone.
func (s *schedule) pruneAll() {
	s.settled, s.late, s.epoch = math.MaxUint64, nil, s.epoch+shard.MaxLife+1
	for _, v := range s.vaults {
		s.learn(v)
	}
	s.run(0)
	s.wantAllReady(s.rings().Shape(shard.Placement{Ring: s.rings().Current()}).Parity)
	for _, v := range s.vaults {
		s.learn(v)
		if files := s.files(v); len(files) > 0 || v.state.Backlog > 0 {
			s.fatalf("%s keeps %d files, and a backlog of %d", v.name, len(files), v.state.Backlog)
		}
	}
}
