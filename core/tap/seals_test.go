package tap

import (
	"context"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
)

// publishedSeals stands for the replicas. Epoch n is at index n-1.
type publishedSeals []wire.Seal

func (p publishedSeals) Status(context.Context) (quorum.Status, error) {
	return quorum.Status{Sealed: uint64(len(p)), Published: uint64(len(p))}, nil
}

func (p publishedSeals) Seal(_ context.Context, epoch uint64) (*wire.Published, error) {
	return &wire.Published{Seal: p[epoch-1]}, nil
}

var testLane = wire.LaneID{Tap: "tap-0", Number: 1}

func TestATapStopsIfWhatItReleasedIsNotSealedTwoEpochsLater(t *testing.T) {
	at := func(size uint64, closed bool) []wire.Entry {
		return []wire.Entry{{Head: wire.Head{Lane: testLane, Size: size}, Closed: closed}}
	}
	for name, c := range map[string]struct {
		cuts    [][]wire.Entry // of the epochs after 10 records were released
		stopsAt uint64
	}{
		"sealed at once":        {[][]wire.Entry{at(10, false), at(10, false), at(10, true)}, 0},
		"sealed an epoch later": {[][]wire.Entry{nil, at(10, false), at(10, false)}, 0},
		"hidden":                {[][]wire.Entry{at(3, false), at(9, false)}, 2},
		"left out":              {[][]wire.Entry{nil, nil}, 2},
		"closed short":          {[][]wire.Entry{at(9, true)}, 1},
	} {
		var check sealCheck
		var seals publishedSeals
		check.add(&releasedLane{id: testLane, committed: func() uint64 { return 10 }})
		unsealed := check.round(t.Context(), seals, time.Hour)
		for i := 0; i < len(c.cuts) && unsealed == nil; i++ {
			seals = append(seals, wire.Seal{Epoch: uint64(i + 1), Cut: c.cuts[i]})
			unsealed = check.round(t.Context(), seals, time.Hour)
		}
		var stoppedAt uint64
		if unsealed != nil {
			stoppedAt = unsealed.seal.Epoch
		}
		if stoppedAt != c.stopsAt || (check.err() != nil) != (c.stopsAt > 0) {
			t.Errorf("%s: stopped at epoch %d, want %d: %v", name, stoppedAt, c.stopsAt, check.err())
		}
	}
}

// Restored replicas may seal twice before a paused tap can give its records back.
func TestATapServesAgainOnlyOnceWhatASealLeftOutIsSealed(t *testing.T) {
	at := func(size uint64, closed bool) wire.Seal {
		return wire.Seal{Cut: []wire.Entry{{Head: wire.Head{Lane: testLane, Size: size}, Closed: closed}}}
	}
	passedOver := wire.Seal{Latest: []wire.LaneID{{Tap: "tap-0", Number: 2}}}
	for name, c := range map[string]struct {
		seals  publishedSeals
		serves bool
	}{
		"given back":         {publishedSeals{{}, {}, at(10, false)}, true},
		"given back, closed": {publishedSeals{{}, at(3, false), at(10, true)}, true},
		"given back in part": {publishedSeals{{}, {}, at(9, false)}, false},
		"passed over":        {publishedSeals{{}, {}, passedOver}, false},
		"closed short":       {publishedSeals{at(9, true), passedOver, passedOver}, false},
	} {
		var check sealCheck
		check.add(&releasedLane{id: testLane, committed: func() uint64 { return 10 }})
		for i := range c.seals {
			c.seals[i].Epoch = uint64(i + 1)
			check.round(t.Context(), c.seals[:i], time.Hour)
		}
		stopped := check.err()
		check.round(t.Context(), c.seals, time.Hour)
		if stopped == nil || (check.err() == nil) != c.serves {
			t.Errorf("%s: first %v, and then %v", name, stopped, check.err())
		}
	}
}

func TestATapRefusesWhileItSeesNoSealButNotForAnOutage(t *testing.T) {
	var check sealCheck
	committed := uint64(1)
	check.add(&releasedLane{id: testLane, committed: func() uint64 { return committed }})
	rounds := func(n int, growth uint64, seals publishedSeals) error {
		for range n {
			committed += growth
			check.round(t.Context(), seals, 5*sealCheckInterval)
		}
		return check.err()
	}
	if err := rounds(100, 0, nil); err != nil {
		t.Errorf("nothing was served, and yet: %v", err)
	}
	if rounds(6, 1, nil) == nil {
		t.Error("the tap serves on with no seal")
	}
	seal := wire.Seal{Epoch: 1, Cut: []wire.Entry{{Head: wire.Head{Lane: testLane, Size: committed}}}}
	if err := rounds(1, 1, publishedSeals{seal}); err != nil {
		t.Errorf("after the seal: %v", err)
	}
}
