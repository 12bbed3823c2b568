package checker

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file counts the results of a checker's probes (probe.go), and writes them to the ledger as signed
// reports ([evidence.ProbeReport]). From those reports the office judges whether the checkers would have
// noticed traffic that went around a tap.

const (
	reportEvery = time.Second

	// A link counts as failing once its failed probes outnumber its receipts by failingLead, and the
	// failures have been ahead for as long as Policy.Silence. The link recovers when receipts have made
	// up that lead. So an occasional refusal does not mark a link as failing, and nor do the failures in
	// the moment before the replicas notice that a tap has stopped.
	failingLead = 5

	// firstProbes is how many probes of a new link are sent at the fast rate, unless one gets a receipt
	// sooner.
	firstProbes = 2 * failingLead

	logEvery = time.Minute // for each link's failed probes
)

// A linkHistory is how this process's probes of one link have gone.
type linkHistory struct {
	tried     int  // probes counted so far
	receipted bool // some probe has got a receipt, which shows that probes can reach the link

	lead    int       // failures minus receipts, kept between 0 and failingLead
	since   time.Time // when lead last rose from 0
	failing bool

	// unanswered has an entry for each form that has been sent since it last got a receipt. It is counted like quiet, so that
	// receipts for other forms do not excuse a link that holds one back. It is replaced, and never changed.
	unanswered map[probeForm]time.Duration
	missed     bool      // the last probe failed
	form       probeForm // of the last probe
	logged     time.Time // when a failure was last logged

	answered   time.Time     // when a probe last got a receipt
	quiet      time.Duration // since the last receipt, not counting the link's gaps and drains
	inVain     []period      // see waitedInVain; oldest first
	head       wire.Head     // see refusedShare
	firstFault time.Time     // when the first of those ended
	drain      drain

	sighted     time.Time // of the last probe that may have got output with no valid receipt; see late.go
	openedSince int       // see sightingReach

	refusalsLeft int     // see refusalsPerReceipt
	refused      bool    // the link's quota has refused a probe since the last receipt
	receiptIn    *report // that was open at the last receipt
}

// A period is a stretch of time.
type period struct{ from, to time.Time }

// A report is a probe report, with what is needed to add to it.
type report struct {
	evidence.ProbeReport
	terms *wire.Accord // of its epoch
	taps  []string     // the links that it counts, in its order
	began time.Time
	next  *report // the one that was opened after it, if any
}

// doubt changes the report's doubt about a link, unless it does not count that link.
func (r *report) doubt(tap string, change func(*evidence.LinkDoubt)) {
	var doubts []evidence.LinkDoubt // a new list, since pending has handed out the old one
	for _, name := range r.taps {
		d := r.Doubt(name)
		if name == tap {
			d.Tap = tap
			change(&d)
		}
		if d.Tap != "" {
			doubts = append(doubts, d)
		}
	}
	r.Doubts = doubts
}

// raise adds one to a count, unless that is full.
func raise(n *uint16) { *n += min(1, math.MaxUint16-*n) }

// probeCounters counts probes for the reports that a checker signs. There is one report for each epoch. An
// earlier epoch's changes only if a slow probe finds something. It is safe for concurrent use.
type probeCounters struct {
	run uint64 // this process's run id

	mu      sync.Mutex
	links   map[string]*linkHistory
	open    *report   // nil until the open epoch is known
	unsaved []*report // those whose latest version is not in the ledger
	passed  time.Time // up to when the links' quiet times have been counted

	// underWay has, for each probe whose result has yet to be counted, when it was sent, and the age from which it is reported.
	underWay map[*time.Time]time.Duration
}

func newProbeCounters() *probeCounters {
	return &probeCounters{run: rand.Uint64(), links: map[string]*linkHistory{}, underWay: map[*time.Time]time.Duration{}}
}

// link returns a link's history. The caller holds c.mu.
func (c *probeCounters) link(tap string) *linkHistory {
	if c.links[tap] == nil {
		c.links[tap] = new(linkHistory)
	}
	return c.links[tap]
}

// changed updates the open report's list of failing links, gives it a new version and marks it unsaved.
// The caller holds c.mu.
func (c *probeCounters) changed(now time.Time) {
	var failures []evidence.LinkFailure
	for _, tap := range c.open.taps {
		f, l := c.open.Failure(tap), c.link(tap)
		f.Ongoing = l.failing
		if l.failing {
			f.Tap, f.Length = tap, max(f.Length, now.Sub(l.since))
		}
		if f.Tap != "" {
			failures = append(failures, f)
		}
	}
	c.open.Failures, c.open.Length, c.open.Waiting = failures, max(c.open.Length, now.Sub(c.open.began), 1), c.longestWait(now)
	c.revised(c.open)
}

// longestWait returns [evidence.ProbeReport.Waiting]. The caller holds c.mu.
func (c *probeCounters) longestWait(now time.Time) (longest time.Duration) {
	for sent, due := range c.underWay {
		if wait := now.Sub(*sent); wait >= due {
			longest = max(longest, wait)
		}
	}
	return longest
}

// isWaiting reports whether some probe has been under way for a second or more.
func (c *probeCounters) isWaiting(now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.longestWait(now) > 0
}

// begin notes that a probe is sent. It returns the open report, which may be nil, and which only methods of c may use. Call
// answered if it gets a valid receipt, and end once all that it found has been counted.
func (c *probeCounters) begin(now time.Time) (whenSent *report, answered, end func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.underWay[&now] = reportEvery
	answered = func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if time.Since(now) < reportEvery { // This checker's own pause before a look-up does not make a prompt probe a slow one.
			c.underWay[&now] = reportEvery + lookUpEvery
		}
	}
	return c.open, answered, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.underWay, &now)
	}
}

// revised gives a report a new version, and marks it unsaved. The caller holds c.mu.
func (c *probeCounters) revised(r *report) {
	r.Version++
	if !slices.Contains(c.unsaved, r) {
		c.unsaved = append(c.unsaved, r)
	}
}

// enter starts a new report if epoch is later than the open report's, and reports whether it did.
func (c *probeCounters) enter(a *wire.Accord, epoch uint64, now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open != nil && c.open.Epoch >= epoch {
		return false
	}
	if c.open != nil {
		c.changed(now) // for its length
		if evidence.MostUnprobed(&a.InForce(epoch).Policy) < evidence.MostUnprobed(&c.open.terms.Own().Policy) {
			for _, l := range c.links {
				l.quiet, l.unanswered = 0, nil // A wait is judged by the terms of its own time.
			}
		}
	}
	taps := a.InForce(epoch).Names(wire.Tap)
	next := &report{evidence.ProbeReport{Epoch: epoch, Run: c.run, Links: make([]evidence.LinkProbes, len(taps))}, a.At(epoch), taps, now, nil}
	if c.open != nil {
		c.open.next = next
		for _, d := range c.open.Doubts {
			if d.Bypassed > 0 || d.Odd > 0 {
				c.doubtBetween(c.open, next, d.Tap)
			}
		}
	}
	c.open = next
	c.changed(now)
	return true
}

// pass counts the time since its last call towards each link's wait for a receipt. links is what the replicas say now, or
// nil if they cannot be asked.
func (c *probeCounters) pass(links []quorum.Link, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.countQuiet(links, now)
}

// countQuiet is pass for a caller that holds c.mu.
func (c *probeCounters) countQuiet(links []quorum.Link, now time.Time) {
	if c.open == nil || c.passed.IsZero() {
		c.passed = now
		return
	}
	step, tooLong := max(0, now.Sub(c.passed)), false
	c.passed = c.passed.Add(step)
	for _, tap := range c.open.taps {
		l := c.link(tap)
		shut := func(k quorum.Link) bool { return k.Tap == tap && (k.Gap || k.Lane == 0 || l.drain.goesOn(k, now)) }
		if slices.ContainsFunc(links, shut) && step < probeTimeout {
			continue
		}
		l.quiet += step
		l.unanswered = maps.Clone(l.unanswered)
		for form := range l.unanswered {
			l.unanswered[form] += step
		}
		_, unanswered := l.longestUnanswered()
		if quiet := max(l.quiet, unanswered); quiet > evidence.MostUnprobed(&c.open.terms.Own().Policy) {
			c.open.doubt(tap, func(d *evidence.LinkDoubt) { d.Quiet = max(d.Quiet, quiet) })
			tooLong = true
		}
	}
	if tooLong || c.open.Waiting != c.longestWait(now) {
		c.changed(now)
	}
}

// sighted counts a probe that may have got output with no valid receipt. It does so in the open report, and in the one that
// was open when the probe was sent, since the output may belong to either epoch, or to any between.
func (c *probeCounters) sighted(tap string, outcome evidence.ProbeOutcome, whenSent *report, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.link(tap).sighted, c.link(tap).openedSince = now, 0
	count := func(d *evidence.LinkDoubt) {
		if outcome == evidence.ProbeBypass {
			raise(&d.Bypassed)
		} else {
			raise(&d.Odd)
		}
	}
	if whenSent != nil && whenSent != c.open {
		whenSent.doubt(tap, count)
		c.revised(whenSent)
		c.doubtBetween(whenSent, c.open, tap)
	}
	if c.open != nil {
		c.open.doubt(tap, count)
		c.changed(now)
	}
}

// doubtBetween gives a link an odd probe in every epoch between those of two reports, unless it has one there. It makes
// reports for the epochs of which this process never heard that they were open. The caller holds c.mu.
func (c *probeCounters) doubtBetween(first, last *report, tap string) {
	for r := first; r.Epoch+1 < last.Epoch; {
		if epoch := r.Epoch + 1; r.next.Epoch > epoch {
			terms := last.terms.At(epoch)
			skipped := &report{terms: terms, taps: terms.Own().Names(wire.Tap), began: r.next.began, next: r.next}
			skipped.Epoch, skipped.Run, skipped.Links = epoch, c.run, make([]evidence.LinkProbes, len(skipped.taps))
			r.next = skipped
		}
		r = r.next
		if d := r.Doubt(tap); d.Bypassed == 0 && d.Odd == 0 && slices.Contains(r.taps, tap) {
			r.doubt(tap, func(d *evidence.LinkDoubt) { d.Odd = 1 })
			c.revised(r)
		}
	}
}

// broke counts a probe whose answer broke off. It does so in the report that was open when the answer began.
// Holding a stream over a seal must not take it out of its period.
func (c *probeCounters) broke(tap string, whenSent *report, firstBytes, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	r := c.open
	if r == nil {
		return
	}
	if whenSent != nil {
		for r = whenSent; r.next != nil && !firstBytes.Before(r.next.began); {
			r = r.next
		}
	}
	r.doubt(tap, func(d *evidence.LinkDoubt) { raise(&d.Broken) })
	c.revised(r)
	c.changed(now)
}

// delivered counts a probe that has connected to a link, and so may become an exchange in its lane. It returns the
// report that counts it, which may be nil.
func (c *probeCounters) delivered(now time.Time) *report {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open != nil {
		c.open.Delivered++
		c.changed(now)
	}
	return c.open
}

// turnedAway reverses delivered, for a probe that a link has refused, or that asked no model. It became no exchange, so it must not
// account for a customer's. An operator that fakes the refusal gains no more than by sending a request of its own.
func (c *probeCounters) turnedAway(counted *report) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if counted != nil {
		counted.Delivered--
		c.revised(counted)
	}
}

// asked notes that a probe of some form is being sent.
func (c *probeCounters) asked(tap string, form probeForm) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l, unanswered := c.link(tap), map[probeForm]time.Duration{form: 0}
	maps.Copy(unanswered, l.unanswered)
	l.unanswered = unanswered
}

// longestUnanswered returns the form that has waited longest for a receipt, and for how long.
func (l linkHistory) longestUnanswered() (form probeForm, longest time.Duration) {
	for f, length := range l.unanswered {
		if length > longest {
			form, longest = f, length
		}
	}
	return form, longest
}

// count records whether a probe got a receipt. The caller leaves out failures that happened while the
// link's tap was not running. Failures must have been ahead for minDuration before the link counts as
// failing. The result says whether the caller should log this failure.
func (c *probeCounters) count(tap string, form probeForm, receipted bool, minDuration time.Duration, now time.Time) (log bool) {
	probe := evidence.LinkProbes{Sent: 1}
	if receipted {
		probe.Receipted = 1
	}
	return c.countAs(tap, form, probe, minDuration, now)
}

// countAs is like count. An excused probe keeps the link from failing, as a receipt does.
func (c *probeCounters) countAs(
	tap string, form probeForm, probe evidence.LinkProbes, minDuration time.Duration, now time.Time,
) (log bool) {
	receipted := probe.Receipted+probe.Excused > 0
	c.mu.Lock()
	defer c.mu.Unlock()
	l := c.link(tap)
	l.tried, l.missed, l.form = l.tried+1, !receipted, form
	l.drain.lane = 0
	if receipted {
		if now.Sub(c.passed) >= probeTimeout { // This process was paused.
			c.countQuiet(nil, now)
		}
		l.receipted, l.lead, l.answered, l.quiet = true, max(l.lead-1, 0), now, 0
		l.failing = l.failing && l.lead > 0
		l.unanswered = maps.Clone(l.unanswered)
		delete(l.unanswered, form)
	} else {
		if l.lead == 0 {
			l.since = now
		}
		was := l.failing
		l.lead = min(l.lead+1, failingLead)
		l.failing = was || l.lead == failingLead && now.Sub(l.since) >= minDuration
		log = l.failing != was || now.Sub(l.logged) >= logEvery
	}
	if log {
		l.logged = now
	}
	c.addProbe(tap, probe, now)
	return log
}

// addProbe adds one probe to the open report. The caller holds c.mu.
func (c *probeCounters) addProbe(tap string, probe evidence.LinkProbes, now time.Time) {
	if c.open == nil {
		return
	}
	if i := slices.Index(c.open.taps, tap); i >= 0 {
		if counts := &c.open.Links[i]; counts.Sent < math.MaxUint16 {
			counts.Sent++
			counts.Receipted += probe.Receipted
			counts.Excused += probe.Excused
		}
		c.changed(now)
	}
}

// gotReceipt renews what a link may pass off as tests without one: refusals at its quota, and the time of a drain.
func (c *probeCounters) gotReceipt(tap string, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l := c.link(tap)
	l.refusalsLeft, l.drain = refusalsPerReceipt, l.drain.afterReceipt(now)
	l.refused, l.receiptIn = false, c.open
}

// record returns a copy of a link's history.
func (c *probeCounters) record(tap string) linkHistory {
	c.mu.Lock()
	defer c.mu.Unlock()
	return *c.link(tap)
}

// failingLinks returns how many of the open epoch's links are failing.
func (c *probeCounters) failingLinks() (n float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open == nil {
		return 0
	}
	for _, tap := range c.open.taps {
		if c.link(tap).failing {
			n++
		}
	}
	return n
}

// pending returns copies of the unsaved reports, oldest first. So a probe's result is saved before the word that it waits no more.
func (c *probeCounters) pending() (reports []*evidence.ProbeReport) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range c.unsaved {
		version := r.ProbeReport
		version.Links = slices.Clone(r.Links)
		reports = append(reports, &version)
	}
	slices.SortFunc(reports, func(x, y *evidence.ProbeReport) int { return cmp.Compare(x.Epoch, y.Epoch) })
	return reports
}

// saved notes that a version of a report need not be sent again.
func (c *probeCounters) saved(version *evidence.ProbeReport) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unsaved = slices.DeleteFunc(c.unsaved, func(r *report) bool {
		return r.Epoch == version.Epoch && r.Version == version.Version
	})
}

// report gives the replicas the probe reports every second and after each seal, until ctx ends. It
// calls started once the first report is written. Probing waits for that call, so that readers of the
// ledger know of every process that sends probes.
func (p *prober) report(ctx context.Context, started func()) {
	var sent time.Time
	started = sync.OnceFunc(started)
	p.ledger.Await(ctx, func(status quorum.Status) bool { // called at least every quorum.PollHold
		now := time.Now()
		entered := p.counters.enter(p.self.Accord(), status.Sealed+1, now)
		if !entered && now.Sub(sent) < reportEvery {
			return false
		}
		if entered && p.counters.hasSighting() {
			p.counters.openSince(p.earliestStart(ctx, status.Sealed+1), time.Now())
		}
		if err := p.save(ctx, !sent.IsZero()); err == nil {
			sent = now
			started()
		}
		return false
	})
}

// save sends the unsaved reports, oldest first. Any that the replicas do not answer for stay unsaved for the next call.
func (p *prober) save(ctx context.Context, probing bool) error {
	for _, r := range p.counters.pending() {
		p.self.Sign(r)
		err := p.ledger.Save(ctx, r)
		if errors.Is(err, quorum.ErrRejected) {
			p.self.Log.Warn("the replicas rejected a probe report", "epoch", r.Epoch, "error", err)
			err = nil
			if !probing {
				err = p.resumeReport(ctx, r.Epoch)
			}
		}
		if err != nil {
			return err
		}
		p.counters.saved(r)
	}
	return nil
}
