package console

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/node"
)

const (
	refresh     = time.Second
	staleAfter  = 15 * time.Second // without a reading, the console stops vouching for anything
	keptBundles = 4
)

// A snapshot is one reading of the ledger, with every signature checked. It never changes.
type snapshot struct {
	read     time.Time        // zero before the first reading
	epochs   []*audit.Summary // epoch n is at n-1
	archived int              // how many of the first epochs can no longer change
	recorded []*audit.Finding // in the ledger's order
	cursor   uint64           // after the last of them
	links    []ledger.Link

	findings []*Finding // those recorded and those that verdicts amount to, newest first
}

// watch keeps the snapshot current. Pages are made from it alone, so no reader can load the replicas
// except by opening an epoch, and a year of epochs is fetched once.
func (c *console) watch(ctx context.Context) {
	for failing := false; ctx.Err() == nil; node.Sleep(ctx, refresh) {
		next, err := c.snapshot.Load().next(ctx, c.ledger)
		if err == nil {
			c.snapshot.Store(next)
		} else if !failing && ctx.Err() == nil {
			c.self.Log.Warn("the console cannot read the ledger", "error", err)
		}
		failing = err != nil
	}
}

func (s *snapshot) next(ctx context.Context, l *ledger.Client) (*snapshot, error) {
	recorded, cursor, err := l.Findings(ctx, s.cursor)
	if err != nil {
		return nil, err
	}
	summaries, err := l.Epochs(ctx, uint64(s.archived)+1, 0)
	if err != nil {
		return nil, err
	}
	links, err := l.Links(ctx)
	if err != nil {
		return nil, err
	}
	next := s.with(summaries, recorded)
	next.read, next.cursor, next.links = time.Now(), cursor, links
	return next, nil
}

// with returns s with the summaries that follow its archived ones, and with further findings.
func (s *snapshot) with(summaries []audit.Summary, recorded []audit.Finding) *snapshot {
	next := &snapshot{epochs: slices.Clip(s.epochs[:s.archived]), archived: s.archived, recorded: slices.Clip(s.recorded)}
	for _, summary := range summaries {
		if summary.Archived() && next.archived == len(next.epochs) {
			next.archived++
		}
		next.epochs = append(next.epochs, &summary)
	}
	for _, f := range recorded {
		next.recorded = append(next.recorded, &f)
	}
	next.findings = listFindings(next.epochs, next.recorded)
	return next
}

// failed counts the verdicts that are not matches. Before the first reading it is not a number, or each restart would look like a rise.
func (s *snapshot) failed() (n float64) {
	if s.read.IsZero() {
		return math.NaN()
	}
	for _, e := range s.epochs {
		v := e.Verdicts()
		n += float64(v.Mismatch + v.Missed)
	}
	return n
}

func (s *snapshot) epoch(n uint64) (*audit.Summary, error) {
	if n < 1 || n > uint64(len(s.epochs)) {
		return nil, notFound("That epoch has not been published.")
	}
	return s.epochs[n-1], nil
}

// since returns the epochs from the first that ended after t. Their times need not rise, as replicas' clocks differ.
func (s *snapshot) since(t time.Time) []*audit.Summary {
	if i := slices.IndexFunc(s.epochs, func(e *audit.Summary) bool { return e.Time.After(t) }); i >= 0 {
		return s.epochs[i:]
	}
	return nil
}

// A Replica is what one replica says when it is asked directly.
type Replica struct {
	Name      string `json:"name"`
	Serving   bool   `json:"serving"`
	Published uint64 `json:"published"` // its latest epoch, when it last answered
}

// watchReplicas runs apart from watch, so that a paused replica does not make the rest stale.
func (c *console) watchReplicas(ctx context.Context) {
	for ; ctx.Err() == nil; node.Sleep(ctx, refresh) {
		replicas := slices.Clone(*c.replicas.Load())
		asking, cancel := context.WithTimeout(ctx, 3*time.Second)
		var wg sync.WaitGroup
		for i := range replicas {
			wg.Go(func() {
				r := &replicas[i]
				status, err := c.ledger.Pinned(r.Name).Status(asking)
				r.Serving, r.Published = err == nil, max(r.Published, status.Published)
			})
		}
		wg.Wait()
		cancel()
		c.replicas.Store(&replicas)
	}
}

// bundles remembers the evidence of the last few epochs that were opened. Checking
// one takes four signatures a challenge, and an open page asks again every two seconds.
type bundles struct {
	mu   sync.Mutex // held while fetching, so that readers share the work
	kept []keptBundle
}

type keptBundle struct {
	*audit.Bundle
	facts uint32 // how many reveals and votes the summary counted when it was fetched
}

func (b *bundles) get(ctx context.Context, l *ledger.Client, e *audit.Summary) (*audit.Bundle, error) {
	facts := e.Reveals
	for _, t := range e.Turnout {
		facts += t.Votes
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if i := slices.IndexFunc(b.kept, func(k keptBundle) bool { return k.Draw.Epoch == e.Epoch }); i >= 0 {
		if b.kept[i].facts >= facts {
			return b.kept[i].Bundle, nil
		}
		b.kept = slices.Delete(b.kept, i, i+1)
	}
	bundle, err := l.Bundle(ctx, e.Epoch)
	if errors.Is(err, ledger.ErrNotYet) {
		return nil, notFound("That epoch has not been drawn yet.")
	} else if err != nil {
		return nil, err
	}
	if len(b.kept) == keptBundles {
		b.kept = slices.Delete(b.kept, 0, 1)
	}
	b.kept = append(b.kept, keptBundle{bundle, facts})
	return bundle, nil
}
