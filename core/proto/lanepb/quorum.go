package lanepb

import (
	"iter"
	"math/bits"
)

// A Set of replicas has bit i for replica i.
type Set uint

// Everyone is the set of all replicas.
const Everyone = ^Set(0)

// Len returns how many replicas are in the set.
func (s Set) Len() int { return bits.OnesCount(uint(s)) }

// Has reports whether replica i is in the set.
func (s Set) Has(i int) bool { return s>>i&1 == 1 }

// ConsistentSets yields every set of replicas whose replies may be counted together, which the empty set always may.
// incarnations[i] is the list of numbers in replica i's reply, or nil if it has not replied.
//
// Two replies do not count together if one says that the other's sender has since begun a later incarnation, since that
// sender may have lost what it reported. Nobody decides which of the two is right. So a false number spoils only
// the sets that its liar is in.
func ConsistentSets(incarnations [][]uint64) iter.Seq[Set] {
	return func(yield func(Set) bool) {
		for s := range Set(1) << len(incarnations) {
			if s.consistent(incarnations) && !yield(s) {
				return
			}
		}
	}
}

func (s Set) consistent(incarnations [][]uint64) bool {
	for i, own := range incarnations {
		if !s.Has(i) {
			continue
		}
		if own == nil {
			return false
		}
		for j, other := range incarnations {
			if s.Has(j) && other != nil && other[i] > own[i] {
				return false
			}
		}
	}
	return true
}
