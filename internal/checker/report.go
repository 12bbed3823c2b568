package checker

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/ledger"
)

const (
	reportEvery = time.Second

	// A link is failing once its failed probes outnumber its receipts by failingLead, and have been ahead for
	// as long as the policy's silence. It recovers when receipts have made up that lead.
	// Neither the moment before the replicas notice a gap, nor an occasional refusal, is enough.
	failingLead = 5

	// firstProbes is how many probes of a link are sent at the rate of a gap, until one gets a receipt.
	firstProbes = 2 * failingLead

	logEvery = time.Minute // for each link's failed probes
)

// A linkRecord is how this process's probes of one link have gone.
type linkRecord struct {
	tried     int  // probes of the live link
	receipted bool // one has got a receipt, so probes are known to be able to reach the link

	lead    int       // of failures over receipts, from 0 to failingLead
	since   time.Time // when lead last rose from 0
	failing bool
	missed  bool // the last probe failed
	logged  time.Time
}

// A tally counts probes for the reports that a checker signs. It is safe for concurrent use.
type tally struct {
	run uint64

	mu      sync.Mutex
	links   map[string]*linkRecord
	taps    []string             // those that the open report counts, in its order
	open    *audit.ProbeReport   // nil until the open epoch is known
	unsaved []*audit.ProbeReport // those that have changed since the ledger took them, oldest first
}

func newTally() *tally { return &tally{run: rand.Uint64(), links: map[string]*linkRecord{}} }

// link returns a link's record. The caller holds t.mu.
func (t *tally) link(tap string) *linkRecord {
	if t.links[tap] == nil {
		t.links[tap] = new(linkRecord)
	}
	return t.links[tap]
}

// changed gives the open report a new version, with the links that are failing. The caller holds t.mu.
func (t *tally) changed(now time.Time) {
	var failures []audit.LinkFailure
	for _, tap := range t.taps {
		f, l := t.open.Failure(tap), t.link(tap)
		f.Ongoing = l.failing
		if l.failing {
			f.Tap, f.Length = tap, max(f.Length, now.Sub(l.since))
		}
		if f.Tap != "" {
			failures = append(failures, f)
		}
	}
	t.open.Failures = failures
	t.open.Version++
	if !slices.Contains(t.unsaved, t.open) {
		t.unsaved = append(t.unsaved, t.open)
	}
}

// enter starts another report if a later epoch has begun, and says whether it did.
func (t *tally) enter(a *audit.Accord, epoch uint64, now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.open != nil && t.open.Epoch >= epoch {
		return false
	}
	t.taps = a.At(epoch).Names(audit.Tap)
	t.open = &audit.ProbeReport{Epoch: epoch, Run: t.run, Links: make([]audit.LinkProbes, len(t.taps))}
	t.changed(now)
	return true
}

// delivered counts a probe that is about to be written to a link.
func (t *tally) delivered(now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.open != nil {
		t.open.Delivered++
		t.changed(now)
	}
}

// count records whether a probe of a live link got a receipt. It reports whether a failure is due to be logged.
func (t *tally) count(tap string, receipted bool, patience time.Duration, now time.Time) (log bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.link(tap)
	l.tried, l.missed = l.tried+1, !receipted
	if receipted {
		l.receipted, l.lead = true, max(l.lead-1, 0)
		l.failing = l.failing && l.lead > 0
	} else {
		if l.lead == 0 {
			l.since = now
		}
		was := l.failing
		l.lead = min(l.lead+1, failingLead)
		l.failing = was || l.lead == failingLead && now.Sub(l.since) >= patience
		log = l.failing != was || now.Sub(l.logged) >= logEvery
	}
	if log {
		l.logged = now
	}
	if i := slices.Index(t.taps, tap); i >= 0 {
		if counts := &t.open.Links[i]; counts.Sent < math.MaxUint16 {
			counts.Sent++
			if receipted {
				counts.Receipted++
			}
		}
		t.changed(now)
	}
	return log
}

// record returns a copy of a link's record.
func (t *tally) record(tap string) linkRecord {
	t.mu.Lock()
	defer t.mu.Unlock()
	return *t.link(tap)
}

// failingLinks returns how many of the open epoch's links are failing.
func (t *tally) failingLinks() (n float64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, tap := range t.taps {
		if t.link(tap).failing {
			n++
		}
	}
	return n
}

// pending returns copies of the reports that the ledger lacks.
func (t *tally) pending() (reports []*audit.ProbeReport) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, r := range t.unsaved {
		version := *r
		version.Links = slices.Clone(r.Links)
		reports = append(reports, &version)
	}
	return reports
}

// saved notes that a version of a report need not be sent again.
func (t *tally) saved(version *audit.ProbeReport) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.unsaved = slices.DeleteFunc(t.unsaved, func(r *audit.ProbeReport) bool {
		return r.Epoch == version.Epoch && r.Version == version.Version
	})
}

// report writes the tally to the ledger every second and after each seal, until ctx ends.
// It calls started once the first report is in, so that readers know of every process that probes.
func (p *prober) report(ctx context.Context, started func()) {
	var sent time.Time
	started = sync.OnceFunc(started)
	p.ledger.Await(ctx, func(status ledger.Status) bool { // called at least every ledger.PollHold
		now := time.Now()
		entered := p.tally.enter(p.self.Accord(), status.Sealed+1, now)
		if !entered && now.Sub(sent) < reportEvery {
			return false
		}
		if err := p.save(ctx); err == nil {
			sent = now
			started()
		}
		return false
	})
}

// save submits the reports that the ledger lacks. If the replicas are away, they are kept for the next call.
func (p *prober) save(ctx context.Context) error {
	reports := p.tally.pending()
	facts := make([]audit.Fact, len(reports))
	for i, r := range reports {
		p.self.Sign(r)
		facts[i] = r
	}
	results, err := p.ledger.Submit(ctx, facts...)
	for i, result := range results {
		if errors.Is(result, ledger.ErrRejected) {
			p.self.Log.Warn("the replicas rejected a probe report", "epoch", reports[i].Epoch, "error", result)
		}
		if !errors.Is(result, ledger.ErrConflict) { // after a conflict, an earlier version arrived late, and this one must be sent again
			p.tally.saved(reports[i])
		}
	}
	return err
}
