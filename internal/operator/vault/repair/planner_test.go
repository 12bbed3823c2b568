package repair

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// The simulation in package vault tests the planner as a whole. These are the cases that it is too small or too short to reach.

// disk is a Store that holds no shards.
type disk struct{ refilling bool }

func (disk) Held(shard.Segment, int) ([]uint32, bool) { return nil, false }
func (disk) Covers(*shard.Entry) bool                 { return false }
func (disk) Prunable(shard.Segment, uint64) bool      { return false }
func (d disk) Floor() (uint64, uint64)                { return 0, 0 }
func (d disk) Pins(uint64) bool                       { return false }
func (d disk) Refilling() bool                        { return d.refilling }

var nine = Conditions{Rings: new(shard.Rings).Next([]string{"a", "b", "c", "d", "e", "f", "g", "h", "i"}, nil)}

// A scene is the planner of vault "a", among eight peers that all answer. Only the last five peers have shards: one
// of each of some segments, which have one block each. That is one shard too few to rebuild them.
type scene struct {
	*Planner
	now       time.Time
	stream    shard.Stream
	segments  uint64
	marked    bool
	refilling map[string]bool
	attempts  map[uint64]int // by block
}

func (s *scene) round() Report {
	s.now = s.now.Add(retryEvery)
	for _, peer := range s.Begin(s.now, nine) {
		page := &vaultpb.InventoryPage{Next: &vaultpb.Cursor{File: 1}, Informed: true, CaughtUp: true, Refilling: s.refilling[peer]}
		var listing shard.Listing
		for start := uint64(0); start < s.segments && peer >= "e" && s.Request(peer).From == nil; start++ {
			header := shard.Shard{Segment: shard.Segment{Stream: s.stream, Start: start}, Limit: 1, Shape: shard.ShapeFor(9)}
			h := &shard.Entry{Header: header, Blocks: []uint32{0}}
			if s.marked {
				h.End = start + 1
			}
			listing.Add(h)
		}
		page.Listing = listing.Bytes
		s.AddPage(peer, page)
	}
	for _, b := range s.Plan(s.now) {
		for _, block := range b.Request().Blocks {
			s.attempts[block]++
			for _, peer := range b.Sources {
				var held [][]byte
				if peer >= "e" {
					one := shard.Shard{Segment: shard.Segment{Stream: s.stream, Start: block}, Block: block, Shape: shard.ShapeFor(9), Index: int(peer[0] - 'a'), Data: []byte{1}}
					held = append(held, one.Append(nil))
				}
				b.Add(peer, held, true)
			}
		}
		b.Rebuild()
		s.Finish(b, true)
	}
	s.End()
	return s.State().Report(s.now, nine)
}

func newScene(d disk, segments uint64) *scene {
	return &scene{Planner: New("a", d), now: time.Unix(1, 0), segments: segments, attempts: map[uint64]int{}}
}

func TestFiveShardsAreALossOnlyIfTheBlockMayHaveBeenConfirmed(t *testing.T) {
	for name, c := range map[string]struct {
		marked, self, peer, lost bool
	}{
		"a torn write":                       {},
		"a torn write, and one wiped vault":  {self: true},
		"two wiped vaults could make seven":  {self: true, peer: true, lost: true},
		"an end mark proves it was complete": {marked: true, lost: true},
	} {
		s := newScene(disk{refilling: c.self}, 1)
		s.marked, s.refilling = c.marked, map[string]bool{"b": c.peer}
		s.round()
		s.round()
		if r := s.round(); (r.Lost == 1) != c.lost || (r.Ready() == nil) == c.lost {
			t.Errorf("%s: %+v", name, r)
		}
	}
}

func TestMoreLostSegmentsThanCanBeRememberedAreReportedAndTriedAgain(t *testing.T) {
	s := newScene(disk{}, maxIncomplete+100)
	s.marked = true
	s.round()
	if r := s.round(); r.Lost != maxIncomplete || r.Ready() == nil || len(s.incomplete) != maxIncomplete || s.attempts[maxIncomplete+99] != 2 {
		t.Errorf("%+v, with %d segments remembered and %d attempts at the last", r, len(s.incomplete), s.attempts[maxIncomplete+99])
	}
}

// A gateway writes thousands of copies at once, each to a segment of its own, so one that dies can leave all of them torn.
func TestThousandsOfTornCopiesDoNotKeepAVaultFromBeingReady(t *testing.T) {
	s := newScene(disk{}, maxIncomplete+100)
	s.stream.Kind = shard.Copies
	s.round()
	if err := s.round().Ready(); err != nil {
		t.Errorf("no block was ever confirmed, but the vault says: %v", err)
	}
	if s.Request("e").From == nil {
		t.Error("the vault reads its peers' inventories from the beginning again")
	}
	if len(s.incomplete) == maxIncomplete {
		t.Error("the torn copies leave no room to remember a segment that is really lost")
	}
}

func TestARoundProvesNothingAfterAPause(t *testing.T) {
	s := newScene(disk{}, 0)
	if err := s.round().Ready(); err != nil {
		t.Fatal(err)
	}
	resumed := nine
	resumed.Resumed = s.now.Add(2 * time.Second)
	if s.State().Report(resumed.Resumed, resumed).Ready() == nil {
		t.Error("it is ready before it has looked again")
	}
}

// What was confirmed while "a" was cut off may be on the silent rack alone, if the third has lost its disks.
func TestASilentRackIsOverlookedOnlyWhileOthersHaveKeptTheirShards(t *testing.T) {
	racks := shard.Racks{}
	for i, name := range nine.Rings.Vaults() {
		racks[name] = string(rune('0' + i/3))
	}
	c, now := Conditions{Rings: new(shard.Rings).Next(nine.Rings.Vaults(), racks)}, time.Unix(1, 0)
	for _, wiped := range []bool{false, true} {
		p := New("a", disk{})
		for _, peer := range p.Begin(now, c)[:5] {
			p.AddPage(peer, &vaultpb.InventoryPage{Refilling: wiped && racks[peer] == "1"})
		}
		p.Plan(now)
		p.End()
		if r := p.State().Report(now, c); (r.Behind != nil) != wiped {
			t.Errorf("wiped is %t: %+v", wiped, r)
		}
	}
}
