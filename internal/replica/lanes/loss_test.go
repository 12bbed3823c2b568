package lanes

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/replica/lanes/tile"
	"github.com/tapseal/tapseal/test/support/disktest"
)

// loseDisks ends a schedule with more faults than can be survived. A minority falls behind, and the others lose their
// disks, at once or one after another, with restarts in between. The replicas may stop for good, but the check that
// follows every event must still pass: no majority may be ready that lacks something confirmed.
func (s *schedule) loseDisks() {
	s.log("a majority is about to lose its disks")
	s.idle = false
	order := s.rand.Perm(len(s.replicas))
	majority, behind := order[:len(order)/2+1], order[len(order)/2+1:]
	for _, i := range behind {
		for node := range len(s.replicas) + len(s.writers) {
			s.partitionFor(time.Second, node, i)
			s.partitionFor(time.Second, i, node)
		}
	}
	s.run(900 * time.Millisecond)
	pause := pick(s.world, 1, 20*time.Millisecond, 500*time.Millisecond)
	for _, i := range majority {
		r := s.replicas[i]
		s.crash(r)
		r.bad, r.fresh = true, false
		if s.chance(0.5) || !s.damageJournal(r) {
			s.log("replica %d gets an empty disk", i)
			r.disk = disktest.New()
		}
		s.start(r)
		s.run(s.upTo(pause))
	}
	for range 4 {
		s.restart(pick(s.world, s.replicas...))
		s.run(s.upTo(500 * time.Millisecond))
	}
	s.run(2 * time.Second)
}

// damageJournal flips a bit in the first frame of each of a dead replica's journal files, and reports
// whether a start will notice. If it will not, the disk is no different from an old copy.
func (s *schedule) damageJournal(r *replica) bool {
	s.log("replica %d has its journal damaged", r.index)
	r.disk.Flip("journal.0", 8*10)
	r.disk.Flip("journal.1", 8*10)
	err := s.fsck(r)
	return err != nil && strings.Contains(err.Error(), "is damaged after")
}

// Two of three disks are bad: one is empty, and the other has a damaged tile. The third replica never had the
// tile, but that does not show that its records were unconfirmed, so they must not be dropped.
func TestADamagedTileCountsTowardsALostMajority(t *testing.T) {
	s := newScript(t, 3)
	s.append(tile.Records+10, A, B)
	s.simLane.kill()
	a, b := s.replica(A), s.replica(B)
	must(t, a.inc.logStore.Snapshot())
	files, _ := a.disk.List()
	a.disk.Flip(files[slices.IndexFunc(files, func(name string) bool { return strings.HasSuffix(name, tile.Suffix) })], 0)
	original := b.disk
	s.wipe(B)
	s.start(a)
	s.wait()
	s.want(!a.ready() && !b.ready(), "a replica caught up without the confirmed records")
	s.want(errors.Is(s.on(A, joinAgain), ErrDisksLost), "A should report the loss")

	b.disk = original // it turns up after all
	s.start(b)
	s.wait()
	must(t, s.sealAt(C, true))
	s.want(s.last().Size == tile.Records+10, "the lane was rewound")
	s.readAll(A)
}

// joinAgain returns why an incarnation cannot catch up. It retries when it loses a race with the incarnation's own attempts.
func joinAgain(inc *incarnation) (err error) {
	for range 20 {
		err = inc.join(context.Background())
		if err == nil || errors.Is(err, ErrDisksLost) {
			break
		}
	}
	return err
}

// With one of four dead, the two that run are enough only for a disk that shows no loss.
func TestHalfOfTheReplicasAreTooFewForADamagedTile(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		t.Run(fmt.Sprint("damaged=", damaged), func(t *testing.T) {
			s := newScript(t, 4)
			s.append(tile.Records+10, A, B, C)
			s.simLane.kill()
			b := s.replica(B)
			must(t, b.inc.logStore.Snapshot())
			s.crash(s.replica(A))
			s.crash(b)
			if files, _ := b.disk.List(); damaged {
				b.disk.Flip(files[slices.IndexFunc(files, func(name string) bool { return strings.HasSuffix(name, tile.Suffix) })], 0)
			}
			s.start(b)
			s.wait()
			s.want(b.ready() != damaged, "B should catch up from two replicas only if its disk is whole")

			s.start(s.replica(A))
			s.wait()
			s.want(b.ready(), "B should catch up from all the others")
			must(t, s.sealAt(D, true))
			s.readAll(B)
		})
	}
}
