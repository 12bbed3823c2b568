package lanes

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	pb "github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/lanes/blob"
	"github.com/tapseal/tapseal/internal/replica/lanes/logstore"
	"github.com/tapseal/tapseal/test/support/disktest"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

var (
	oneSeed   = flag.Int("seed", -1, "run only this schedule of the simulation, and log its events")
	schedules = flag.Int("schedules", 0, "how many schedules of the simulation to run")
)

const longSchedules = 4000

// TestSimulation runs random schedules: even seeds with three replicas, odd ones with five.
func TestSimulation(t *testing.T) {
	fewer := longtest.Pick(3, 1)
	if *schedules > 0 {
		fewer = 1
	}
	runSchedules(t, simulationKeys(t), fewer, simulate)
}

// TestSimulationOfEvenClusters runs fewer: even seeds with four replicas, odd ones with six.
// Those clusters also sign their reports, and believe only what is proved, as real replicas do.
func TestSimulationOfEvenClusters(t *testing.T) {
	runSchedules(t, evenKeys(t), 12, simulateSceptics)
}

// TestSimulationOfOddClustersThatSignReports runs a few of TestSimulation's seeds as real replicas would. The cut for a
// seal is then the one that the product makes, and a cluster of three or five has the least overlap between majorities.
func TestSimulationOfOddClustersThatSignReports(t *testing.T) {
	runSchedules(t, simulationKeys(t), longtest.Pick(4, 100), simulateSceptics)
}

func evenKeys(t *testing.T) [2]*nodetest.Cluster {
	return [2]*nodetest.Cluster{
		nodetest.New(t, nodetest.Counts{wire.Replica: 4, wire.Tap: 2}),
		nodetest.New(t, nodetest.Counts{wire.Replica: 6, wire.Tap: 2}),
	}
}

// runSchedules runs the usual number of schedules, divided by fewer.
func runSchedules(t *testing.T, keys [2]*nodetest.Cluster, fewer int, simulate func(*testing.T, [2]*nodetest.Cluster, int, func(string, ...any)) uint64) {
	n := longtest.Pick(24, longSchedules)
	if *schedules > 0 {
		n = *schedules
	}
	n /= fewer
	if *oneSeed >= 0 {
		simulate(t, keys, *oneSeed, t.Logf)
		return
	}
	workers := runtime.GOMAXPROCS(0)
	for worker := range workers {
		t.Run(fmt.Sprint(worker), func(share *testing.T) {
			share.Parallel()
			for seed := worker; seed < n && !t.Failed(); seed += workers {
				simulate(share, keys, seed, nil)
			}
		})
	}
}

func TestASeedGivesOneSchedule(t *testing.T) {
	t.Parallel()
	for seed := range 2 {
		first := simulate(t, simulationKeys(t), seed, nil)
		if first != simulate(t, simulationKeys(t), seed, nil) {
			t.Errorf("seed %d ran differently the second time", seed)
		}
	}
}

func simulationKeys(t *testing.T) [2]*nodetest.Cluster {
	return [2]*nodetest.Cluster{
		nodetest.New(t, nodetest.Counts{wire.Replica: 3, wire.Tap: 2}),
		nodetest.New(t, nodetest.Counts{wire.Replica: 5, wire.Tap: 2}),
	}
}

// A schedule is a cluster with random work and random faults.
type schedule struct {
	*cluster
	calm        bool    // no more faults are injected
	idle        bool    // no more records or blobs are written
	fenceChance float64 // how often a seal fences a lane that is not silent
	writers     [2]*simLane
	backups     [][]*disktest.Disk
}

// simulate runs one schedule, and returns a hash of its events.
func simulate(t *testing.T, keys [2]*nodetest.Cluster, seed int, logf func(string, ...any)) uint64 {
	return startSchedule(t, keys, seed, logf, false).play(seed)
}

// simulateSceptics is like simulate, with replicas that sign their reports and believe only what is proved.
func simulateSceptics(t *testing.T, keys [2]*nodetest.Cluster, seed int, logf func(string, ...any)) uint64 {
	return startSchedule(t, keys, seed, logf, true).play(seed)
}

func (s *schedule) play(seed int) uint64 {
	defer s.stop()
	s.run(200 * time.Millisecond)
	s.injectFaults(12 * time.Second)
	s.recover()
	if seed%8 < 2 {
		s.loseDisks()
	}
	return s.trace
}

// startSchedule starts the replicas and the taps. The caller must stop them.
func startSchedule(t *testing.T, keys [2]*nodetest.Cluster, seed int, logf func(string, ...any), sceptical bool) *schedule {
	s := new(schedule)
	s.cluster = newCluster(keys[seed%2], uint64(seed), func(format string, args ...any) {
		t.Fatalf("seed %d, at %v: %s\nto see it: go test ./internal/replica/lanes -v -run TestSimulation -seed %d", seed, s.now, fmt.Sprintf(format, args...), seed)
	})
	s.sceptical = sceptical
	s.logf, s.onStart, s.backups = logf, s.work, make([][]*disktest.Disk, len(s.replicas))
	for _, r := range s.replicas {
		s.start(r)
	}
	for tap := range s.writers {
		s.writers[tap] = s.open(tap, 1)
		s.serveClients(tap)
	}
	return s
}

func pick[T any](w *world, from ...T) T { return from[w.rand.IntN(len(from))] }

// serveClients does what a tap does: it writes records, and opens a new lane when its writer is dead or fenced.
func (s *schedule) serveClients(tap int) {
	switch l := s.writers[tap]; {
	case l.dead || l.Fenced() || l.ended:
		if !l.Fenced() && !l.dead && s.chance(0.9) {
			s.write(l, 1) // the tap has not yet learnt that its lane is closed
			break
		}
		l.kill()
		s.writers[tap] = s.open(tap, l.Lane().Number+1)
	case !s.idle && l.Err(s.now) == nil && s.now >= l.resumes:
		s.write(l, pick(s.world, 1, 1, 2, 5, 20, 150))
	}
	s.in(s.upTo(400*time.Millisecond), func() { s.serveClients(tap) })
}

// work starts the tasks by which a replica seals, stores blobs, prunes, scrubs and reads at random times.
func (s *schedule) work(r *replica) {
	inc := r.inc
	every := func(longest time.Duration, do func()) {
		r.every(longest, func() {
			if inc.ready() {
				do()
			}
		})
	}
	every(4*time.Second, func() {
		if r == s.liar { // its own seals are the subject of the simulation in package rules
			return
		}
		s.seal(r, func(l *simLane, silent time.Duration) bool {
			return !slices.Contains(s.writers[:], l) || !s.calm && (silent > time.Second || s.chance(s.fenceChance))
		})
	})
	every(3*time.Second, func() {
		if !s.idle && r != s.liar {
			s.putBlobs(r, pick(s.world, Permanent, s.epoch+1, s.epoch+1))
		}
	})
	every(5*time.Second, func() {
		for _, l := range s.lanes {
			if l.ended {
				inc.raiseFlags([]wire.Head{l.last()}, closedAt)
			}
			if head := pick(s.world, l.sealed...); !s.idle && s.chance(0.5) {
				l.pruned = max(l.pruned, head.Size)
				inc.raiseFlags([]wire.Head{head}, prunedTo)
			}
		}
		if through := s.epoch / 2; !s.idle {
			s.dropped = max(s.dropped, through)
			inc.dropBlobs(through)
		}
		if s.calm || s.chance(0.3) {
			inc.scrub(context.Background(), unlimited)
		}
	})
	every(time.Second, func() { s.read(inc, pick(s.world, s.lanes...)) })
}

// read asks for a random sealed record. It may fail, but must not be wrong.
func (s *schedule) read(inc *incarnation, l *simLane) error {
	head := l.last()
	if head.Size == 0 {
		return nil
	}
	index := s.rand.Uint64N(head.Size)
	q, want := query{&head, pb.Prove_INDEX, index, nil}, l.history.records[index]
	if want.Size > 0 && want.Kind == wire.FrameRecord {
		q.by, q.k = pb.Prove_BYTE, want.Totals.Bytes-1
	} else if want.Size > 0 {
		q.by, q.k = pb.Prove_EXCHANGE, want.Totals.Exchanges-1
	}
	proof, err := inc.prove(context.Background(), q)
	switch {
	case errors.Is(err, ErrPruned) && index < l.pruned:
		return nil
	case errors.Is(err, ErrPruned) || errors.Is(err, ErrFenced) || err == nil && (proof.Index != index || proof.Record != want):
		s.fatalf("record %d of %s reads as record %d, with error %v", index, l.Lane(), proof.Index, err)
	}
	return err
}

// injectFaults runs the cluster for d, under random faults. Each schedule draws its own mix
// of faults, since a bug often shows only if one kind is present and another is absent.
func (s *schedule) injectFaults(d time.Duration) {
	s.loss, s.delayed = pick(s.world, 0, 0, 0.003, 0.03), pick(s.world, 0, 0.01, 0.05, 0.2)
	s.antiEntropy, s.fenceChance = s.chance(0.6), pick(s.world, 0, 0.1, 0.6)
	var faults []func(*replica)
	for len(faults) == 0 {
		for _, fault := range []func(*replica){s.restart, s.tamper, s.tamper, s.blackout, s.pause, s.failDisk, s.failSync, s.swapDisk, s.fillDisk, s.rot, s.partition, s.partition, s.isolateTap, s.killTap} {
			if s.chance(0.5) {
				faults = append(faults, fault)
			}
		}
	}
	// The worst time to lose a disk is just after it was counted on.
	tamperChance := pick(s.world, 0, 0.002, 0.02, 0.06)
	s.slow = pick(s.world, nil, nil, nil, inventory,
		&pb.Question{Kind: new(pb.Question_Hello)}, &pb.Question{Kind: new(pb.Question_Survey)},
		&pb.Question{Kind: new(pb.Question_Hold)}, &pb.Question{Kind: new(pb.Question_PutBlobs)})
	s.onReply = func(r *replica, slow bool) {
		if s.chance(tamperChance) || slow && s.chance(0.15) {
			s.in(0, func() { s.tamper(r) })
		}
	}
	// A tap that never hears from one replica never hears that it was fenced there.
	for _, l := range s.writers {
		if s.chance(0.4) {
			s.partitionFor(d, l.node, s.rand.IntN(len(s.replicas)))
		}
	}
	gap := pick(s.world, 200*time.Millisecond, 600*time.Millisecond, 2*time.Second)
	for end := s.now + d; s.now < end; s.run(s.upTo(gap)) {
		r := pick(s.world, s.replicas...)
		if s.chance(0.3) {
			s.backups[r.index] = append(s.backups[r.index], r.disk.Copy())
		}
		pick(s.world, faults...)(r)
	}
}

// span returns a random duration for a fault.
func (s *schedule) span() time.Duration {
	return s.upTo(pick(s.world, 10*time.Millisecond, 300*time.Millisecond, 2*time.Second))
}

func (s *schedule) restart(r *replica) {
	s.log("replica %d is killed", r.index)
	s.crash(r)
	if s.chance(0.7) {
		r.disk.LosePower(s.rand)
	}
	was := r.process
	s.in(s.span(), func() {
		if r.process == was {
			s.start(r)
		}
	})
}

// blackout sometimes restarts all replicas at once.
func (s *schedule) blackout(*replica) {
	if s.chance(0.4) {
		for _, r := range s.replicas {
			s.restart(r)
		}
	}
}

// spoil marks r's disk as bad and returns true, unless that would make the bad disks a majority.
func (s *schedule) spoil(r *replica) bool {
	bad := 1
	for _, other := range s.replicas {
		if other.bad && other != r {
			bad++
		}
	}
	if bad > len(s.replicas)/2 || s.calm || s.liar != nil { // a liar and a lost disk would be two faults
		return false
	}
	r.bad, r.fresh = true, false
	return true
}

// tamper restarts r on an old or empty disk.
func (s *schedule) tamper(r *replica) {
	if s.spoil(r) {
		s.log("replica %d gets an old or empty disk", r.index)
		s.restart(r)
		r.disk = disktest.New()
		if len(s.backups[r.index]) > 0 && s.chance(0.5) {
			r.disk = pick(s.world, s.backups[r.index]...).Copy()
		}
	}
}

// rot flips a few bits on r's disk.
func (s *schedule) rot(r *replica) {
	if files, _ := r.disk.List(); len(files) > 0 && s.spoil(r) {
		for range 1 + s.rand.IntN(3) {
			file := pick(s.world, files...)
			s.log("replica %d has a bit flipped in %s", r.index, file)
			r.rotten = true
			r.disk.Flip(file, s.rand.IntN(pick(s.world, 1<<8, 1<<14, 1<<20)))
		}
		if s.chance(0.5) {
			s.restart(r)
		}
	}
}

func (s *schedule) pause(r *replica) {
	s.log("replica %d is paused", r.index)
	r.resumes = max(r.resumes, s.now+s.span())
}

func (s *schedule) failDisk(r *replica) {
	s.log("replica %d is about to have its disk fail", r.index)
	r.disk.FailAfter(s.rand.IntN(20), s.chance(0.5))
	if p := r.process; s.chance(0.5) {
		s.in(s.upTo(time.Second), func() {
			if r.process == p {
				s.restart(r)
			}
		})
	}
}

func (s *schedule) fillDisk(r *replica) {
	s.log("replica %d has a full disk", r.index)
	d := r.disk
	d.SetFree(pick[uint64](s.world, 0, 4<<10))
	s.in(s.span(), func() { d.SetFree(1 << 30) })
}

func (s *schedule) partitionFor(d time.Duration, from, to int) {
	s.log("nothing goes from %d to %d for %v", from, to, d)
	s.partitioned[[2]int{from, to}] = true
	s.in(d, func() { delete(s.partitioned, [2]int{from, to}) })
}

func (s *schedule) partition(r *replica) {
	d, out, in := 2*s.span(), s.chance(0.7), s.chance(0.7)
	for node := range len(s.replicas) + len(s.writers) {
		if node != r.index && s.chance(0.5) {
			if out {
				s.partitionFor(d, r.index, node)
			}
			if in {
				s.partitionFor(d, node, r.index)
			}
		}
	}
}

func (s *schedule) isolateTap(*replica) {
	tap := pick(s.world, s.writers[:]...).node
	for _, r := range s.replicas {
		if s.chance(0.6) {
			s.partitionFor(2*s.span(), tap, r.index)
		}
	}
}

func (s *schedule) killTap(*replica) {
	if l := pick(s.world, s.writers[:]...); s.chance(0.3) {
		s.log("the writer of %s is killed", l.Lane())
		l.kill()
	} else {
		l.resumes = max(l.resumes, s.now+s.span())
	}
}

// recover ends the faults, and requires that everything heals by itself.
func (s *schedule) recover() {
	s.log("the faults end")
	s.calm, s.antiEntropy, s.onReply, s.slow, s.loss, s.delayed = true, true, nil, nil, 0, 0
	for _, r := range s.replicas {
		r.disk.FailAfter(-1, false)
		if r.bad && !r.fresh && r.inc != nil {
			s.restart(r) // this test counts a disk as good again only after a restart
		}
	}
	s.run(time.Second)
	s.idle = true
	for deadline := s.now + time.Minute; s.unhealed() != nil; s.run(500 * time.Millisecond) {
		if s.now > deadline {
			s.fatalf("a minute after the last fault, %v", s.unhealed())
		}
	}
	reads := 0
	for _, r := range s.replicas {
		r.spawn(func() {
			for _, l := range s.lanes {
				if err := s.read(r.inc, l); err != nil {
					s.fatalf("after the last fault, replica %d cannot read %s: %v%s", r.index, l.Lane(), err, s.describe(l))
				}
			}
			reads++
		})
	}
	s.run(2 * time.Second)
	if reads < len(s.replicas) {
		s.fatalf("after the last fault, a read hangs")
	}
	for _, r := range s.replicas {
		if err := errors.Join(r.inc.logStore.Sync(), s.fsck(r)); err != nil {
			s.fatalf("after the last fault, the disk of replica %d is not clean: %v", r.index, err)
		}
	}
}

func (c *cluster) fsck(r *replica) error {
	report, err := logstore.Check(r.disk, c.keys.Accord, smallLimits.journal)
	_, problems, inBlobs := blob.Check(r.disk)
	return errors.Join(slices.Concat(report.Problems, problems, []error{err, inBlobs})...)
}

// unhealed returns nil once all records are sealed and every replica holds everything, and otherwise says what is missing.
func (s *schedule) unhealed() error {
	for _, l := range s.writers {
		if l.dead || l.Err(s.now) != nil || l.ended || l.last().Size < l.Size() || l.Committed() < l.Size() {
			return fmt.Errorf("%s has %d records, of which %d are committed and %d sealed", l.Lane(), l.Size(), l.Committed(), l.last().Size)
		}
	}
	for _, r := range s.replicas {
		if !r.ready() || r.bad || r.resumes > s.now {
			return fmt.Errorf("replica %d has not caught up", r.index)
		}
		for _, l := range s.lanes {
			state, _ := r.inc.logStore.Lane(l.Lane())
			if !slices.Contains(s.writers[:], l) && state.End == nil || state.Head != l.last() && !state.Gone() {
				return fmt.Errorf("replica %d has %s at %d, and not as it was sealed, at %d", r.index, l.Lane(), state.Head.Size, l.last().Size)
			}
		}
		for _, stored := range s.blobs {
			if want := stored.epoch == Permanent || stored.epoch > s.dropped; want && !r.inc.blobs.Has(stored.epoch, stored.hash) {
				return fmt.Errorf("replica %d lacks a blob of epoch %d", r.index, stored.epoch)
			}
		}
	}
	return nil
}
