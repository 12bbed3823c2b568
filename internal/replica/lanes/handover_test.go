package lanes

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/replica/handover"
	"github.com/tapseal/tapseal/internal/replica/lanes/logstore"
	"github.com/tapseal/tapseal/internal/replica/lanes/tile"
	"github.com/tapseal/tapseal/test/support/disktest"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

const longStopSchedules = 120

// TestCleanStops runs schedules in which replicas stop cleanly, and start again out of reach of some
// others, on the right disk or a wrong one. Even seeds have three replicas, and odd ones five.
func TestCleanStops(t *testing.T) {
	n := longtest.Pick(2, longStopSchedules)
	if *schedules > 0 {
		n = *schedules
	}
	keys := simulationKeys(t)
	if *oneSeed >= 0 {
		simulateStops(t, keys, *oneSeed, t.Logf)
		return
	}
	var resumed, wrongDisks atomic.Int64
	t.Cleanup(func() {
		t.Logf("%d starts resumed, and %d had a disk that was tampered with", resumed.Load(), wrongDisks.Load())
	})
	workers := runtime.GOMAXPROCS(0)
	for worker := range workers {
		t.Run(fmt.Sprint(worker), func(share *testing.T) {
			share.Parallel()
			for seed := worker; seed < n && !t.Failed(); seed += workers {
				s := simulateStops(share, keys, seed, nil)
				resumed.Add(s.resumed)
				wrongDisks.Add(s.wrongDisks)
			}
		})
	}
}

func TestCleanStopsCatchPlantedFaults(t *testing.T) {
	const shared = "../handover/handover.go"
	for _, p := range []struct{ name, file, right, wrong string }{
		{"redeem any token", shared, "latest && token != 0 && token == h.token", "latest && h != nil"},
		{"redeem a token twice", shared, "h.token = 0 //", "//"},
		{"one holder of five", shared, "return n / 2", "return 1"},
		{"ignore the digest", shared, "note.Digest != digest()", "false"},
		{"ignore a later incarnation number", "handover.go", "r.Incarnations[inc.me] > inc.predecessor.number", "false"},
		{"ignore damaged tiles", "handover.go", "len(inc.damagedTiles()) > 0", "false"},
		{"leave the blobs out of the digest", "handover.go", "sha256.Sum256(data)", "sha256.Sum256(data[:len(lanes)])"},
	} {
		t.Run(p.name, func(t *testing.T) {
			longtest.WantCaught(t, p.file, p.right, p.wrong, "-run=^TestCleanStops$", fmt.Sprint("-schedules=", longStopSchedules))
		})
	}
}

// A stopSchedule checks, beyond all that a schedule does, that a replica resumes only from its very last state.
type stopSchedule struct {
	*schedule
	seen  map[*replica]*incarnation // the last that became ready
	stops map[*replica]stop         // the last clean one, if no incarnation has been ready since

	resumed, wrongDisks int64
}

type stop struct {
	contents string
	bad      bool // its disk had been damaged while it ran
}

func simulateStops(t *testing.T, keys [2]*nodetest.Cluster, seed int, logf func(string, ...any)) *stopSchedule {
	s := &stopSchedule{schedule: new(schedule), seen: map[*replica]*incarnation{}, stops: map[*replica]stop{}}
	s.cluster = newCluster(keys[seed%2], uint64(seed), func(format string, args ...any) {
		t.Fatalf("seed %d, at %v: %s\nto see it: go test ./internal/replica/lanes -v -run 'TestCleanStops$' -seed %d", seed, s.now, fmt.Sprintf(format, args...), seed)
	})
	defer s.stop()
	s.logf, s.onStart, s.backups = logf, s.work, make([][]*disktest.Disk, len(s.replicas))
	s.after = func() { s.checkResumptions(); s.check() }
	for _, r := range s.replicas {
		s.start(r)
	}
	for tap := range s.writers {
		s.writers[tap] = s.open(tap, 1)
		s.serveClients(tap)
	}
	s.run(time.Second)
	s.restartSurvivorsInTurn()
	s.loss, s.delayed = pick(s.world, 0, 0, 0.01), pick(s.world, 0, 0, 0.05)
	s.antiEntropy = s.chance(0.3) // it soon tells a holder of an incarnation number that was registered elsewhere, which hides faults
	for range 3 {
		r := pick(s.world, s.replicas...)
		for range 6 {
			s.stopAndStart(r)
		}
	}
	s.recover()
	return s
}

// contents describes what an incarnation holds, without the digest that is under test.
func contents(inc *incarnation) (text string) {
	for _, id := range inc.logStore.Lanes() {
		if state, _ := inc.logStore.Lane(id); !state.Gone() && (state.Head.Size > 0 || state.Flags != logstore.Flags{}) {
			text += fmt.Sprintf("%s at %d, fenced %v, closed %v; ", id, state.Head.Size, state.Fenced, state.End != nil)
		}
	}
	for _, s := range inc.blobs.Summaries() {
		text += fmt.Sprintf("%d blobs of epoch %d; ", len(inc.blobs.List(s.Epoch)), s.Epoch)
	}
	return text
}

func (s *stopSchedule) checkResumptions() {
	for _, r := range s.replicas {
		inc := r.inc
		if inc == nil || !inc.ready() || s.seen[r] == inc {
			continue
		}
		last, stopped := s.stops[r]
		s.seen[r] = inc
		delete(s.stops, r)
		if inc.number.Load() != inc.predecessor.number {
			continue // it caught up
		}
		s.resumed++
		switch {
		case !stopped:
			s.fatalf("replica %d resumed, though it has served since its last clean stop", r.index)
		case contents(inc) != last.contents:
			s.fatalf("replica %d resumed with\n%s\nbut stopped with\n%s", r.index, contents(inc), last.contents)
		case len(inc.logStore.Scan()) > 0:
			s.fatalf("replica %d resumed with a damaged tile", r.index)
		}
		r.bad, r.fresh = last.bad, !last.bad
	}
}

// stopCleanly does what a replica does on SIGTERM, and keeps a copy of the disk that this leaves.
func (s *stopSchedule) stopCleanly(r *replica) {
	inc := r.inc
	s.crash(r)
	if inc == nil || inc.logStore.Err() != nil {
		return
	}
	s.log("replica %d stops cleanly", r.index)
	if inc.ready() {
		s.stops[r] = stop{contents(inc), r.bad}
	}
	inc.end(errors.New("stopped"))
	p, done := &process{world: s.world}, false
	r.process, inc.net = p, cable{p, r.index, s.serve}
	p.spawn(func() {
		s.log("replica %d has handed over: %v", r.index, inc.handOver(context.Background()))
		done = true
	})
	for !done {
		s.run(10 * time.Millisecond)
	}
	r.disk.LosePower(s.rand)
	s.backups[r.index] = append(s.backups[r.index], r.disk.Copy())
}

// restartSurvivorsInTurn requires that a bare majority can do without the rest, through clean restarts.
func (s *stopSchedule) restartSurvivorsInTurn() {
	order := slices.Clone(s.replicas)
	s.rand.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	dead, survivors := order[:len(order)/2], order[len(order)/2:]
	for _, r := range dead {
		s.crash(r)
	}
	for _, r := range slices.Concat(survivors, survivors) {
		s.stopCleanly(r)
		s.start(r)
		for s.chance(0.4) { // it is stopped again, at any point of its start
			s.run(s.upTo(20 * time.Millisecond))
			s.stopCleanly(r)
			s.start(r)
		}
		s.run(300 * time.Millisecond)
		if !r.ready() {
			_, err := r.inc.readNote()
			s.fatalf("replica %d did not resume from a clean stop; reading its note gives %v", r.index, err)
		}
	}
	for _, r := range dead {
		s.start(r)
	}
	s.run(500 * time.Millisecond)
}

// stopAndStart ends a replica in some way, may tamper with its disk, and starts it out of reach of some others.
func (s *stopSchedule) stopAndStart(r *replica) {
	if files, _ := r.disk.List(); r.ready() && s.chance(0.1) && s.spoil(r) {
		s.log("replica %d has a bit flipped while it runs", r.index)
		r.disk.Flip(pick(s.world, files...), s.rand.IntN(1<<14))
	}
	killed := s.chance(0.35)
	if killed {
		s.log("replica %d is killed", r.index)
		s.crash(r)
		r.disk.LosePower(s.rand)
	} else {
		s.stopCleanly(r)
	}
	if len(s.backups[r.index]) > 0 && (killed || s.chance(0.4)) && s.spoil(r) {
		s.wrongDisks++
		s.spoilStopped(r, killed)
	}
	if s.chance(0.1) {
		s.restart(s.replicas[(r.index+1+s.rand.IntN(len(s.replicas)-1))%len(s.replicas)])
	}

	const apart = 2500 * time.Millisecond // long enough for one attempt to catch up, and one to resume
	away := pick(s.world, 0, len(s.replicas)/2-1, len(s.replicas)/2, len(s.replicas)/2)
	for _, other := range s.partitionOrder(r, killed)[:away] {
		s.partitionFor(apart, r.index, other)
		s.partitionFor(apart, other, r.index)
	}
	s.start(r)
	if s.chance(0.15) {
		s.run(s.upTo(pick(s.world, 20*time.Millisecond, apart)))
		s.stopCleanly(r)
		s.start(r)
	}
	if away > 0 {
		s.run(apart)
	}
	s.run(s.upTo(500 * time.Millisecond))
}

// partitionOrder returns the other replicas in a random order, which is often the worst one. After a clean stop,
// that keeps the start from the holders of its tokens. After a kill, it leaves a restored copy only its holders.
func (s *stopSchedule) partitionOrder(r *replica, killed bool) []int {
	var note handover.Note
	if data, err := disk.ReadFile(r.disk, handover.File); err == nil && s.chance(0.6) {
		json.Unmarshal(data, &note) // a damaged one names nobody
	}
	var holders, rest []int
	for _, i := range s.rand.Perm(len(s.replicas)) {
		if _, holds := note.Tokens[i]; holds && i != r.index {
			holders = append(holders, i)
		} else if i != r.index {
			rest = append(rest, i)
		}
	}
	if killed {
		return append(rest, holders...)
	}
	return append(holders, rest...)
}

// spoilStopped gives a replica the disk of an earlier clean stop, or one file of that, or damages a file.
func (s *stopSchedule) spoilStopped(r *replica, killed bool) {
	backups := s.backups[r.index]
	old := pick(s.world, backups...)
	files, _ := r.disk.List()
	tiles := slices.DeleteFunc(slices.Clone(files), func(file string) bool {
		_, _, isTiles := tile.Span(file)
		return !isTiles
	})
	if len(tiles) > 0 && s.chance(0.4) { // most files are blobs
		files = tiles
	}
	file := pick(s.world, files...)
	switch how := s.rand.IntN(4); {
	case killed:
		s.log("replica %d gets the disk of its last clean stop", r.index)
		r.disk = backups[len(backups)-1].Copy()
	case how == 0:
		s.log("replica %d gets the disk of some clean stop", r.index)
		r.disk = old.Copy()
	case how == 1:
		s.log("replica %d gets an old copy of %s, or loses it", r.index, file)
		r.disk.Remove(file)
		if data, err := disk.ReadFile(old, file); err == nil {
			disk.Replace(r.disk, file, data)
		}
	default:
		s.log("replica %d has a bit flipped in %s", r.index, file)
		r.disk.Flip(file, s.rand.IntN(pick(s.world, 1<<8, 1<<14, 1<<20)))
	}
}

func TestAFailedReadOfTheNoteIsRetried(t *testing.T) {
	s := newScript(t, 3)
	s.append(300, A, B, C)
	s.crash(s.replica(C))
	r := s.replica(A)
	stops := &stopSchedule{schedule: &schedule{cluster: s.cluster, backups: make([][]*disktest.Disk, 3)}, stops: map[*replica]stop{}}
	stops.stopCleanly(r)
	r.disk.FailReads(handover.File, syscall.EMFILE)
	s.start(r)
	s.wait()
	s.want(!r.ready(), "it resumed without its note")
	r.disk.FailReads("", nil)
	s.wait()
	s.want(r.ready(), "it should resume once it can read its note")
}
