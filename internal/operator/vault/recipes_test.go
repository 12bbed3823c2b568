package vault

import (
	"bytes"
	"cmp"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

// This file is the simulation's gateways for the schedules in which requests share text. They are as careless as the
// rules allow: their epochs are stale, and they never forget a pack, even one that has been pruned or lost.

// simEpoch is a length of epochs that puts the horizon two epochs behind.
const simEpoch = 10 * time.Minute

// shareAndSettle may write a recipe, and may settle an epoch.
func (s *schedule) shareAndSettle() {
	if s.chance(0.5) {
		s.writeRecipe()
	}
	if s.chance(0.1) {
		s.epoch++
		s.settled += s.rand.Uint64N(s.exchange-s.settled+1) / 2
	}
}

// writeRecipe has one of three gateways retain a shared segment.
func (w *world) writeRecipe() {
	w.endSegment() // whose limit leaves no room for other exchanges
	rings := w.history[w.gatewayKnows]
	conn := link.ConnID{Lane: simLane, Conn: 1000 + w.rand.Uint32N(3)}
	header := shard.Shard{
		Segment: shard.Segment{Stream: shard.Stream{Conn: conn, Kind: shard.Shared}, Start: w.exchange},
		Block:   w.exchange, Limit: w.exchange + 1, Shape: w.shapeOn(rings),
		Placement: shard.Placement{Ring: rings.Current()},
		Born:      w.epoch + 1 - min(w.epoch, w.rand.Uint64N(2)*w.rand.Uint64N(4)),
	}
	w.exchange++
	var sources []*simStripe
	var names []shard.Segment
	for range min(len(w.packs), w.rand.IntN(4)) {
		source := w.packs[len(w.packs)-1-w.rand.IntN(min(len(w.packs), 30))]
		if source.header.Placement == header.Placement && source.header.Shape == header.Shape {
			sources, names = append(sources, source), append(names, source.header.Segment)
			header.Needs = min(cmp.Or(header.Needs, source.header.Born), source.header.Born)
			header.Born = max(header.Born, source.header.Born)
		}
	}
	encoded := shard.NewCoder([]byte("key"), header.Segment).Split(header, make([]byte, header.Shape.Data*12<<10))
	if w.named == nil {
		w.named = map[shard.Segment][]shard.Segment{}
	}
	w.named[header.Segment] = names
	accepts := func(v *simVault) bool { return !v.refuses(shard.AppendSources(nil, names)) }
	if w.sendIf(header, encoded, accepts) < header.Shape.Quorum() {
		w.torn = max(w.torn, header.Limit)
		return
	}
	recipe := &simStripe{header: header, shards: encoded, confirmed: w.now, needed: header.Limit}
	w.stripes, w.packs = append(w.stripes, recipe), append(w.packs, recipe)
	w.logf("recipe %d, born in %d, needs %d", header.Block, header.Born, header.Needs)
	for _, source := range sources {
		source.users = append(source.users, recipe)
		if n := w.shardsOn(source, w.vaults); n < header.Shape.Quorum() {
			w.fatalf("recipe %d is confirmed, and its source %d has %d shards", header.Block, source.header.Block, n)
		}
	}
	if !w.chance(0.1) { // Otherwise the gateway dies.
		w.send(header, shard.EndMarks(header))
	}
}

// loseASource stops the vaults, and takes every trace of one pack that a recipe needs from their disks. Only that
// recipe can then show the loss. It reports whether there was such a pack.
func (s *schedule) loseASource() bool {
	at := slices.IndexFunc(s.packs, func(p *simStripe) bool { return !p.broken && len(s.usersOf(p)) > 0 })
	if at < 0 {
		return false
	}
	s.logf("recipe %d is gone from every disk", s.packs[at].header.Block)
	traces := slices.Concat(s.packs[at].shards, shard.EndMarks(s.packs[at].header))
	for _, v := range s.vaults {
		s.stop(v)
		for _, path := range s.files(v) {
			b, err := os.ReadFile(path)
			size := len(b)
			for _, trace := range traces {
				b = bytes.ReplaceAll(b, trace, nil)
			}
			if len(b) == size {
				continue
			}
			name := strings.TrimSuffix(path, ".v2.shards")
			s.check(cmp.Or(err, os.WriteFile(path, b, 0o600), os.RemoveAll(name+".index"), os.RemoveAll(name+".tally")))
			if len(b) == 0 { // An empty file is kept until it is dated, which the simulation never does.
				s.check(os.Remove(path))
			}
		}
		s.start(v)
	}
	s.noteBroken()
	return true
}

// readSources returns what a recipe names, even one that was refused.
func (w *world) readSources(recipe shard.Segment) ([]shard.Segment, error) {
	return w.named[recipe], nil
}

// usersOf returns the recipes that a draw may need, and that need a stripe, oldest first.
func (w *world) usersOf(s *simStripe) []*simStripe {
	return slices.DeleteFunc(slices.Clone(s.users), func(r *simStripe) bool { return r.needed <= w.settled || r.broken })
}

// mustKeep reports whether a vault knows that a live stripe is needed. One that has missed a recipe may prune its
// sources.
func (w *world) mustKeep(v *simVault, s *simStripe) bool {
	holds := func(recipe *simStripe) bool { return len(v.disk[recipe.name()]) > 0 }
	return s.needed > w.settled || slices.ContainsFunc(w.usersOf(s), holds)
}

// lostAPack reports whether a pack that some home keeps has too few shards, even with one for each home whose floor
// has passed it.
func (w *world) lostAPack() bool {
	return slices.ContainsFunc(w.packs, func(p *simStripe) bool {
		homes := w.rings().Homes(p.header.Placement, p.header.Shape)
		shards, kept := w.shardsOn(p, w.vaults), false
		for _, v := range w.vaults {
			switch {
			case !slices.Contains(homes, v.name):
			case p.header.Born >= v.store.Stats().Floor:
				kept = true
			case len(v.disk[p.name()]) == 0:
				shards++
			}
		}
		return kept && shards < p.header.Shape.Data
	})
}
