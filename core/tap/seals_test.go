package tap

import (
	"context"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/ledger"
)

// publishedSeals stands for the replicas. Epoch n is at index n-1.
type publishedSeals []audit.Seal

func (p publishedSeals) Status(context.Context) (ledger.Status, error) {
	return ledger.Status{Sealed: uint64(len(p)), Published: uint64(len(p))}, nil
}

func (p publishedSeals) Seal(_ context.Context, epoch uint64) (*audit.Published, error) {
	return &audit.Published{Seal: p[epoch-1]}, nil
}

var testLane = audit.LaneID{Tap: "tap-0", Number: 1}

func TestATapStopsIfWhatItReleasedIsNotSealedTwoEpochsLater(t *testing.T) {
	at := func(size uint64, closed bool) []audit.Entry {
		return []audit.Entry{{Head: audit.Head{Lane: testLane, Size: size}, Closed: closed}}
	}
	for name, c := range map[string]struct {
		cuts    [][]audit.Entry // of the epochs after 10 records were released
		stopsAt uint64
	}{
		"sealed at once":        {[][]audit.Entry{at(10, false), at(10, false), at(10, true)}, 0},
		"sealed an epoch later": {[][]audit.Entry{nil, at(10, false), at(10, false)}, 0},
		"hidden":                {[][]audit.Entry{at(3, false), at(9, false)}, 2},
		"left out":              {[][]audit.Entry{nil, nil}, 2},
		"closed short":          {[][]audit.Entry{at(9, true)}, 1},
	} {
		var check sealCheck
		var seals publishedSeals
		check.add(&releasedLane{id: testLane, committed: func() uint64 { return 10 }})
		unsealed := check.round(t.Context(), seals, time.Hour)
		for i := 0; i < len(c.cuts) && unsealed == nil; i++ {
			seals = append(seals, audit.Seal{Epoch: uint64(i + 1), Cut: c.cuts[i]})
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
	seal := audit.Seal{Epoch: 1, Cut: []audit.Entry{{Head: audit.Head{Lane: testLane, Size: committed}}}}
	if err := rounds(1, 1, publishedSeals{seal}); err != nil {
		t.Errorf("after the seal: %v", err)
	}
}
