package checker

import (
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/receipt"
	"github.com/tapseal/tapseal/standing"
)

// This file tests whether the operator routes traffic around a tap. A probe is an ordinary request to a
// link. send.go sends it, and response.go says what it found, which is a [sighting]. Whatever may be model output, and has no
// valid receipt, goes to the ledger.

const (
	watchEvery = 500 * time.Millisecond // how often the replicas are asked about the links

	redrawEvery = 5 * time.Second // the longest pause in probing

	// lookUpFor is how long replicas that answer other calls may fail to look up a receipt, before that is put down to the receipt.
	lookUpFor = time.Minute

	// A checker that cannot reach the replicas goes on probing, and holds the evidence until it can.
	// These limit how many probes may be waiting. The limit for bypasses is higher, so that ordinary
	// receipts cannot crowd one out.
	keptReceipts = 256
	keptBypasses = 16 * keptReceipts
)

// A prober sends requests to each link at random times, as an ordinary client, to see whether it can
// get output that the tap did not record.
type prober struct {
	self      *node.Self
	ledger    *ledger.Client
	sender    sender
	templates []probeTemplate
	servable  func() []string                  // the models that taps admit now; may be nil
	sent      func(found string)               // adds one to a metric
	siblings  atomic.Pointer[receipt.Verifier] // of the roster; may be nil
	counters  *probeCounters
	links     atomic.Pointer[linkStatus] // the replicas' last answer
	listed    sync.Map                   // from a linkAddress to the last time at which the accord was known to have it
	heard     atomic.Bool                // whether the ledger answered when last asked

	certificates *tapCertificates
	customers    idleCustomers

	lookUps sharedLookUps
	missing sync.Map     // from a tap's name to its first missingReceipt
	waiting atomic.Int64 // probes whose evidence the ledger has yet to take
}

// linkStatus is what the replicas said about the links, and when they were asked.
type linkStatus struct {
	links []quorum.Link
	asked time.Time
}

// live reports whether the replicas said recently that they hear from a link's tap.
func (n *linkStatus) live(tap string) bool {
	i := slices.IndexFunc(n.links, func(l quorum.Link) bool { return l.Tap == tap })
	return i >= 0 && n.links[i].Lane > 0 && !n.links[i].Gap && time.Since(n.asked) < 4*watchEvery
}

// inGap reports whether the replicas said that they do not hear from a link's tap.
func (n *linkStatus) inGap(tap string) bool {
	return slices.ContainsFunc(n.links, func(l quorum.Link) bool { return l.Tap == tap && (l.Gap || l.Lane == 0) })
}

func newProber(self *node.Self, l *ledger.Client, templates []probeTemplate) *prober {
	p := &prober{
		self: self, ledger: l, templates: templates, counters: newProbeCounters(), certificates: loadTapCertificates(self),
		sender: sender{accord: self.Accord, transport: &http.Transport{
			DisableKeepAlives: true, Proxy: http.ProxyFromEnvironment, DialContext: rpc.DialFunc(self.Machine), ForceAttemptHTTP2: true,
			MaxResponseHeaderBytes: probeCost,
		}},
		sent: self.CounterBy("found", "checker_probes_total", "Probes, by what they found.", "interrupted", "refused",
			string(receipted), string(rerouted), string(dark), string(unreceipted), string(odd), string(broken)),
	}
	self.Gauge("checker_links_failing_probes", "Links whose tap the replicas hear, but from which most probes get no receipt.", p.counters.failingLinks)
	p.links.Store(new(linkStatus))
	return p
}

// err returns an error if the ledger did not answer when last asked.
func (p *prober) err() error {
	if !p.heard.Load() {
		return quorum.ErrUnavailable
	}
	return nil
}

// run probes the links until ctx ends. The probes of each link are a Poisson process, so past probes
// say nothing about when the next will come. Probing continues while the ledger is unreachable, which
// is when a bypass would be most tempting.
func (p *prober) run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { p.watch(ctx) })
	p.certificates.starting.Add(1)
	wg.Go(func() { p.certificates.confirm(ctx) })
	reporting := make(chan struct{})
	wg.Go(func() { p.report(ctx, func() { close(reporting) }) })
	select {
	case <-reporting:
	case <-ctx.Done():
	}
	atStart := p.self.Accord().At(p.self.Epoch())
	for ctx.Err() == nil {
		// Pick links at the fast rate that applies during a gap. Then skip most picks of healthy links,
		// which leaves those at the policy's rate.
		a, epoch := p.self.Accord(), p.self.Epoch()
		mean := float64(a.InForce(epoch).Policy.Probe.Duration) / standing.ProbeSpeedup / float64(len(a.Directory().NamesSince(wire.Tap, epoch)))
		// An amendment may change the rate, so a long pause is drawn again. That changes nothing for a Poisson process.
		pause := time.Duration(min(rand.ExpFloat64()*mean, float64(redrawEvery)))
		sleep.For(ctx, pause)
		links := p.links.Load().links
		if pause == redrawEvery || len(links) == 0 {
			continue
		}
		link := links[rand.N(len(links))]
		if !p.urgent(link, atStart) && rand.N(standing.ProbeSpeedup) > 0 {
			continue
		}
		usual, another := true, !link.Gap && p.counters.record(link.Tap).missed // The usual one repeats a form that failed.
		if another && p.hasSecrets() {
			usual = oneIn(2)
			another = !usual
		}
		if usual {
			wg.Go(func() { p.probe(ctx, link) })
		}
		if another {
			wg.Go(func() { p.probeWith(ctx, link, p.template(a, randomForm()), false) })
		}
		if rand.N(probesPerStray) == 0 {
			wg.Go(func() { p.stray(ctx, link) })
		}
	}
}

// hasSecrets reports whether probes have API keys or requests that a front must not pick out. Their rate must then follow nothing
// that the operator can cause, such as a gap, a refusal or a new link, or it would see which keys came more often.
func (p *prober) hasSecrets() bool { return len(p.templates) > 0 }

// urgent reports whether a link should be probed at the fast rate. That is so during a gap, while a new
// link has yet to give this process a receipt, while its quota crowds probes out, and while a failing link (see
// failingLead) seems to be recovering because its last probe got a receipt. atStart has the terms with which this process began.
func (p *prober) urgent(link quorum.Link, atStart *wire.Accord) bool {
	l := p.counters.record(link.Tap)
	untested := !l.receipted && l.tried < firstProbes
	if p.hasSecrets() {
		_, isOld := atStart.Directory().Node(link.Tap)
		return untested && isOld
	}
	recovering := l.failing && !l.missed
	// The replicas may have been out of reach since they spoke of the gap. So many more probes would then pass for customers.
	gap := link.Gap && !l.answered.After(p.links.Load().asked)
	return gap || untested || recovering || p.counters.isCrowdedOut(link.Tap)
}

// watch keeps p.links up to date until ctx ends.
func (p *prober) watch(ctx context.Context) {
	for ctx.Err() == nil {
		asked := time.Now()
		links, err := p.ledger.AgreedLinks(rpc.Repeated(ctx))
		p.heard.Store(err == nil)
		if err == nil {
			p.links.Store(&linkStatus{links, asked})
			p.noteAddresses(ctx, links, asked)
		}
		p.counters.pass(links, time.Now())
		sleep.Beat(ctx, watchEvery)
	}
}

// noteAddresses remembers that the links were at their addresses when the replicas were asked, if a slow probe may need that.
func (p *prober) noteAddresses(ctx context.Context, links []quorum.Link, asked time.Time) {
	if !p.counters.isWaiting(asked) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, watchEvery)
	defer cancel()
	if p.ledger.CatchUp(ctx) != nil {
		return
	}
	for _, link := range links {
		tap, _ := p.self.Accord().Directory().Node(link.Tap)
		p.listed.Store(linkAddress{link.Tap, tap.Public}, asked)
	}
}

// A linkAddress is a link, at one of the URLs that it has had.
type linkAddress struct{ tap, url string }

// beganInTime reports whether a probe's answer is known to have begun while its link still had the URL that it has in a.
func (p *prober) beganInTime(a *wire.Accord, tap string, x probeResult) bool {
	was, _ := a.Directory().Node(tap)
	listed, ok := p.listed.Load(linkAddress{tap, was.Public})
	return ok && !x.firstBytes.IsZero() && x.firstBytes.Before(listed.(time.Time))
}

// retired reports whether a link may have been retired by now, after which anything may answer at its address.
func (p *prober) retired(ctx context.Context, tap string) bool {
	if _, retiring := p.self.Accord().Retirement(tap); !retiring {
		return false
	}
	var links []quorum.Link
	p.retry(ctx, keptBypasses, func() (err error) {
		links, err = p.ledger.AgreedLinks(ctx)
		return err
	})
	return !slices.ContainsFunc(links, func(l quorum.Link) bool { return l.Tap == tap })
}

// probe sends one request to a link, counts the result, and gives the ledger any evidence.
func (p *prober) probe(ctx context.Context, link quorum.Link) {
	// After a failure, try the same form of request again. Otherwise a link that failed only streams, say, would be excused by
	// its other receipts, though a bypass of streams could not be seen.
	form := randomForm()
	last := p.counters.record(link.Tap)
	if last.missed && !link.Gap {
		form = last.form
	} else if waiting, length := last.longestUnanswered(); length > probeTimeout && rand.N(4) > 0 {
		form = waiting // so that chance does not leave it unanswered for too long
	}
	p.probeWith(ctx, link, p.template(p.self.Accord(), form), true)
}

// template returns a request of the given form, which suits the terms that are in force.
func (p *prober) template(a *wire.Accord, form probeForm) probeTemplate {
	return pickTemplate(p.templates, form, a.At(p.self.Epoch()), p.models(a))
}

// notePath records what a probe showed of the way to a tap.
func (p *prober) notePath(tap string, x probeResult) {
	switch {
	case x.reachedTap(p.self.Accord()):
		p.certificates.note(x.signed.Signer, x.certificateKey)
	case x.certificateKey != wire.Hash{}:
		p.certificates.see(tap, x.certificateKey)
	}
}

// checkRecord returns what a probe has found, once its receipt has been looked up in the lane. The last result is false
// if the replicas do not bear the receipt out, and that proves nothing yet.
func (p *prober) checkRecord(ctx context.Context, tap string, release *wire.Release, found sighting, probe period) (
	sighting, bool) {
	switch state, refused := p.lookUp(ctx, release); {
	case state == ledger.Missing && p.isMissingAgain(tap, probe.from, p.runs(ctx)):
		return unreceipted, true
	case state == ledger.Missing || refused: // A complaint makes a finding, but only one for each lane.
		p.self.Log.Warn("a probe got a receipt that the replicas do not bear out", "tap", tap, "lane", release.Lane)
		return found, false
	case state == ledger.Expired && p.isRecent(ctx, probe.from): // No record of this probe can have expired yet.
		return unreceipted, true
	case state == ledger.Expired && p.isRecent(ctx, probe.to):
		return odd, true
	}
	return found, true
}

// testify gives the ledger what a probe of the link at a URL has found. report was open when the probe was sent.
func (p *prober) testify(ctx context.Context, link quorum.Link, url string, x probeResult, found sighting,
	report *report) {
	fact := &evidence.Probe{Lane: wire.LaneID{Tap: link.Tap, Number: link.Lane}, Request: sha256.Sum256(x.request), Response: sha256.Sum256(x.response)}
	cryptorand.Read(fact.Nonce[:])
	save := func() error {
		p.self.Sign(fact)
		return p.ledger.Save(ctx, fact)
	}
	switch {
	case found == unreceipted:
		p.self.Log.Warn("a probe got model output without a valid receipt", "tap", link.Tap)
		p.certificates.starting.Wait()
		fact.Outcome = p.certificates.blame(url, x.certificateKey)
		p.counters.sighted(link.Tap, fact.Outcome, report, time.Now())
		p.retry(ctx, keptBypasses, save)
	case found == odd:
		p.self.Log.Warn("a probe got a response that is not the tap's, and may hold model output", "tap", link.Tap, "status", x.status)
		fact.Outcome = evidence.ProbeOdd
		p.counters.sighted(link.Tap, fact.Outcome, report, time.Now())
		p.retry(ctx, keptBypasses, save)
	case found == broken:
		p.self.Log.Warn("a probe's answer broke off before its receipt", "tap", link.Tap, "error", x.failure())
		p.counters.broke(link.Tap, report, x.firstBytes, time.Now())
	case found == dark && link.Gap && !x.stray && p.couldSeeBypass(link.Tap, x):
		fact.Outcome = evidence.ProbeDark
		save() // dark probes are only counted, so this one is not worth retrying
	}
}

// A missingReceipt says when a receipt was found missing, and which run of each replica answered then.
type missingReceipt struct {
	runs map[string]uint64
	at   time.Time
}

// isMissingAgain notes that a probe's receipt is missing, and reports whether another's had been found missing before that probe was sent.
// runs are those of the replicas, since the look-up.
//
// After a cold start a complaint convicts nobody, since the receipt may be from a time that the replicas have lost. That may be true of
// the first probe too, but not of one that was sent afterwards, as long as some replica of every majority has kept running.
func (p *prober) isMissingAgain(tap string, sent time.Time, runs map[string]uint64) bool {
	now := missingReceipt{runs, time.Now()}
	stored, _ := p.missing.LoadOrStore(tap, now)
	first, restarted := stored.(missingReceipt), 0
	for replica, run := range runs {
		if run == 0 || run != first.runs[replica] {
			restarted++
		}
	}
	if restarted > len(runs)/2 {
		p.missing.Store(tap, now)
		return false
	}
	return first.at.Before(sent)
}

// runs returns the number that names each replica's process, or 0 if it is silent. A replica gives it whenever it is asked to save facts.
func (p *prober) runs(ctx context.Context) map[string]uint64 {
	ctx, cancel := context.WithTimeout(ctx, quorum.StuckAfter)
	defer cancel()
	replicas := p.self.Accord().Replicas()
	replies, runs := make([]*replicapb.Results, len(replicas)), map[string]uint64{}
	var asking sync.WaitGroup
	for i, replica := range replicas {
		asking.Go(func() {
			replies[i], _ = replicapb.NewReplicaClient(p.self.RPC.Dial(replica)).Save(ctx, new(replicapb.Submission))
		})
	}
	asking.Wait()
	for i, replica := range replicas {
		runs[replica] = replies[i].GetRun()
	}
	return runs
}

// lookUp has the replicas check that a release's record is in its lane, since someone with a copy of the tap's key could sign
// a receipt too. The state is 0 if they do not say. refused is true if the release itself seems to be the reason for that.
func (p *prober) lookUp(ctx context.Context, release *wire.Release) (state ledger.State, refused bool) {
	if state := p.lookUps.state(ctx, p.ledger, release); state != 0 {
		return state, false
	}
	failingSince := time.Now()
	p.retry(ctx, keptReceipts, func() error {
		status, err := p.ledger.Complain(ctx, *release)
		if err != nil { // A forger can choose a release that the replicas can find, but make no exhibit of.
			var statuses []ledger.ReleaseStatus
			if statuses, err = p.ledger.Releases(ctx, []wire.Release{*release}); err == nil {
				status = statuses[0]
			}
		}
		if !p.heard.Load() {
			failingSince = time.Now()
		}
		state, refused = status.State, err != nil && time.Since(failingSince) > lookUpFor
		if err == nil || refused {
			return nil
		}
		p.ledger.AskAnother() // Even a rejection may be one liar's.
		return quorum.ErrUnavailable
	})
	return state, refused && ctx.Err() == nil
}

// classify says what a probe of a tap's link found, and returns the release of any valid receipt. a is the accord
// under which the probe was sent. The last result is false if the probe must be dropped.
func (p *prober) classify(ctx context.Context, a *wire.Accord, tap string, x probeResult, sent time.Time) (sighting, *wire.Release, bool) {
	found, release := x.examine(a, tap)
	if found.mayBeUnrecorded() {
		// Before accusing anyone, fetch the amendments. One may have added a tap or a key, or moved the link.
		if !p.retry(ctx, keptBypasses, func() error { return p.ledger.CatchUp(ctx) }) {
			return found, nil, false
		}
		probed := a
		a = p.self.Accord()
		found, release = x.examine(a, tap)
		if _, _, streamed := readLeniently(x.response); found.mayBeUnrecorded() && (streamed+x.receipt != "" || x.signed != nil) {
			if !p.retry(ctx, keptBypasses, func() error { return p.learnRoster(ctx) }) {
				return found, nil, false
			}
			found = p.atSibling(ctx, x, sent, found)
		}
		if found.mayBeUnrecorded() && !p.beganInTime(probed, tap, x) && (movedSince(probed, a, tap) || p.retired(ctx, tap)) {
			return found, nil, false
		}
	}
	if release == nil || evidence.VerifyReleaseIn(release, a, math.MaxUint64) == nil {
		return found, release, true
	}

	// The receipt's key has been replaced or retired. Its tap may still be serving, but the key may as well have
	// been stolen, so the replicas take no complaint about it. The receipt counts only if its record is in the lane.
	var statuses []ledger.ReleaseStatus
	lookUp := func() (err error) {
		statuses, err = p.ledger.Releases(ctx, []wire.Release{*release})
		return err
	}
	if !p.retry(ctx, keptBypasses, lookUp) {
		return found, nil, false
	}
	if state := statuses[0].State; state == ledger.Missing || state == ledger.Expired && p.isRecent(ctx, sent) {
		return unreceipted, nil, !p.retired(ctx, tap)
	}
	return found, release, true
}

// movedSince reports whether any amendment that now has, and old lacks, took a tap's link from the URL that it has in old.
// A later amendment may have moved it back.
func movedSince(old, now *wire.Accord, tap string) bool {
	was, _ := old.Directory().Node(tap)
	return slices.ContainsFunc(now.Amendments()[old.AmendmentCount():], func(m wire.Amendment) bool {
		n, _ := now.At(m.From).Directory().Node(tap)
		return n.Public != was.Public
	})
}

// isRecent reports whether a record that was made at the given time must still be kept. That is so for the shortest receipt
// window that the accord has had. Half of that is allowed for the replicas' errors in measuring it.
func (p *prober) isRecent(ctx context.Context, t time.Time) bool {
	age := max(time.Since(t), time.Since(t.Round(0))) // The monotonic clock stops while a machine is suspended.
	// An amendment may have shortened the window while this checker was cut off.
	if !p.retry(ctx, keptBypasses, func() error { return p.ledger.CatchUp(ctx) }) {
		return false
	}
	a := p.self.Accord()
	window := a.InForce(0).Policy.ReceiptWindow.Duration
	for _, m := range a.Amendments() {
		window = min(window, m.Terms.Policy.ReceiptWindow.Duration)
	}
	return age < window/2
}

// couldSeeBypass reports whether a dark probe is evidence that the link was serving no output. The probe
// is no evidence if this checker has never had a receipt from the link, or fails to get receipts even
// when the tap is running. Nor is it evidence if the checker itself hung up because it did not trust the
// server's certificate.
func (p *prober) couldSeeBypass(tap string, x probeResult) bool {
	l := p.counters.record(tap)
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](x.err)
	return l.receipted && !l.failing && !untrusted
}

// retry calls do, which gives evidence to the ledger, for as long as the ledger is unavailable. It
// reports whether do succeeded. If maxWaiting probes are already waiting for the ledger, it tries only
// once.
func (p *prober) retry(ctx context.Context, maxWaiting int64, do func() error) bool {
	keep := p.waiting.Add(1) <= maxWaiting
	defer p.waiting.Add(-1)
	for {
		err := do()
		if !errors.Is(err, quorum.ErrUnavailable) || !keep || !sleep.For(ctx, time.Second) {
			return err == nil
		}
	}
}

// models returns the names of the models that a probe may ask for. Taps refuse a declared model that is not attested,
// and a probe that asked for one would make a healthy link look dark.
func (p *prober) models(a *wire.Accord) (names []string) {
	if p.servable != nil {
		names = p.servable()
	}
	if len(names) == 0 {
		names = []string{a.At(p.self.Epoch()).Latest().Models[0].Name}
	}
	return names
}
