package repair

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/proto/vaultpb"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// An emptyStore holds nothing, and has lost nothing.
type emptyStore struct{}

func (emptyStore) Held(shard.Segment, int) ([]uint32, bool) { return nil, false }
func (emptyStore) Covers(*shard.Entry) bool                 { return false }
func (emptyStore) Prunable(shard.Segment, uint64) bool      { return false }
func (emptyStore) Floor() (floor, swept uint64)             { return 0, 0 }
func (emptyStore) Pins(uint64) bool                         { return false }
func (emptyStore) Refilling() bool                          { return false }

var letters = strings.Split("abcdefghi", "")

// settledTap is the tap whose lanes the peers have pruned. They say so if they are asked.
const settledTap = "tap-9"

// runRounds gives vault a some rounds in which all but the silent peers answer, with the shards that they hold.
func runRounds(p *Planner, c Conditions, silent string, held map[string]shard.Shard) Report {
	now := p.began
	for range 3 {
		now = now.Add(time.Minute)
		for _, peer := range p.Begin(now, c) {
			var listing shard.Listing
			if s, ok := held[peer]; ok {
				s.Data = nil
				listing.Add(&shard.Entry{Header: s, Blocks: []uint32{0}})
			}
			if !strings.Contains(silent, peer) {
				page := &vaultpb.InventoryPage{Listing: listing.Bytes, Ring: c.Rings.Current(), Informed: true}
				for _, lane := range p.Request(peer).Lanes {
					if lane.Tap == settledTap {
						page.Watermarks = append(page.Watermarks, &vaultpb.Watermark{Tap: lane.Tap, Lane: lane.Lane, Oldest: 99})
					}
				}
				p.AddPage(peer, page)
			}
		}
		for _, b := range p.Plan(now) {
			for _, peer := range b.Sources {
				if s, ok := held[peer]; ok {
					b.Add(peer, [][]byte{s.Append(nil)}, true)
				}
				b.Add(peer, nil, !strings.Contains(silent, peer))
			}
			b.Rebuild()
			p.Finish(b, true)
		}
		p.End()
	}
	return p.State().Report(now, c)
}

func sharedShard(rings *shard.Rings, start uint64) shard.Shard {
	segment := shard.Segment{Stream: shard.Stream{Kind: shard.Shared}, Start: start}
	return shard.Shard{Segment: segment, Block: start, Limit: 5, Born: 1, Shape: rings.Shape(shard.Placement{})}
}

func TestAPackThatNeverHadAQuorumDoesNotWaitForALostRack(t *testing.T) {
	racks := shard.Racks{}
	for i, name := range letters {
		racks[name] = fmt.Sprint(i % 3)
	}
	c, held := Conditions{Rings: new(shard.Rings).Next(letters, racks)}, map[string]shard.Shard{}
	for _, index := range []int{1, 4, 7} {
		s := sharedShard(c.Rings, 0)
		s.Index, s.Data = index, []byte{1}
		held[letters[index]] = s
	}
	p := New("a", emptyStore{})
	if r := runRounds(p, c, "cfi", held); r.Behind != nil || p.State().Unconfirmed != 1 {
		t.Errorf("with three shards: %v", r.Behind)
	}
	recipe := &shard.Entry{Header: sharedShard(c.Rings, 1), End: 2}
	p.AddSources(recipe, []shard.Segment{held["b"].Segment})
	if r := runRounds(p, c, "cfi", held); r.Behind != errWaiting {
		t.Errorf("once a recipe names it: %v", r.Behind)
	}
}

func TestAPackThatIsGoneFromEveryVaultIsMissedAfterAStart(t *testing.T) {
	c, p := Conditions{Rings: new(shard.Rings).Next(letters, nil)}, New("a", emptyStore{})
	runRounds(p, c, "", nil)
	recipe := &shard.Entry{Header: sharedShard(c.Rings, 1), End: 2}
	recipe.Header.Needs = 1
	if _, open := p.Doubts(); !open || !p.WantsSources(recipe) {
		t.Fatal("it does not read its recipes")
	}
	p.AddSources(recipe, []shard.Segment{sharedShard(c.Rings, 0).Segment})
	p.RecipesRead()
	if r := runRounds(p, c, "", nil); r.Lost == 0 || r.Guessed {
		t.Errorf("it reports %+v", r)
	}
}

// The vault is on an old disk, and no tap has told it what is settled. The recipe is of another lane than its source.
func TestTheSourceOfARecipeThatThePeersHavePrunedIsNotLost(t *testing.T) {
	c, p := Conditions{Rings: new(shard.Rings).Next(letters, nil)}, New("a", emptyStore{})
	runRounds(p, c, "", nil)
	recipe := &shard.Entry{Header: sharedShard(c.Rings, 1), End: 2}
	recipe.Header.Needs, recipe.Header.Segment.Stream.Conn.Lane.Tap = 1, settledTap
	p.AddSources(recipe, []shard.Segment{sharedShard(c.Rings, 0).Segment})
	p.RecipesRead()
	if r := runRounds(p, c, "", nil); r.Lost > 0 {
		t.Errorf("it reports %+v", r)
	}
}

func TestLostDataStopsWritesOnlyUntilItIsAudited(t *testing.T) {
	header := shard.Shard{Limit: 5, Shape: shard.ShapeFor(9)}
	for _, c := range []struct {
		audited uint64
		shards  int
		stops   bool
	}{{4, 5, true}, {5, 5, false}, {5, 1, false}, {5, 0, true}} { // No code could do without nine stand-ins.
		p, held := New("a", emptyStore{}), map[string]shard.Shard{}
		for i, name := range letters[1:][:c.shards] {
			s := header
			s.Index, s.Data = i+1, []byte{1}
			held[name] = s
		}
		lost := []shard.Extent{{Header: header, Needed: 5}}
		p.SetCommitted(Committed{Extents: lost, Audited: func(wire.LaneID) uint64 { return c.audited }})
		r := runRounds(p, Conditions{Rings: new(shard.Rings).Next(letters, nil)}, "", held)
		if s := p.State(); r.Lost == 0 || s.Missing != c.stops || s.HeldShort == c.stops {
			t.Errorf("%+v: %d blocks are lost, Missing is %t, and HeldShort %t", c, r.Lost, s.Missing, s.HeldShort)
		}
	}
}

func TestASmallFirstRingCountsOnlyUntilItIsOutlived(t *testing.T) {
	grown := nodetest.New(t, nodetest.Counts{wire.Vault: 3}).Amend(func(terms *wire.Terms) {
		for i := byte(3); i < 9; i++ {
			name := fmt.Sprint("vault-", i)
			terms.Nodes = append(terms.Nodes, wire.Node{Name: name, Role: wire.Vault, Addr: name + ":1", Key: wire.Key{i}})
		}
	})
	for later, want := range []error{errComparing, nil} {
		c := Conditions{Rings: shard.RingsOf(grown), Outlived: grown.LastAmendment().From + uint64(later)}
		if r := runRounds(New("vault-0", emptyStore{}), c, "vault-1", nil); r.Behind != want {
			t.Errorf("%d epochs after the amendment's: %v", later, r.Behind)
		}
	}
}
