package lanes

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/core/tap/lanewriter"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/replica/lanes/tile"
	"github.com/tapseal/tapseal/test/support/disktest"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// A script drives the simulated cluster by hand, through one execution that a simpler design would get wrong.
// Replicas run no anti-entropy unless the script turns it on.
type script struct {
	*cluster
	*simLane
	t *testing.T
}

const A, B, C, D, E = 0, 1, 2, 3, 4

func newScript(t *testing.T, replicas int) script {
	t.Parallel()
	s := script{cluster: newCluster(nodetest.New(t, nodetest.Counts{wire.Replica: replicas}), 1, t.Fatalf), t: t}
	t.Cleanup(s.cluster.stop)
	s.cluster.logf, s.antiEntropy = t.Logf, false
	for _, r := range s.cluster.replicas {
		s.start(r)
	}
	s.simLane = s.open(0, 1)
	s.wait()
	return s
}

// wait lets everything happen that can, timeouts included.
func (s script) wait() { s.cluster.run(5 * time.Second) }

func (s script) replica(i int) *replica { return s.cluster.replicas[i] }

// reach lets a node exchange messages with the given replicas, and no others.
func (s script) reach(node int, replicas ...int) {
	for i := range s.cluster.replicas {
		s.cluster.partitioned[[2]int{node, i}], s.cluster.partitioned[[2]int{i, node}] = !slices.Contains(replicas, i), !slices.Contains(replicas, i)
	}
}

// append writes records while the tap reaches only the given replicas.
func (s script) append(n int, replicas ...int) {
	s.reach(s.node, replicas...)
	s.write(s.simLane, n)
	s.wait()
}

func (s script) wipe(i int) {
	s.replica(i).disk = disktest.New()
	s.start(s.replica(i))
}

// on runs do as a task of a replica, and waits for it.
func (s script) on(i int, do func(*incarnation) error) error {
	r, err := s.replica(i), errors.New("it never returned")
	r.spawn(func() { err = do(r.inc) })
	s.cluster.run(30 * time.Second)
	return err
}

// sealAt has replica i seal an epoch, and close the lane if closing is set.
func (s script) sealAt(i int, closing bool) error {
	return s.on(i, func(*incarnation) error {
		return s.seal(s.replica(i), func(*simLane, time.Duration) bool { return closing })
	})
}

// holds returns how many of the lane's records replica i has.
func (s script) holds(i int) uint64 {
	state, _ := s.replica(i).inc.logStore.Lane(s.Lane())
	return state.Head.Size
}

func (s script) want(ok bool, otherwise string) {
	s.t.Helper()
	if !ok {
		s.t.Fatal(otherwise + s.describe(s.simLane))
	}
}

// readAll checks every sealed record, as one replica gives it.
func (s script) readAll(i int) {
	s.t.Helper()
	head := s.last()
	must(s.t, s.on(i, func(inc *incarnation) error {
		for index := range head.Size {
			proof, err := inc.prove(context.Background(), query{&head, pb.Prove_INDEX, index, nil})
			if err != nil {
				return err
			}
			if proof.Record != s.history.records[index] {
				return errors.New("a wrong record")
			}
		}
		return nil
	}))
}

func TestAnAckDoesNotOutliveItsDisk(t *testing.T) {
	s := newScript(t, 3)
	s.append(3, B)
	s.reach(s.node)
	s.wipe(B)
	s.wait()
	s.want(s.replica(B).ready() && s.holds(B) == 0, "B should have caught up, from two replicas that lack the batch")
	s.append(0, C)
	s.want(s.holds(C) == 3 && s.Committed() == 0, "the tap would release on C's copy alone")
	s.append(0, B, C)
	s.want(s.Committed() == 3, "the tap should have sent the batch to B again")
}

func TestABlobsAckDoesNotOutliveItsDisk(t *testing.T) {
	s := newScript(t, 5)
	// A's question to C is held up for longer than it takes B to answer, lose its disk and catch up.
	r := s.replica(A)
	r.inc.net = cable{r.process, A, func(from, to int, q *pb.Question, answer func(*pb.Answer)) {
		s.cluster.in(map[int]time.Duration{C: time.Second}[to], func() { s.serve(from, to, q, answer) })
	}}
	s.reach(A, B, C)
	r.spawn(func() { s.putBlobs(r, 1) })
	s.cluster.run(100 * time.Millisecond)
	s.reach(A, C)
	s.wipe(B)
	s.wait()
	s.want(s.replica(B).ready() && len(s.cluster.blobs) == 0, "blobs that two of five hold were confirmed")
}

func TestTwoEmptyReplicasDoNotVouchForEachOther(t *testing.T) {
	s := newScript(t, 5)
	s.append(3, A, B, C)
	s.want(s.Committed() == 3, "three of five should commit")
	s.reach(s.node)
	s.reach(C)
	s.wipe(A)
	s.wipe(B)
	s.wait()
	s.want(!s.replica(A).ready() && !s.replica(B).ready(), "a replica caught up without the batch's last holder")
	s.reach(C, A, B, D, E)
	s.wait()
	s.want(s.replica(A).ready() && s.holds(A) == 3 && s.holds(B) == 3, "both should have copied the batch from C")
}

func TestADeadTapsLastBatchCannotTurnUpAfterTheClose(t *testing.T) {
	s := newScript(t, 3)
	s.append(300, A, B, C)
	s.append(4, C)
	late, _ := s.replica(C).inc.logStore.Lane(s.Lane())
	s.simLane.kill()
	s.reach(C)
	must(t, s.sealAt(A, true))
	s.want(s.last().Size == 300 && s.holds(C) == 304, "the lane should close without C's batch")

	s.reach(C, A, B)
	s.antiEntropy = true
	s.wait()
	for i := range 3 {
		s.want(s.holds(i) == 300, "a replica kept or took the batch beyond the close")
		err := s.on(i, func(inc *incarnation) error {
			_, err := inc.prove(context.Background(), query{&late.Head, pb.Prove_INDEX, 302, nil})
			return err
		})
		s.want(errors.Is(err, ErrFenced), "a record beyond the close was served")
	}
	s.readAll(C)
}

func TestAFencedTapCommitsNothingMore(t *testing.T) {
	s := newScript(t, 3)
	s.append(3, A, B, C)
	s.reach(C)
	s.reach(s.node)
	s.on(A, func(inc *incarnation) error {
		_, err := inc.cut(context.Background(), []Edge{{Previous: s.last(), Fence: true}})
		return err
	})
	for _, i := range []int{A, B, C} {
		s.replica(i).disk.LosePower(s.cluster.rand)
		s.start(s.replica(i))
	}
	s.reach(C, A, B)
	s.wait()
	s.append(1, A, B, C)
	s.want(s.Committed() == 3 && s.Err(s.cluster.now) == lanewriter.ErrFenced, "the fence did not survive a power loss")
}

func TestOnePartitionedReplicaDoesNotFindALaneSilent(t *testing.T) {
	s := newScript(t, 3)
	s.reach(s.node, A, B)
	var heartbeat func()
	heartbeat = func() { s.write(s.simLane, 1); s.simLane.in(250*time.Millisecond, heartbeat) }
	heartbeat()
	silence := func() (silent time.Duration) {
		must(t, s.on(C, func(inc *incarnation) error {
			all, _, err := inc.silences(context.Background(), []wire.LaneID{s.Lane()})
			silent = slices.Max(append(all, 0))
			return err
		}))
		return silent
	}
	for range 3 {
		s.want(silence() < time.Second, "C took its own isolation for the tap's silence")
	}
	s.simLane.kill()
	s.wait()
	s.want(silence() > 4*time.Second, "a dead tap should be found silent")
}

func TestARefusedTapIsNotSilent(t *testing.T) {
	s := newScript(t, 3)
	for _, r := range s.cluster.replicas {
		r.inc.Admit = func(wire.LaneID) error { return errors.New("the seal is overdue") }
	}
	s.append(1, A, B, C)
	s.want(s.Err(s.cluster.now) == lanewriter.ErrNoMajority && s.holds(A) == 0, "the tap should refuse")
	silence, _ := s.replica(A).inc.silence(s.Lane())
	s.want(silence < time.Second, "time for which it was refused counts as silence")
	s.replica(A).inc.Admit, s.replica(B).inc.Admit = nil, nil
	s.wait()
	s.want(s.Err(s.cluster.now) == nil && s.Committed() == 1, "the tap should resume by itself")
}

func TestWipedReplicasDoNotStartAfresh(t *testing.T) {
	s := newScript(t, 3)
	for i := range 3 {
		s.wipe(i)
	}
	s.wait()
	s.want(!s.replica(A).ready() && !s.replica(B).ready() && !s.replica(C).ready(), "a replica serves with no genesis")
}

// Venafi's certificate log, 2017: a restored backup published a tree that contradicted an earlier one.
func TestARestoredBackupDoesNotRewindALane(t *testing.T) {
	s := newScript(t, 3)
	s.append(300, A, B, C)
	backup := s.replica(A).disk.Copy()
	s.append(300, A, B)
	s.simLane.kill()
	s.crash(s.replica(B))
	s.replica(A).disk = backup
	s.start(s.replica(A))
	s.wait()
	s.want(s.sealAt(C, true) != nil, "a backup and a replica that lags made a majority")
	s.start(s.replica(B))
	s.wait()
	s.reach(B)
	must(t, s.sealAt(C, true))
	s.want(s.last().Size == 600, "the lane was rewound")
	s.readAll(A)
}

// A backup is copied in, and the power fails before the kernel has written it out. The replica had
// caught up in between, so the others were free to lose their copies.
func TestWhatWasRestoredSurvivesAPowerLossOnceTheReplicaHasCaughtUp(t *testing.T) {
	s := newScript(t, 3)
	s.append(1000, A, B, C)
	must(t, s.on(A, func(*incarnation) error { return s.putBlobs(s.replica(A), Permanent) }))
	r := s.replica(A)
	for range 20 { // a power loss spares some unsynced writes
		must(t, r.inc.logStore.Snapshot())
		restored := disktest.New()
		files, _ := r.disk.List()
		for _, file := range files {
			data, err := disk.ReadFile(r.disk, file)
			must(t, errors.Join(err, restored.Write(file, 0, data)))
		}
		r.disk = restored
		s.start(r)
		s.wait()
		s.want(r.ready(), "it should have caught up")

		s.crash(r)
		r.disk.LosePower(s.cluster.rand)
		s.start(r) // and has yet to hear from anyone
		for _, stored := range s.cluster.blobs {
			_, whole := r.inc.blobs.Get(stored.epoch, stored.hash)
			s.want(whole, "a blob that it vouched for is gone")
		}
		s.want(len(r.inc.damagedTiles()) == 0, "records that it vouched for are gone")
		s.wait()
	}
}

// Yeti's certificate log, 2021: one bit flipped in a leaf hash, and every later root was built on it.
func TestAFlippedBitIsNeverServedAndIsRepaired(t *testing.T) {
	tiles := func(r *replica) string {
		files, _ := r.disk.List()
		return files[slices.IndexFunc(files, func(name string) bool { return strings.HasSuffix(name, tile.Suffix) })]
	}
	for name, flip := range map[string]func(script, *replica){
		"on the disk": func(_ script, r *replica) { r.disk.Flip(tiles(r), 8*(tile.Bytes+5000)) },
		"in memory, under a good checksum": func(s script, r *replica) {
			// While the next tile is unreadable, RepairTile cannot check a copy against it, and accepts a wrong one.
			_, tree := r.inc.logStore.Lane(s.Lane())
			data, _ := tree.Tile(1)
			data[5000] ^= 1
			r.disk.Flip(tiles(r), 8*2*tile.Bytes)
			tree.RepairTile(1, data)
			r.disk.Flip(tiles(r), 8*2*tile.Bytes)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 3)
			s.append(1000, A, B, C)
			must(t, s.sealAt(A, false))
			r := s.replica(A)
			must(t, r.inc.logStore.Snapshot())
			flip(s, r)
			s.want(s.fsck(r) != nil, "fsck missed the flipped bit")
			s.readAll(A)
			r.inc.scrub(context.Background(), unlimited)
			s.antiEntropy = true
			s.wait()
			must(t, s.fsck(r))
			s.reach(A)
			s.readAll(A)
		})
	}
}

func TestDamageInRecordsThatNobodyElseHasDoesNotStopSealing(t *testing.T) {
	s := newScript(t, 3)
	s.append(100, A, B, C)
	s.append(190, A)
	s.simLane.kill()
	r := s.replica(A)
	must(t, r.inc.logStore.Snapshot())
	files, _ := r.disk.List()
	r.disk.Flip(files[slices.IndexFunc(files, func(name string) bool { return strings.HasSuffix(name, tile.Suffix) })], 0)
	s.antiEntropy = true
	s.cluster.run(15 * time.Second)
	s.reach(C)
	must(t, s.sealAt(A, true))
	s.readAll(A)
}

// Mammoth's certificate log, 2024: its disk filled, and it corrupted itself.
func TestAFullDiskCostsOnlyTime(t *testing.T) {
	s := newScript(t, 3)
	s.append(300, A, B, C)
	s.replica(A).disk.SetFree(0) // something else took even the reserve, in the middle of a batch
	s.append(600, A, B, C)
	s.want(s.Committed() == 900, "one full disk should fail nothing")

	const left = 10 << 10
	s.replica(B).disk.SetFree(left)
	s.wait()
	s.append(600, A, B, C)
	s.want(s.Committed() == 900 && s.Err(s.cluster.now) == lanewriter.ErrNoMajority, "with two full disks the tap should refuse")
	s.want(s.on(C, func(inc *incarnation) error { return inc.putBlobs(context.Background(), 2, nil) }) != nil, "a majority claims that it could store a later epoch's blob")
	free, _, _ := s.replica(B).disk.Space()
	s.want(free == left, "lanes ate into the ledger's reserve")
	s.replica(B).disk.SetFree(1) // too little even for the epoch that the reserve is kept for
	s.want(s.on(C, func(inc *incarnation) error { return inc.putBlobs(context.Background(), 1, nil) }) != nil, "a majority claims that it could store the oldest epoch's blob")

	s.replica(A).disk.SetFree(1 << 30)
	s.replica(B).disk.SetFree(1 << 30)
	s.antiEntropy = true
	s.wait()
	s.want(s.Committed() == 1500, "the tap should resume by itself")
	must(t, s.sealAt(A, false))
	for i := range 3 {
		s.readAll(i)
		must(t, s.fsck(s.replica(i)))
	}
}

// Each running replica has room for one blob, and the winner's is already on the first of them.
// If the loser took the room on the other, neither could ever reach a majority.
func TestARivalBlobLeavesTheLastRoomToTheWinnerWhileAReplicaIsDown(t *testing.T) {
	for down, running := range [][]int{A: {B, C}, B: {A, C}, C: {A, B}} {
		t.Run(fmt.Sprint("replica ", down), func(t *testing.T) {
			const size = 1 << 20
			s := newScript(t, 3)
			s.reach(down)
			for _, i := range running {
				s.replica(i).disk.SetFree(size * 5 / 3)
			}
			s.wait()
			winner, loser := [][]byte{bytes.Repeat([]byte{1}, size)}, [][]byte{bytes.Repeat([]byte{2}, size)}
			must(t, s.replica(running[0]).inc.blobs.Put(1, winner))

			err := s.on(running[1], func(inc *incarnation) error { return inc.putBlobs(context.Background(), 1, loser) })
			s.want(errors.Is(err, ErrFull), "the loser should be refused for lack of room")
			must(t, s.on(running[0], func(inc *incarnation) error { return inc.putBlobs(context.Background(), 1, winner) }))
		})
	}
}

func TestAClonedKeyIsCaughtAndDoesNotStopSealing(t *testing.T) {
	for name, tc := range map[string]struct {
		shared, own, clones int
		cloneReaches        []int
	}{
		"from the start, shorter":      {0, 300, 2, []int{A, B, C}},
		"from the start, longer":       {0, 3, 150, []int{A, B, C}},
		"at one size":                  {280, 5, 5, []int{A, B, C}},
		"with a longer batch":          {280, 5, 9, []int{A, B, C}},
		"alone on one replica, longer": {280, 5, 400, []int{C}},
		"alone on one replica, less":   {280, 400, 5, []int{C}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 3)
			clone := s.open(0, 1)
			s.cluster.lanes, clone.node = s.cluster.lanes[:1], s.node+1
			if tc.shared > 0 {
				s.append(tc.shared, A, B, C)
				s.write(clone, tc.shared)
				s.wait()
			}
			s.reach(clone.node, tc.cloneReaches...)
			s.append(tc.own, A, B)
			must(t, s.sealAt(A, false))
			s.cluster.after = func() {} // the promises assume one writer
			clone.salt = 1
			s.write(clone, tc.clones)
			s.wait()
			s.antiEntropy = true
			s.wait()

			s.want(len(s.forks) > 0, "no fork was reported")
			must(t, s.forks[0].Verify(s.keys.Accord))
			s.want(clone.Committed() <= uint64(tc.shared), "the clone committed records")
			s.reach(A)
			must(t, s.sealAt(C, true))
			s.reach(A, B, C)
			s.wait()
			s.wait()
			s.reach(C)
			s.readAll(C)
		})
	}
}

func TestExpiredLanesLeaveNothingBehind(t *testing.T) {
	s := newScript(t, 3)
	files := func(i int) int {
		names, _ := s.replica(i).disk.List()
		return len(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, tile.Suffix) }))
	}
	s.append(2*tile.PerFile*tile.Records+300, A, B)
	must(t, s.sealAt(A, false))
	old := s.last()
	s.append(400, A, B)
	must(t, s.sealAt(A, false))
	must(t, s.replica(A).inc.raiseFlags([]wire.Head{old}, prunedTo))
	s.wipe(C)
	s.antiEntropy = true
	s.wait()
	for i := range 3 {
		s.want(files(i) == 1 && s.holds(i) == s.last().Size, "each replica should keep one file of tiles")
	}
	head := s.last()
	s.reach(C)
	for index, want := range map[uint64]error{0: ErrPruned, old.Size - 1: ErrPruned, old.Size: nil, head.Size - 1: nil} {
		err := s.on(C, func(inc *incarnation) error {
			_, err := inc.prove(context.Background(), query{&head, pb.Prove_INDEX, index, nil})
			return err
		})
		s.want(err == want, "a record on the wrong side of the pruning")
	}
	s.reach(C, A, B)

	must(t, s.sealAt(A, true))
	must(t, s.replica(A).inc.raiseFlags([]wire.Head{s.last()}, prunedTo))
	s.wait()
	s.wipe(C)
	s.append(1, A, B, C)
	for i := range 3 {
		s.want(files(i) == 0 && len(s.replica(i).inc.logStore.Lanes()) == 0, "an expired lane is still kept")
	}
	s.want(s.Fenced(), "a forgotten lane took a batch")
}

func TestAWipedReplicaServesBeforeItHasBundlesThatAreSafeWithoutIt(t *testing.T) {
	s := newScript(t, 3)
	must(t, s.on(A, func(*incarnation) error { return s.putBlobs(s.replica(A), Permanent) }))
	has := func(i int) bool { return s.replica(i).inc.blobs.Has(Permanent, s.cluster.blobs[0].hash) }
	s.wipe(A)
	s.wait()
	s.want(s.replica(A).ready() && !has(A), "A should leave for later what B and C both have")
	s.wipe(B)
	s.wait()
	s.want(s.replica(B).ready() && has(B), "B must copy what only C has")
	s.antiEntropy = true
	s.wait()
	s.want(has(A), "A should have copied it in the background")
}

func TestATapCannotFillMemoryWithMadeUpLanes(t *testing.T) {
	s := newScript(t, 3)
	inc := s.replica(A).inc
	before := len(inc.lastHeard)
	for n := range uint64(100) {
		inc.appendBatch("tap-0", &pb.Batch{Head: wire.Marshal(&wire.Head{Lane: wire.LaneID{Tap: "tap-0", Number: 10 + n}})})
	}
	s.want(inc.ready() && len(inc.lastHeard) == before, "the replica remembers them")
}

// The others cannot tell what a replica hears, so with four or six they need the word of two (P9).
func TestOneReplicaCannotKeepADeadTapFromBeingSilent(t *testing.T) {
	for _, replicas := range []int{4, 6} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			s := newScript(t, replicas)
			silence := func() (silent time.Duration) {
				must(t, s.on(B, func(inc *incarnation) error {
					all, _, err := inc.silences(context.Background(), []wire.LaneID{s.Lane()})
					silent = slices.Max(append(all, 0))
					return err
				}))
				return silent
			}
			var heartbeat, pretend func()
			heartbeat = func() { s.write(s.simLane, 1); s.simLane.in(250*time.Millisecond, heartbeat) }
			pretend = func() { s.replica(A).inc.heardFrom(s.Lane()); s.cluster.in(250*time.Millisecond, pretend) }
			heartbeat()
			silence()

			// The tap reaches a bare majority, and B is not among it.
			s.reach(s.node, []int{A, C, D, E}[:replicas/2+1]...)
			s.wait()
			for range 8 {
				s.want(silence() < time.Second, "a tap that a majority hears was found silent")
			}
			s.simLane.kill()
			pretend()
			s.wait()
			for range 8 {
				s.want(silence() > 4*time.Second, "one replica's word kept a dead tap from being silent")
			}
		})
	}
}
