package vault

import (
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/internal/operator/vault/repair"
	"github.com/tapseal/tapseal/internal/operator/vault/store"
)

// These bound the entries that are looked through, and the recipes that are read, after one round of repair.
const roundEntries, roundRecipes = 4096, 64

// While readiness waits for the search, a round reads up to roundEntries recipes, and so many at once.
const urgentReaders = 16

// A sourceSearch goes through a vault's recipes, oldest first, for those that name a segment which repair doubts (see
// repair/sources.go). The zero value is ready to use.
type sourceSearch struct {
	doubts uint64 // the planner's count, when the search began
	end    uint64 // the files below this one were there then
	next   store.Position
	unread []*shard.Entry

	concurrent bool // read may be called on several goroutines
}

// advance takes the search some way further. read returns a recipe's sources.
func (s *sourceSearch) advance(own *store.Store, p *repair.Planner, read func(shard.Segment) ([]shard.Segment, error)) {
	doubts, open := p.Doubts()
	if !open {
		return
	} else if doubts != s.doubts {
		*s = sourceSearch{doubts: doubts, end: own.NextLarge(), next: store.Position{File: store.FirstLarge}}
	}
	unwanted := func(e *shard.Entry) bool { return !p.WantsSources(e) }
	s.unread = slices.DeleteFunc(s.unread, unwanted)
	more, most, readers := true, roundRecipes, 1
	if s.concurrent && p.State().SourcesUnchecked {
		most, readers = roundEntries, urgentReaders
	}
	for taken := 0; more && taken < roundEntries && len(s.unread) < most; {
		if s.next.File >= s.end && len(s.unread) > 0 && p.RecipesUnread() {
			break // Newer recipes must not keep that search from ending.
		}
		var entries []*shard.Entry
		next, unfinished, err := own.Inventory(s.next, func(e *shard.Entry) { entries = append(entries, e.Clone()) })
		if err != nil {
			break // The next round tries again.
		}
		taken, more, s.next = taken+len(entries), unfinished, next
		s.unread = append(s.unread, slices.DeleteFunc(entries, unwanted)...)
	}
	batch := s.unread[:min(len(s.unread), most)]
	s.unread = s.unread[len(batch):]
	sources, errs := make([][]shard.Segment, len(batch)), make([]error, len(batch))
	var reading errgroup.Group
	reading.SetLimit(readers)
	for i, e := range batch {
		reading.Go(func() error { sources[i], errs[i] = read(e.Header.Segment); return nil })
	}
	_ = reading.Wait() // The errors are in errs.
	for i, e := range batch {
		if errs[i] == nil {
			p.AddSources(e, sources[i])
		} else {
			s.unread = append(s.unread, e)
		}
	}
	if len(s.unread) == 0 && (!more || s.next.File >= s.end) {
		p.RecipesRead()
	}
}
