package store

import (
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// span is what pruning needs to know of one track in one file.
type span struct {
	first, last uint64 // the starts of its first and last segments there
	limit       uint64 // of the last
	// The first and last end marks there. Their limits are exact, while a segment's promise is
	// far ahead. The first is often of a segment that began in earlier files, and frees those.
	firstEnd, lastEnd end
}

// end says that segments which start below some block have only exchanges below limit.
type end struct{ below, limit uint64 }

// deadBelow returns the start below which the track's segments are dead, as far
// as this file can tell. A segment's limit covers the earlier ones too.
func (s span) deadBelow(oldest uint64) uint64 {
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

type spans map[shard.Stream]span

func (m spans) add(track shard.Stream, h *vaultpb.IndexEntry) {
	s, ok := m[track]
	switch {
	case !ok:
		s = span{first: h.Start, last: h.Start, limit: h.Limit}
	case h.Start > s.last:
		s.last, s.limit = h.Start, h.Limit
	case h.Start == s.last:
		s.limit = min(s.limit, h.Limit)
	}
	if e := (end{h.Start + 1, h.Limit}); h.End != 0 {
		if e.below > s.lastEnd.below {
			s.lastEnd = e
		}
		if s.firstEnd.below == 0 || e.below < s.firstEnd.below {
			s.firstEnd = e
		}
	}
	s.first = min(s.first, h.Start)
	m[track] = s
}

// addTo adds what the index lists to m, and returns m.
func (x *index) addTo(m spans) spans {
	for name, section := range x.sections {
		for _, h := range section.holdings {
			m.add(name.track, h)
		}
	}
	return m
}
