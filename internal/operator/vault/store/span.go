package store

import (
	"cmp"
	"slices"

	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// A span is what pruning needs to know about one stream in one file.
//
// Every shard has a limit: all exchanges in its segment, and in the stream's earlier segments, have lower numbers. A
// segment has expired once its limit is at or below the oldest exchange that may still be drawn, and then so have all
// the stream's earlier segments.
type span struct {
	first, last uint64 // the first blocks of the stream's first and last segments in the file
	limit       uint64 // of the last segment
	leastLimit  uint64 // of any
	// The first and last of the stream's end marks in the file. An end mark closes a segment and gives its exact
	// limit, while the limit in an ordinary shard is a generous guess. The first mark often belongs to a segment that
	// began in earlier files, and lets those files be pruned sooner.
	firstEnd, lastEnd endMark
	// Of shared segments: the lowest and highest Born, and each Needs that is not 0, in rising order. With only the lowest, a
	// recipe that had expired would keep its sources for as long as later ones came to its file.
	firstBorn, born uint64
	needs           []need
}

// A need is a value of Needs, and the highest limit of the recipes that have it.
type need struct{ born, limit uint64 }

// withNeed returns needs with one more. It leaves them unchanged, since copies of a span share them.
func withNeed(needs []need, n need) []need {
	i, found := slices.BinarySearchFunc(needs, n, func(a, b need) int { return cmp.Compare(a.born, b.born) })
	rest := needs[i:]
	if found {
		n.limit, rest = max(n.limit, rest[0].limit), rest[1:]
	}
	return slices.Concat(needs[:i], []need{n}, rest)
}

// An endMark is what a span keeps of an end mark: every segment whose first block is less than e.below holds only
// exchanges numbered less than e.limit.
type endMark struct{ below, limit uint64 }

// expiredBelow returns a block number such that, as far as this file can tell, all of the stream's
// segments that start below it have expired. oldest is the lowest exchange number that may still be drawn.
func (s span) expiredBelow(oldest uint64) uint64 {
	switch {
	case s.limit <= oldest:
		return s.last + 1
	case s.lastEnd.limit <= oldest:
		return s.lastEnd.below
	case s.firstEnd.limit <= oldest:
		return s.firstEnd.below
	}
	return 0
}

// spans has a span for each stream in a file.
type spans map[shard.Stream]span

// add widens a stream's span to cover an index entry.
func (m spans) add(stream shard.Stream, h *vaultpb.IndexEntry) {
	s, ok := m[stream]
	switch {
	case !ok:
		s = span{first: h.Start, last: h.Start, limit: h.Limit, leastLimit: h.Limit, firstBorn: h.Born}
	case h.Start > s.last:
		s.last, s.limit = h.Start, h.Limit
	case h.Start == s.last:
		s.limit = min(s.limit, h.Limit)
	}
	if e := (endMark{h.Start + 1, h.Limit}); h.End != 0 {
		if e.below > s.lastEnd.below {
			s.lastEnd = e
		}
		if s.firstEnd.below == 0 || e.below < s.firstEnd.below {
			s.firstEnd = e
		}
	}
	s.first, s.firstBorn, s.born = min(s.first, h.Start), min(s.firstBorn, h.Born), max(s.born, h.Born)
	s.leastLimit = min(s.leastLimit, h.Limit)
	if h.Needs > 0 {
		s.needs = withNeed(s.needs, need{h.Needs, h.Limit})
	}
	m[stream] = s
}

// addTo adds what the index lists to m, and returns m.
func (x *index) addTo(m spans) spans {
	for name, section := range x.sections {
		for _, h := range section.entries {
			m.add(name.stream, h)
		}
	}
	return m
}
