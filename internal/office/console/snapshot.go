package console

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/office/archive"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/standing"
)

const (
	refresh     = time.Second     // the usual pause between readings of the ledger
	slowRefresh = 5 * time.Second // the longest pause
)

// ViolationsFile is in the office's data folder. A [recount.Keeper] has in it every violation that the console has
// verified, so that they outlast the replicas.
const ViolationsFile = "violations.v5"

// A snapshot is one reading of the ledger, with its findings prepared for display. It is immutable.
type snapshot struct {
	*recount.Reading
	findings []*Finding // from listFindings, newest first
}

func newSnapshot(a *wire.Accord, r *recount.Reading) *snapshot {
	return &snapshot{Reading: r, findings: listFindings(a, r)}
}

// publish replaces the snapshot with one of a new reading, or of the same if that is nil, and returns it. It adds some
// statements of cases that the replicas have saved, so that whoever wrote one sees it at once.
func (c *console) publish(reading *recount.Reading, filed ...wire.Fact) *snapshot {
	c.publishing.Lock()
	defer c.publishing.Unlock()
	if reading == nil && len(filed) == 0 {
		return c.snapshot.Load()
	}
	c.filed = append(c.filed, filed...)
	next := *cmp.Or(reading, c.snapshot.Load().Reading)
	next.Cases = next.Cases.With(c.filed...)
	if reading != nil { // The next reading starts from this one.
		c.filed = nil
	}
	s := newSnapshot(c.self.Accord(), &next)
	c.snapshot.Store(s)
	return s
}

// watch keeps the snapshot up to date until ctx ends. Pages are made from the snapshot, so visitors put
// no load on the replicas unless they open an epoch's evidence.
//
// It reads the newest epochs first. Between later readings it works back to the first epoch, in place of a pause.
func (c *console) watch(ctx context.Context) {
	reader := recount.NewReader(c.self, filepath.Join(c.self.Dir, "verified.v4"))
	violations := recount.NewKeeper(c.self.Accord(), filepath.Join(c.self.Dir, ViolationsFile))
	kept, err := violations.Recall()
	if err != nil {
		c.self.Log.Error("cannot read the violations that the console has kept", "error", err)
	} else {
		reader.Remember(kept)
	}
	batch := uint64(runtime.GOMAXPROCS(0))
	for failing := false; ctx.Err() == nil; {
		started := time.Now()
		err := c.readNews(ctx, reader)
		if err != nil && c.snapshot.Load().Read.IsZero() && kept != nil && kept.Violations() > 0 {
			c.publish(kept)
		}
		pause := pauseAfter(time.Since(started))
		if err == nil && c.snapshot.Load().Range.Skip > 0 {
			pause = 0
			batch, err = c.readEarlier(ctx, reader, batch)
		}
		err = errors.Join(err, violations.KeepViolations(c.snapshot.Load().Reading))
		if err != nil && !failing && ctx.Err() == nil {
			c.self.Log.Warn("the console cannot read the ledger, or keep its violations", "error", err)
		}
		failing = err != nil
		if failing {
			pause = refresh
		}
		sleep.For(ctx, pause)
	}
}

// keepEvidence keeps the evidence of each violation that the snapshot has, until ctx ends.
func (c *console) keepEvidence(ctx context.Context) {
	archive.KeepViolations(ctx, c.self, func() ([]*evidence.Summary, []*evidence.Finding) {
		s := c.snapshot.Load()
		return s.Failed(), s.Findings
	})
}

// readNews brings the snapshot up to date. A first reading has only what the present needs.
func (c *console) readNews(ctx context.Context, reader *recount.Reader) (err error) {
	var next *recount.Reading
	last := c.snapshot.Load().Reading
	if last.Read.IsZero() {
		next, err = reader.Period(ctx, time.Now(), time.Time{})
	} else {
		next, err = reader.Next(ctx, last)
	}
	if err == nil && c.log.Size() >= next.Range.Skip {
		news := next.Epochs[min(c.log.Size(), next.Last())-next.Range.Skip:]
		lost := slices.IndexFunc(news, func(e *evidence.Summary) bool { return len(e.Cosignatures) == 0 })
		if lost >= 0 { // The log needs every root, but the pages do not.
			news = news[:lost]
		}
		err = c.log.Extend(news)
		if err == nil && lost < 0 {
			c.logIsWhole.Store(true)
		}
	}
	if err != nil {
		return err
	}
	c.publish(next)
	return next.Trouble
}

// readEarlier adds a batch of earlier epochs to the snapshot. It returns the size of the next batch, which should take a
// second or two, so that the snapshot does not go stale meanwhile.
func (c *console) readEarlier(ctx context.Context, reader *recount.Reader, batch uint64) (uint64, error) {
	last := c.snapshot.Load().Reading
	started := time.Now()
	next, err := reader.Earlier(ctx, last, batch)
	if err != nil {
		return max(batch/2, 1), err
	}
	c.publish(next)
	switch took := time.Since(started); {
	case took < refresh:
		batch *= 2
	case took > 3*refresh:
		batch = max(batch/2, 1)
	}
	return batch, nil
}

// fillLog gives the epoch log the epochs that are damaged, or that come before the snapshot's, until ctx ends. It needs
// only their cosigned roots, so witnesses need not wait for all the bundles to be verified.
func (c *console) fillLog(ctx context.Context) {
	for pause := time.Duration(0); sleep.For(ctx, pause); {
		pause = refresh
		from := c.log.Damaged()
		if size := c.log.Size(); from == 0 && size < c.snapshot.Load().Range.Skip {
			from = size + 1
		}
		if from == 0 {
			continue
		}
		summaries, err := c.ledger.Epochs(ctx, from, quorum.MaxBatch)
		c.ledger.AskAnother() // One replica could list none.
		for i := 0; err == nil && i < len(summaries); i++ {
			err = c.log.Extend([]*evidence.Summary{&summaries[i]})
		}
		if err == nil && len(summaries) > 0 {
			pause = 0
		} else if err != nil && ctx.Err() == nil {
			c.self.Log.Warn("cannot complete the epoch log", "error", err)
		}
	}
}

// pauseAfter returns how long to wait after a reading that took the given time. Readings are expensive
// while votes arrive, because each verifies that epoch's whole bundle again. So the pause is three times
// as long as the reading, within the limits of refresh and slowRefresh. It is shortened if the next
// reading, being as slow as this one, would otherwise complete only after this one had gone stale.
func pauseAfter(took time.Duration) time.Duration {
	slack := recount.StaleAfter - 2*took - refresh
	return max(refresh, min(3*took, slowRefresh, slack))
}

// isPartial reports whether some of the ledger has never been read, so that what the snapshot lacks may exist.
func (s *snapshot) isPartial() bool { return s.Complete.IsZero() || s.Range.Skip > 0 }

// failed counts the mismatches and missed reveals, for a gauge. It returns NaN until every epoch
// has been read. A lower count would make every restart look like new failures.
func (s *snapshot) failed() (n float64) {
	if s.Read.IsZero() || s.Range.Skip > 0 {
		return math.NaN()
	}
	for _, e := range s.Failed() {
		v := e.Verdicts()
		n += float64(v.Mismatch + v.Missed)
	}
	return n
}

// latestAccount returns the account of compute in the latest closed epoch, for the gauges. Its shares are NaN if that epoch
// has no account.
func (s *snapshot) latestAccount(a *wire.Accord) standing.ComputeAccount {
	for _, e := range slices.Backward(s.Epochs) {
		if e.Closed() {
			if account := s.account(a, e.Epoch); account != nil {
				return *account
			}
			break
		}
	}
	return standing.ComputeAccount{Unexplained: math.NaN(), Unproved: math.NaN(), Budget: math.NaN()}
}

// account returns an epoch's account of compute, or nil if it has none.
func (s *snapshot) account(a *wire.Accord, epoch uint64) *standing.ComputeAccount {
	i := int(epoch - 1 - s.Range.Skip)
	if accounts := standing.ComputeAccounts(a, s.Epochs[max(i-1, 0):i+1]); len(accounts) > 0 && accounts[len(accounts)-1].LastEpoch == epoch {
		return &accounts[len(accounts)-1]
	}
	return nil
}

// began returns the date of the seal before an epoch. For the snapshot's first epoch, it goes by the epoch's length.
func (s *snapshot) began(e *evidence.Summary) time.Time {
	if before := s.Epoch(e.Epoch - 1); before != nil {
		return before.Time.UTC()
	}
	return e.Time.Add(-e.Length).UTC()
}

func (s *snapshot) epoch(n uint64) (*evidence.Summary, error) {
	if n > s.Last() && s.Complete.IsZero() {
		return nil, errUnread
	}
	if n < 1 || n > s.Last() {
		return nil, notFound("That epoch has not been published.")
	}
	if n <= s.Range.Skip {
		return nil, &refusal{http.StatusServiceUnavailable, fmt.Sprintf("The office reads the newest epochs first, and has yet to read those up to %d. Try again later.", s.Range.Skip)}
	}
	if e := s.Epoch(n); e.Unverified && slices.Contains(s.Holes(), n) {
		return nil, &refusal{http.StatusServiceUnavailable, "No replica can give that epoch's evidence at present."}
	}
	return s.Epoch(n), nil
}

// A Replica is what one replica says when it is asked directly.
type Replica struct {
	Name      string `json:"name"`
	Running   bool   `json:"running"`
	Serving   bool   `json:"serving"`   // which it cannot do without a majority
	Published uint64 `json:"published"` // its latest epoch, when it last answered
}

// watchReplicas polls each replica's status until ctx ends. It is separate from watch, so that waiting
// for a paused replica does not delay the snapshot.
func (c *console) watchReplicas(ctx context.Context) {
	for ; ctx.Err() == nil; sleep.For(ctx, refresh) {
		replicas := slices.Clone(*c.replicas.Load())
		asking, cancel := context.WithTimeout(ctx, rpc.AnswerTimeout)
		var wg sync.WaitGroup
		for i := range replicas {
			wg.Go(func() {
				r := &replicas[i]
				_, err := grpc_health_v1.NewHealthClient(c.self.RPC.Dial(r.Name)).Check(asking, new(grpc_health_v1.HealthCheckRequest))
				r.Running = err == nil
				status, err := c.ledger.Pinned(r.Name).Status(rpc.Repeated(asking))
				r.Serving, r.Published = err == nil, max(r.Published, status.Published)
			})
		}
		wg.Wait()
		cancel()
		c.replicas.Store(&replicas)
	}
}

// A bundleCache holds the evidence of the last epoch whose pages were viewed. Verifying a bundle
// takes four signature checks for each challenge, and a page that is left open reloads every two seconds.
type bundleCache struct {
	mu    sleep.Mutex // held while fetching, so that readers share the work
	kept  *evidence.Bundle
	facts uint32 // how many reveals, votes and verdicts it has
}

// get returns an epoch's verified bundle. It fetches the bundle again if the summary counts more
// reveals, votes and verdicts than the kept one has.
func (b *bundleCache) get(ctx context.Context, l *ledger.Client, e *evidence.Summary) (*evidence.Bundle, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.kept != nil && b.kept.Draw.Epoch == e.Epoch && b.facts >= countFacts(e) {
		return b.kept, nil
	}
	bundle, err := fetchBundle(ctx, l, e.Epoch)
	if err != nil {
		return nil, err
	}
	b.kept, b.facts = bundle, countFacts(bundle.Count(l.Self.Accord()))
	return bundle, nil
}

func fetchBundle(ctx context.Context, l *ledger.Client, epoch uint64) (*evidence.Bundle, error) {
	bundle, err := l.Bundle(ctx, epoch)
	if errors.Is(err, quorum.ErrNotYet) {
		return nil, notFound("That epoch has not been drawn yet.")
	}
	return bundle, err
}

func countFacts(e *evidence.Summary) uint32 {
	n := e.Reveals + e.Verdicts().Challenges - e.Verdicts().Pending()
	for _, p := range e.Participation {
		n += p.Votes
	}
	return n
}
