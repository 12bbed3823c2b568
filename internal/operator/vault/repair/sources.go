package repair

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tapseal/tapseal/internal/operator/shard"
)

// This file brings in what the recipes know. A shared segment is doubted if it cannot be rebuilt, and yet may have been
// pruned, or never confirmed (see noteSwept). The vault then reads the recipes that could name it. One that was
// confirmed, and that a draw may need, proves that its sources were confirmed and are needed too.
//
// A segment that is gone from every vault is listed by none, and so is never doubted. The vault therefore also reads all
// its recipes once, after its start and after each loss on its disk. It is not caught up meanwhile, unless a peer has
// read them already.

// highestBorn has the highest Born of some doubted segments, for each placement.
type highestBorn map[shard.Placement]uint64

func (b highestBorn) cover(item *repairItem) {
	if h := &item.header; item.doubted {
		b[h.Placement] = max(b[h.Placement], h.Born)
	}
}

// doubt notes a segment that an attempt has left doubted.
func (p *Planner) doubt(item *repairItem) {
	if !item.doubted {
		item.doubted, p.doubts = true, p.doubts+1
		p.doubtedBorn.cover(item)
	}
}

// Doubts reports whether any segment is doubted, and counts those that ever were. Whenever the count grows, the vault
// should go through its recipes again, and pass to AddSources those that WantsSources picks.
func (p *Planner) Doubts() (count uint64, open bool) {
	return p.doubts, len(p.doubtedBorn) > 0 || p.recipesUnread && p.state.behind == nil
}

// RecipesRead tells the planner that the vault has been through the recipes that it had when the count last grew.
func (p *Planner) RecipesRead() { p.recipesUnread = false }

// WantsSources reports whether an entry of the vault's own index is of a recipe that could settle a doubt.
func (p *Planner) WantsSources(e *shard.Entry) bool {
	h := &e.Header
	if h.Needs == 0 || h.Needs > p.doubtedBorn[h.Placement] && !p.recipesUnread || p.expired(h.Segment, h.Limit) {
		return false
	}
	// A recipe that the vaults refused can be read too, and may name what was rightly pruned.
	committed := func(x shard.Extent) bool { return x.Header.Segment == h.Segment }
	return e.End != 0 || slices.ContainsFunc(p.committed.Extents, committed)
}

// AddSources gives the planner the sources of such a recipe, between two rounds.
func (p *Planner) AddSources(e *shard.Entry, sources []shard.Segment) {
	recipe := &e.Header
	index := slices.Index(p.conditions.Rings.Homes(recipe.Placement, recipe.Shape), p.self)
	if index < 0 {
		return
	}
	for _, source := range sources {
		item := p.incomplete[source]
		if item == nil {
			if held, _ := p.store.Held(source, index); len(held) > 0 || len(p.incomplete) >= maxIncomplete {
				continue
			}
			// Finish has forgotten it, or no peer has a trace of it. Its Limit and Born are only bounds.
			item = &repairItem{blocks: []uint32{0}, header: shard.Shard{
				Segment: source, Limit: math.MaxUint64, Born: recipe.Needs,
				Placement: recipe.Placement, Shape: recipe.Shape, Index: index,
			}}
			p.incomplete[source], p.retried = item, time.Time{} // The next round must try it.
		}
		if item.users == nil {
			item.users = map[shard.Segment]uint64{}
		}
		item.users[recipe.Segment] = recipe.Limit
	}
}

// expireUsers forgets the recipes that no draw can need any more, and the doubts that have ended.
func (p *Planner) expireUsers() {
	maps.DeleteFunc(p.forgottenBorn, func(_ shard.Placement, born uint64) bool { return p.belowFloor(born) })
	p.doubtedBorn = maps.Clone(p.forgottenBorn)
	for segment, item := range p.incomplete {
		p.doubtedBorn.cover(item)
		if len(item.users) == 0 {
			continue
		}
		maps.DeleteFunc(item.users, p.expired)
		if len(item.users) > 0 {
			continue
		}
		item.missing, item.lost = 0, 0
		if !item.listed && item.confirmed == 0 {
			delete(p.incomplete, segment)
		}
	}
}

// RecipesUnread reports whether [Planner.RecipesRead] is still awaited.
func (p *Planner) RecipesUnread() bool { return p.recipesUnread }

// noPeerHasRead reports whether none of a layout's other homes has said in this round that it has read its recipes.
func (p *Planner) noPeerHasRead(l layout) bool {
	hasRead := func(home string) bool { return p.pages[home].GetRecipesRead() }
	return !slices.ContainsFunc(l.homes(p.conditions.Rings), hasRead)
}
