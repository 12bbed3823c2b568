package logstore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/disktest"
)

// verify passes every head but those of a writer that forges.
func verify(h *wire.Head) error {
	if h.Signature[0] != 0 {
		return errors.New("forged")
	}
	return nil
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// begun returns a store with a lane of that many batches.
func begun(t *testing.T, batches int) (*disktest.Disk, *Store, *writer) {
	d, w := disktest.New(), &writer{lane: wire.LaneID{Tap: "tap-0", Number: 1}}
	must(t, Create(d, accord))
	s := open(t, d)
	for range batches {
		must(t, w.commit(s, 100))
	}
	return d, s, w
}

func TestFewHeadsAreVerifiedButEveryOneThatIsShown(t *testing.T) {
	_, s, w := begun(t, 0)
	var verified []uint64
	s.verify = func(h *wire.Head) error { verified = append(verified, h.Size); return nil }
	for range 70 {
		must(t, w.commit(s, 1))
	}
	s.Lane(w.lane)
	s.Lane(w.lane)
	if fmt.Sprint(verified) != "[1 34 33 67 66 70]" {
		t.Errorf("it verified the heads %v", verified)
	}
}

func TestFromLevelTwoALongerRunOfHeadsIsTrustedAndStillTakenBack(t *testing.T) {
	for _, crash := range []bool{false, true} {
		d, s, w := begun(t, 1)
		s.SetLevel(2)
		good := *w.head()
		w.forges = true
		for range maxUnverified {
			must(t, w.commit(s, 1))
		}
		if err := w.commit(s, 1); !errors.Is(err, ErrBadRecords) {
			t.Errorf("one more gave %v", err)
		}
		if crash {
			s = open(t, d)
		}
		if state, tree := s.Lane(w.lane); state.Head != good || tree.Size() != good.Size {
			t.Errorf("crash %v: the head is at %d of %d", crash, state.Head.Size, tree.Size())
		}
	}
}

func TestAGlanceShowsOnlyVerifiedHeadsAndCatchesUpOnceTheLaneRests(t *testing.T) {
	_, s, w := begun(t, 1)
	first := *w.head()
	must(t, w.commit(s, 1))
	second := *w.head()
	w.forges = true
	must(t, w.commit(s, 1))
	forged := *w.head()
	if head := s.Glance(w.lane).Head; head != first {
		t.Errorf("a growing lane shows the head at %d", head.Size)
	}
	if head := s.Glance(w.lane).Head; head != second {
		t.Errorf("a resting lane shows the head at %d", head.Size)
	}
	if s.Covers(&State{Head: forged}) {
		t.Error("the lane still covers a head from which it was cut back")
	}
}

func TestALaneCoversItsRecentHeadsAndNoOtherHistory(t *testing.T) {
	_, s, w := begun(t, 1)
	earlier := *w.head()
	must(t, w.commit(s, 5))
	rival, later := earlier, *w.head()
	rival.Root[0]++
	later.Size++
	for i, other := range []State{
		{Head: earlier}, {Head: *w.head()},
		{Head: rival}, {Head: later}, {Head: earlier, Flags: Flags{Fenced: true}}, {Head: earlier, Flags: Flags{Pruned: 1}},
	} {
		if s.Covers(&other) != (i < 2) {
			t.Errorf("state %d is misjudged", i)
		}
	}
}

func TestAnUnsignedHeadIsNeverShownAndCostsNoSignedOne(t *testing.T) {
	for run := range 200 {
		d, s, w := begun(t, 1+run%5)
		good := *w.head()
		w.forges = true
		for range 1 + run%7 {
			must(t, w.commit(s, 100))
		}
		check := func(when string) {
			if state, tree := s.Lane(w.lane); state.Head != good || tree.Size() != good.Size {
				t.Fatalf("run %d: %s, the head is at %d of %d, not %d", run, when, state.Head.Size, tree.Size(), good.Size)
			}
		}
		d.FailAfter(run/8, run%8 < 4)
		if run%2 == 0 {
			check("while it runs")
			_ = s.Snapshot()
		} else {
			_, _, _ = Open(d, accord, verify, 4<<10, rand.Uint64())
		}
		d.FailAfter(-1, false)
		d.LosePower(rand.New(rand.NewPCG(uint64(run), 0)))
		s = open(t, d)
		check("after a crash")

		// Other replicas may have been given other records in place of the unsigned ones.
		_, _, other := begun(t, 1+run%5)
		other.salt = 1
		must(t, other.commit(s, 900))
		good = *other.head()
		s = open(t, d)
		check("with other records")
		if !s.Metadata().Genesis || len(s.Scan()) > 0 {
			t.Fatalf("run %d: the disk counts as damaged", run)
		}
	}
}

func TestATapThatHasSentAnUnsignedHeadIsTrustedNoMore(t *testing.T) {
	_, s, w := begun(t, 1)
	w.forges = true
	must(t, w.commit(s, 1))
	s.Lane(w.lane)
	_, _, w = begun(t, 1)
	w.forges = true
	if err := w.commit(s, 1); !errors.Is(err, ErrBadRecords) {
		t.Errorf("its next gave %v", err)
	}
}

func TestAStartThatLacksATapsKeyGivesUpNoRecords(t *testing.T) {
	d, _, w := begun(t, 50)
	s, _, err := Open(d, accord, func(*wire.Head) error { return errors.New("no such tap") }, 4<<10, rand.Uint64())
	must(t, err)
	if state, _ := s.Lane(w.lane); state.Head != *w.head() {
		t.Errorf("the head is at %d", state.Head.Size)
	}
}

func TestAKeyThatComesWhileHeadsAreBeingTriedCostsNoRecords(t *testing.T) {
	d, _, w := begun(t, 20)
	tried := 0
	late := func(*wire.Head) error {
		tried++
		if tried < 5 {
			return errors.New("no such tap")
		}
		return nil
	}
	s, _, err := Open(d, accord, late, 4<<10, rand.Uint64())
	must(t, err)
	if state, _ := s.Lane(w.lane); state.Head != *w.head() {
		t.Errorf("the head is at %d", state.Head.Size)
	}
}
