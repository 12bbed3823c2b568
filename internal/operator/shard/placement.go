package shard

import (
	"iter"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/tapseal/tapseal/core/wire"
)

// A Placement records where a gateway sent a stripe. A ring is one version of the accord's list of vaults, read as a
// circle (see [Rings]). Shard i went to the vault at position First+i of the ring with the number Ring. For example,
// on a ring of twelve with First at 10, the nine shards go to positions 10, 11, and 0 to 6. Racks change the
// order, and make a stripe pass over some vaults: see [Racks].
//
// Every shard carries its placement, so no vault has to infer which shard belongs where.
type Placement struct{ Ring, First uint32 }

// Rings is the history of the accord's list of vaults. Ring 0 is the first list, and each amendment that changes
// the list, or its racks, begins the next ring. A Rings never changes, and the zero value has no ring.
//
// Rings gives every shard exactly one home, which is the vault that should hold it. A shard's home changes only when
// that vault is retired, which means that an amendment takes it off the list. So two vaults that know different
// numbers of amendments never disagree about a shard whose home is still in the accord.
type Rings struct {
	vaults []string     // of the current ring
	racks  Racks        // likewise
	homes  [][][]string // indexed by Placement.Ring, then by Placement.First, then by the shard's index
	from   uint64       // the epoch of the amendment that began the latest ring, or 0 if that is unknown
	before *Rings       // the history without its latest ring, or nil
}

// A RingsCache remembers the last result of [RingsOf]. It is safe for concurrent use.
type RingsCache struct{ last atomic.Pointer[accordRings] }

type accordRings struct {
	accord *wire.Accord
	rings  *Rings
}

// Of is [RingsOf].
func (c *RingsCache) Of(a *wire.Accord) *Rings {
	known := c.last.Load()
	if known == nil || known.accord != a {
		known = &accordRings{a, RingsOf(a)}
		c.last.Store(known)
	}
	return known.rings
}

// RingsOf returns the history of an accord's vaults.
func RingsOf(a *wire.Accord) *Rings {
	r := new(Rings)
	for _, terms := range slices.Backward(slices.Collect(a.Since(0))) {
		next := r.Next(terms.Own().Names(wire.Vault), RacksOf(terms))
		if m := terms.LastAmendment(); m != nil && next != r {
			next.from = m.From
		}
		r = next
	}
	return r
}

// Next returns the history with one more list of vaults, or r itself if the list has not changed.
// The list must have a vault for each shard of the earlier stripes, as the rules for amendments ensure.
func (r *Rings) Next(vaults []string, racks Racks) *Rings {
	if slices.Equal(vaults, r.vaults) && maps.Equal(racks, r.racks) {
		return r
	}
	next := &Rings{vaults: slices.Clone(vaults), racks: maps.Clone(racks), before: r}
	added := slices.DeleteFunc(slices.Clone(vaults), func(name string) bool { return slices.Contains(r.vaults, name) })
	for _, ring := range r.homes {
		moved := make([][]string, len(ring))
		for first, homes := range ring {
			moved[first] = rehome(homes, vaults, added, racks)
		}
		next.homes = append(next.homes, moved)
	}
	next.homes = append(next.homes, racks.spread(vaults))
	return next
}

// rehome returns a stripe's homes after an amendment, given the new list of vaults and the vaults that the amendment
// added.
//
// The shard of each retired vault goes to a vault that has no other shard of the stripe. A vault that the same
// amendment added is preferred. That way one new vault takes over all of the retired vault's shards, and once it
// reports that it is ready, all of them have been rebuilt. Otherwise the shard goes to the nearest vault on the ring,
// which keeps the number of each vault's peers small. A vault whose rack has no room comes last.
func rehome(homes, vaults, added []string, racks Racks) []string {
	homes = slices.Clone(homes)
	after := slices.Index(vaults, homes[len(homes)-1])
	if after < 0 {
		after = max(slices.Index(vaults, homes[0]), 0)
	}
	candidates := slices.Concat(added, vaults[after:], vaults[:after])
	for index, name := range homes {
		if slices.Contains(vaults, name) {
			continue
		}
		free := func(name string) bool { return !slices.Contains(homes, name) }
		successor := slices.IndexFunc(candidates, func(v string) bool { return free(v) && racks.hasRoom(homes, v) })
		if successor < 0 {
			successor = slices.IndexFunc(candidates, free)
		}
		if successor >= 0 {
			homes[index] = candidates[successor]
		}
	}
	return homes
}

// Current returns the number of the latest ring.
func (r *Rings) Current() uint32 { return uint32(len(r.homes) - 1) }

// EndedBefore reports whether gateways had left a ring before an epoch began. They do so as soon as they hear of an
// amendment, which is before it applies.
func (r *Rings) EndedBefore(ring uint32, epoch uint64) bool {
	for r.Current() > ring+1 {
		r = r.before
	}
	return r.Current() > ring && r.from != 0 && r.from < epoch
}

// Vaults returns the latest ring. The caller must not change it.
func (r *Rings) Vaults() []string { return r.vaults }

// Racks returns those of the latest ring. The caller must not change them.
func (r *Rings) Racks() Racks { return r.racks }

// Homes returns the vault that should now hold each shard of a stripe, by index. The caller must not
// change the list. It is nil if the placement is of a later ring than r knows, or does not fit its ring.
func (r *Rings) Homes(p Placement, s Shape) []string {
	if uint64(p.Ring) >= uint64(len(r.homes)) || uint64(p.First) >= uint64(len(r.homes[p.Ring])) {
		return nil
	}
	homes := r.homes[p.Ring][p.First]
	if s.Width() > len(homes) {
		return nil
	}
	return homes[:s.Width():s.Width()]
}

// EverHome reports whether a vault is, or once was, the home of one shard of a stripe. It is true of any vault if r does not know the placement.
func (r *Rings) EverHome(vault string, p Placement, s Shape, index int) bool {
	if r.Homes(p, s) == nil {
		return true
	}
	for ; r != nil && r.Homes(p, s) != nil; r = r.before {
		if r.Homes(p, s)[index] == vault {
			return true
		}
	}
	return false
}

// Peers returns, in order of name, the other vaults that can share a stripe of any ring with the named one.
func (r *Rings) Peers(name string) []string {
	var peers []string
	for _, ring := range r.homes {
		for _, homes := range ring {
			if slices.Contains(homes, name) {
				peers = append(peers, homes...)
			}
		}
	}
	slices.Sort(peers)
	return slices.DeleteFunc(slices.Compact(peers), func(peer string) bool { return peer == name })
}

// Margin returns how many more of its homes a stripe can lose and still be read, counting only the homes for which
// holds returns true. It returns -1 if those homes are already too few.
func (s Shape) Margin(homes []string, holds func(vault string) bool) int {
	margin := -s.Data
	for _, name := range homes {
		if holds(name) {
			margin++
		}
	}
	return max(margin, -1)
}

// Placements yields every placement of every ring.
func (r *Rings) Placements() iter.Seq[Placement] {
	return func(yield func(Placement) bool) {
		for number, ring := range r.homes {
			for first := range ring {
				if !yield(Placement{uint32(number), uint32(first)}) {
					return
				}
			}
		}
	}
}

// Codes returns the erasure codes of a ring, which must be one that r knows.
func (r *Rings) Codes(ring uint32) Codes {
	for r.Current() > ring {
		r = r.before
	}
	return CodesFor(len(r.vaults), len(r.racks) > 0)
}

// Shape returns the usual code of a placement's ring.
func (r *Rings) Shape(p Placement) Shape { return r.Codes(p.Ring).Usual }

// Sturdiest is like Shape, for the code that needs fewest shards.
func (r *Rings) Sturdiest(p Placement) Shape { return r.Codes(p.Ring).Sturdiest }

// FewestShards returns how many shards may be enough to read a stripe of any ring.
func (r *Rings) FewestShards() int {
	fewest := Widest
	for ring := range r.Current() + 1 {
		fewest = min(fewest, r.Sturdiest(Placement{Ring: ring}).Data)
	}
	return fewest
}
