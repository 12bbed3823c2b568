package repair

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

// This file turns the findings of the last round of repair into what a vault reports: whether it is caught up, how
// many more vaults can be lost, and whether data is lost already. A vault is caught up if it holds every shard that
// it should. Findings grow stale, so a [State] is judged again, as a [Report], each time that somebody asks.

// MaxLag is how long a round's findings stay valid. A vault whose repair hangs for longer is not caught up until it
// has finished another round. MaxLag allows for two rounds that each wait for a hung peer.
const MaxLag = 7 * time.Second

// These say why a vault is not caught up. docs/operate/runbook.md explains each.
var (
	errComparing  = errors.New("catching up: it has yet to compare its shards with enough of its peers")
	errRebuilding = errors.New("catching up: it is rebuilding shards that it lacks")
	errWaiting    = errors.New("catching up: it lacks shards that it cannot rebuild yet; start the vaults that are down")
	errAmendment  = errors.New("catching up: other nodes know of a change of vaults that it has not heard of")
)

// A layout identifies the stripes that lie on the same vaults.
type layout struct {
	placement shard.Placement
	shape     shard.Shape
}

func (l layout) homes(rings *shard.Rings) []string { return rings.Homes(l.placement, l.shape) }

// State is what a vault's repair has found. The zero State knows nothing.
type State struct {
	Backlog         int                  // how many segments are known to have shards missing here
	Unconfirmed     int                  // how many of those lack only blocks that were never confirmed to a gateway
	IncompleteLanes map[wire.LaneID]bool // the lanes of the segments that could not be rebuilt in full
	LostStreams     []shard.Stream       // those that have lost blocks which were confirmed for certain, in order

	// Tried means that repair has attempted to rebuild some block since the start, or has found none to rebuild. Stuck means
	// that some block which may be needed has too few shards, although most peers answer. Missing means that one which was
	// confirmed for certain has too few, whatever the others hold.
	Tried, Stuck, Missing bool
	// HeldShort stands in for those two if the block has been audited, and some vault still has a shard of it. A write can
	// then spare all those that lack it. PeerHeldShort means that a peer says so.
	HeldShort, PeerHeldShort bool
	PeerCovered              bool // some peer's disk may cover the shards that it lacks
	// SourcesUnchecked means that the vault has yet to read its recipes, and that no peer has read them either.
	SourcesUnchecked bool
	// PeersReleased is the last epoch whose text an answering peer may have pruned.
	PeersReleased uint64
	Began         time.Time // of the last round that ended

	self         string
	conditions   Conditions // of the last round that ended
	behind       error      // why the vault is not caught up, or nil
	caughtUpAt   time.Time  // the start of the last round that found nothing missing
	peerCaughtUp map[string]bool
	layouts      []layout // see Planner.layouts
	lost         int      // see Report.Lost
	recipesRead  bool
}

// A Report is what a vault may say about itself and the stored data at one moment.
type Report struct {
	// Behind is nil if the vault holds its shard of every stripe that was confirmed more than MaxLag ago. Otherwise
	// it says why the vault is not caught up.
	Behind error
	// Margin is how many more vaults can be lost before some stripe that this vault has a shard of becomes
	// unreadable, or -1 if one may be unreadable already. It is a lower bound, because a vault that is absent or
	// not caught up is counted as holding nothing.
	Margin int
	// NeededRacks are those without any one of which such a stripe would be unreadable, by the same count.
	NeededRacks []string
	// Lost counts the confirmed blocks that should have a shard on this vault and can no longer be rebuilt.
	Lost int
	// Guessed means that none of those blocks is known for certain to have been confirmed: see [Committed].
	Guessed bool
	// RecipesRead means that the vault is caught up, and has itself checked the sources of its recipes.
	RecipesRead bool

	redundant bool // the current ring has more than one vault, so it can survive a loss at all
}

// Report returns what the state still proves at a later time, and under the conditions of that time.
func (s State) Report(now time.Time, c Conditions) Report {
	r := Report{Behind: s.behind, Lost: s.lost, Guessed: s.lost > 0 && len(s.LostStreams) == 0, Margin: -1, redundant: len(c.Rings.Vaults()) > 1}
	stale := now.Sub(s.caughtUpAt) > MaxLag || s.caughtUpAt.Before(c.Resumed)
	if !c.same(s.conditions) || r.Behind == nil && stale {
		r.Behind = errComparing
	}
	r.Behind = cmp.Or(c.Unfit, r.Behind, c.Unfinished)
	r.RecipesRead = s.recipesRead && r.Behind == nil
	holds := func(name string) bool { return s.peerCaughtUp[name] || name == s.self && r.Behind == nil }
	for i, l := range s.layouts {
		if margin := l.shape.Margin(l.homes(c.Rings), holds); i == 0 || margin < r.Margin {
			r.Margin = margin
		}
		r.NeededRacks = append(r.NeededRacks, c.Rings.Racks().Needed(l.shape, l.homes(c.Rings), holds)...)
	}
	slices.Sort(r.NeededRacks)
	r.NeededRacks = slices.Compact(r.NeededRacks)
	if r.Lost > 0 {
		r.Margin = -1
	}
	return r
}

// CaughtUpSince reports whether a round that began at the given time, or later, found nothing missing.
func (s State) CaughtUpSince(t time.Time) bool { return !s.caughtUpAt.Before(t) }

// CaughtUpWith returns the ring of the last round and the peers that answered in it, if it found nothing missing.
func (s State) CaughtUpWith() (ring uint32, peers []string, ok bool) {
	if s.conditions.Rings == nil || s.behind != nil {
		return 0, nil, false
	}
	return s.conditions.Rings.Current(), slices.Collect(maps.Keys(s.peerCaughtUp)), true
}

// Ready returns nil if the vault is caught up, and one more vault can be lost without losing data.
func (r Report) Ready() error {
	switch {
	case r.Guessed:
		return fmt.Errorf("data may be lost: %d blocks have too few shards left, unless their writes were cut short; put back any old disk that still exists, one vault at a time", r.Lost)
	case r.Lost > 0:
		return fmt.Errorf("confirmed data is lost: %d blocks have too few shards left; put back any old disk that still exists, one vault at a time", r.Lost)
	case r.Behind != nil:
		return r.Behind
	case r.Margin < 0:
		return errors.New("some stored data may be unreadable, since too many other vaults are down or catching up")
	case r.Margin == 0 && r.redundant:
		return errors.New("the stored data cannot bear the loss of another vault, since others are down or catching up")
	}
	return nil
}
