package checker

import (
	"context"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file sends a probe's request as often as a customer would (retry.go), and counts what each try found.

// A try is one sending of a probe's request.
type try struct {
	probeResult
	accord *wire.Accord // when it was sent
	policy *wire.Policy
	link   quorum.Link
	url    string
	form   probeForm

	sent          time.Time
	took, timeout time.Duration
	wasLive       bool        // the tap was running when it was sent
	outwaited     bool        // and still was, when it had taken probeTimeout
	after         *linkStatus // when it ended

	report        *report // these three are from [probeCounters.begin]
	answered, end func()
}

// probeWith is like probe, for a given request. Unless counts is true, it only looks for a bypass. It returns the last try's result.
//
// Customers' libraries try again after most failures, and say so. A bypass could otherwise serve only those tries.
// Only the first is counted.
func (p *prober) probeWith(ctx context.Context, link quorum.Link, template probeTemplate, counts bool) probeResult {
	tap, ok := p.self.Accord().Directory().Node(link.Tap)
	if !ok {
		return probeResult{}
	}
	if counts {
		p.counters.asked(link.Tap, template.form)
	}
	var judging sync.WaitGroup // That can take seconds, and a front must not see it in the time of the next try.
	defer judging.Wait()
	epoch := p.self.Policy().Epoch.Duration
	customer, giveBack := p.customers.take(p.sender.transport.(*http.Transport), tap.Public, template, epoch)
	defer giveBack()
	template.customer, template.Headers = customer, customer.headers
	for n := 0; ; n++ {
		t := p.try(ctx, link, tap.Public, template.retried(n))
		judging.Go(func() { p.judge(ctx, t, counts && n == 0) })
		pause, again := template.retryAfter(t.probeResult, n)
		again = again && t.wouldBeRetried() && (t.connected || !link.Gap) // A closed port in a gap is probed often enough.
		if !again || !sleep.For(ctx, pause) {
			return t.probeResult
		}
		if now, _ := p.self.Accord().Directory().Node(link.Tap); now.Public != tap.Public {
			return t.probeResult
		}
		links := p.links.Load().links
		if i := slices.IndexFunc(links, func(l quorum.Link) bool { return l.Tap == link.Tap }); i >= 0 {
			link = links[i]
		}
		if time.Since(customer.born) >= epoch { // as in [idleCustomers.take]
			customer.closeIdleConnections()
		}
	}
}

// try sends a probe's request once. The caller must have the result judged.
func (p *prober) try(ctx context.Context, link quorum.Link, url string, template probeTemplate) *try {
	t := &try{accord: p.self.Accord(), policy: p.self.Policy(), link: link, url: url, form: template.form}
	var counted atomic.Pointer[report]
	trace := &httptrace.ClientTrace{
		GotConn: func(httptrace.GotConnInfo) { counted.Store(p.counters.delivered(time.Now())) },
	}
	t.sent, t.wasLive = time.Now(), p.links.Load().live(link.Tap)
	t.report, t.answered, t.end = p.counters.begin(t.sent)
	t.timeout = max(t.accord.Limits().MaxAge.Duration, clientTimeout) + probeTimeout // A tap ends every exchange sooner.
	var outwaited atomic.Bool
	slow := time.AfterFunc(probeTimeout, func() { outwaited.Store(t.wasLive && p.links.Load().live(link.Tap)) })
	t.probeResult = p.sender.send(httptrace.WithClientTrace(ctx, trace), url, template, t.timeout)
	slow.Stop()
	if t.status == http.StatusTooManyRequests || template.get || template.stray && t.status >= 400 {
		p.counters.turnedAway(counted.Load())
	}
	t.took, t.outwaited, t.after = time.Since(t.sent), outwaited.Load(), p.links.Load()
	return t
}

// judge counts a try's result, if counts is true, and gives the ledger any evidence.
func (p *prober) judge(ctx context.Context, t *try, counts bool) {
	defer t.end()
	a, policy, link, x := t.accord, t.policy, t.link, t.probeResult
	found, release, ok := p.classify(ctx, a, link.Tap, x, t.sent)
	if !ok || ctx.Err() != nil {
		return
	}
	p.notePath(link.Tap, x)
	switch {
	case found == dark && x.status == http.StatusOK && x.answerSize() > 0:
		p.sent("interrupted")
	case found == dark && x.stray:
		p.sent("refused")
	default:
		p.sent(string(found))
	}

	// A failure counts only if the tap was running throughout. Otherwise the link's gap explains it.
	// But a link could hold the probes that it dislikes until its next gap.
	live, tested := t.wasLive && t.after.live(link.Tap), found == receipted
	if tested {
		t.answered()
		tested = p.certificates.couldConvict(ctx, link.Tap, t.url, x.certificateKey)
	}
	if tested && !counts && p.counters.isCrowdedOut(link.Tap) {
		p.counters.gotThrough(link.Tap, time.Now())
	}
	if tested {
		p.counters.gotReceipt(link.Tap, time.Now())
	}
	if counts && live && x.status == http.StatusTooManyRequests && found == dark {
		counts, tested = p.judgeRefusal(ctx, link, x)
	}
	if counts && live && !tested && found == dark && x.answerSize() == 0 && p.isDraining(ctx, link) {
		counts = false
	}
	if counts && tested && found != receipted {
		excused := evidence.LinkProbes{Sent: 1, Excused: 1}
		p.counters.countAs(link.Tap, t.form, excused, policy.Silence.Duration, time.Now())
	} else if counts && found != rerouted && (tested || live || t.outwaited) {
		log := p.counters.count(link.Tap, t.form, tested, policy.Silence.Duration, time.Now())
		if log && found == dark {
			p.self.Log.Warn("a probe got no receipt from a link whose tap is running", "tap", link.Tap, "url", t.url, "error", x.failure())
		} else if log && found == receipted && !tested {
			p.self.Log.Warn("a link answers under a certificate that its tap does not confirm: a proxy's must be in the "+
				"tap's --proxy-cert, and this checker must reach the tap's addr", "tap", link.Tap, "url", t.url)
		}
	}
	wait := period{t.sent, t.sent.Add(t.took)}
	held := found == dark && !x.elsewhere && !x.reachedTap(a) && (t.outwaited || live && t.took > policy.Probe.Duration)
	switch {
	case found == broken && (link.Gap || t.after.inGap(link.Tap)):
		found = odd
	case held && (t.took >= t.timeout || p.counters.waitedInVain(link.Tap, wait, policy)):
		found = broken
	}
	if release != nil {
		found, ok = p.checkRecord(ctx, link.Tap, release, found, wait)
		if !ok {
			p.counters.sighted(link.Tap, evidence.ProbeOdd, t.report, time.Now())
			return
		}
	}
	p.testify(ctx, link, t.url, x, found, t.report)
}
