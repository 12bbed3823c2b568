package checker

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/node"
	"github.com/tapseal/tapseal/internal/openai"
	"github.com/tapseal/tapseal/internal/sleep"
)

const (
	probeTimeout = 10 * time.Second
	probeTokens  = 16
	probeBytes   = 1 << 20 // of a response

	watchEvery = 500 * time.Millisecond // how often the replicas are asked about the links

	// A checker that is cut off from the replicas goes on probing. It keeps only
	// so much for them, and ordinary receipts cannot crowd out a bypass.
	keptReceipts = 256
	keptBypasses = 16 * keptReceipts
)

// A prober asks each link for an answer at random times, as any client might, to see
// whether output can be had around the tap.
type prober struct {
	self      *node.Self
	ledger    *ledger.Client
	client    *http.Client
	disguises []disguise
	sent      *prometheus.CounterVec
	tally     *tally
	links     atomic.Pointer[linkNews] // as last heard
	heard     atomic.Bool              // the ledger answered when last asked

	waiting atomic.Int64 // probes whose evidence the ledger has yet to take
}

// linkNews is what the replicas said about the links, and when they were asked.
type linkNews struct {
	links []ledger.Link
	asked time.Time
}

// live reports whether the replicas are known to be hearing a link's tap.
func (n *linkNews) live(tap string) bool {
	i := slices.IndexFunc(n.links, func(l ledger.Link) bool { return l.Tap == tap })
	return i >= 0 && n.links[i].Lane > 0 && !n.links[i].Gap && time.Since(n.asked) < 4*watchEvery
}

func newProber(self *node.Self, l *ledger.Client, disguises []disguise) *prober {
	p := &prober{
		self: self, ledger: l, disguises: disguises, tally: newTally(),
		// A kept connection would go on reaching the tap after something else took its address.
		client: &http.Client{Timeout: probeTimeout, Transport: &http.Transport{DisableKeepAlives: true, Proxy: http.ProxyFromEnvironment}},
		sent:   prometheus.NewCounterVec(prometheus.CounterOpts{Name: "tapseal_checker_probes_total", Help: "Probes, by what they found."}, []string{"found"}),
	}
	self.Metrics.MustRegister(p.sent)
	self.Gauge("checker_links_failing_probes", "Links whose tap the replicas hear, but from which most probes get no receipt.", p.tally.failingLinks)
	p.links.Store(new(linkNews))
	return p
}

func (p *prober) err() error {
	if !p.heard.Load() {
		return ledger.ErrUnavailable
	}
	return nil
}

// run probes each link as a Poisson process, so that past probes say nothing about the next.
// It goes on while the ledger is away, when a bypass would pay best.
func (p *prober) run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { p.watch(ctx) })
	reporting := make(chan struct{})
	wg.Go(func() { p.report(ctx, func() { close(reporting) }) })
	select {
	case <-reporting:
	case <-ctx.Done():
	}
	for ctx.Err() == nil {
		// Pick among all links at the rate of a gap, and thin out the picks of healthy ones.
		a := p.self.Accord()
		mean := float64(a.Policy.Probe.Duration) / audit.ProbeHaste / float64(len(a.Names(audit.Tap)))
		sleep.For(ctx, time.Duration(rand.ExpFloat64()*mean))
		if links := p.links.Load().links; len(links) > 0 {
			if link := links[rand.N(len(links))]; p.urgent(link) || rand.N(audit.ProbeHaste) == 0 {
				wg.Go(func() { p.probe(ctx, link) })
			}
		}
	}
}

// urgent reports whether a link is in a gap, has yet to show whether probes can get a receipt from it, or seems to be recovering.
func (p *prober) urgent(link ledger.Link) bool {
	l := p.tally.record(link.Tap)
	return link.Gap || !l.receipted && l.tried < firstProbes || l.failing && !l.missed
}

func (p *prober) watch(ctx context.Context) {
	for ctx.Err() == nil {
		asked := time.Now()
		links, err := p.ledger.Links(ctx)
		p.heard.Store(err == nil)
		if err == nil {
			p.links.Store(&linkNews{links, asked})
		}
		sleep.For(ctx, watchEvery)
	}
}

func (p *prober) probe(ctx context.Context, link ledger.Link) {
	a := p.self.Accord()
	tap, ok := a.Node(link.Tap)
	if !ok {
		return
	}
	wasLive := p.links.Load().live(link.Tap)
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { p.tally.delivered(time.Now()) }}
	x := send(httptrace.WithClientTrace(ctx, trace), p.client, tap.Public, pick(p.disguises, a))
	found, release := x.examine(a, link.Tap)
	if found == unreceipted {
		// The tap may have been given a key or an address that this checker has yet to hear of.
		if !p.insist(ctx, keptBypasses, func() error { _, err := p.ledger.Amendments(ctx); return err }) {
			return
		}
		a = p.self.Accord()
		if now, _ := a.Node(link.Tap); now.Public != tap.Public {
			return
		}
		found, release = x.examine(a, link.Tap)
	}
	p.sent.WithLabelValues(string(found)).Inc()
	if ctx.Err() == nil && (found == receipted || wasLive && p.links.Load().live(link.Tap)) {
		log := p.tally.count(link.Tap, found == receipted, a.Policy.Silence.Duration, time.Now())
		if log && found == dark {
			p.self.Log.Warn("a probe got no receipt from a link whose tap is running", "tap", link.Tap, "url", tap.Public, "error", x.failure())
		}
	}

	fact := &audit.Probe{Lane: audit.LaneID{Tap: link.Tap, Number: link.Lane}, Request: sha256.Sum256(x.request), Response: sha256.Sum256(x.response)}
	cryptorand.Read(fact.Nonce[:])
	report := func() error {
		p.self.Sign(fact)
		_, err := p.ledger.Submit(ctx, fact)
		return err
	}
	switch {
	case found == receipted:
		// A copy of the tap's key would sign as well, so ask whether the lane bears the receipt out.
		p.insist(ctx, keptReceipts, func() error { _, err := p.ledger.Complain(ctx, *release); return err })
	case found == unreceipted:
		p.self.Log.Warn("a probe got model output without a valid receipt", "tap", link.Tap)
		fact.Outcome = blame(tap.Public)
		p.insist(ctx, keptBypasses, report)
	case link.Gap && p.couldSeeBypass(link.Tap, x):
		fact.Outcome = audit.ProbeDark
		report() // only ever counted, so not worth keeping through an outage
	}
}

// couldSeeBypass reports whether a probe that got no output is evidence that the link gave none. It is not if
// this checker gets no receipts even from the running tap, or hung up on a server whose certificate it did not trust.
func (p *prober) couldSeeBypass(tap string, x probing) bool {
	l := p.tally.record(tap)
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](x.err)
	return l.receipted && !l.failing && !untrusted
}

// blame says what output without a receipt shows about a link. It is the operator's doing only if nobody
// else could have altered the answer. A tap never redirects, so one who does answers for where it leads.
func blame(link string) audit.ProbeOutcome {
	if u, err := url.Parse(link); err == nil && (u.Scheme == "https" || net.ParseIP(u.Hostname()).IsLoopback()) {
		return audit.ProbeBypass
	}
	return audit.ProbeUnproven
}

// insist keeps evidence until the ledger has taken it, and reports whether it did.
// If most probes are waiting for the ledger already, it tries only once.
func (p *prober) insist(ctx context.Context, most int64, do func() error) bool {
	keep := p.waiting.Add(1) <= most
	defer p.waiting.Add(-1)
	for {
		if err := do(); !errors.Is(err, ledger.ErrUnavailable) || !keep || !sleep.For(ctx, time.Second) {
			return err == nil
		}
	}
}

// A probing is a request to a link, and the whole response if one came.
type probing struct {
	request, response []byte
	receipt           string
	status            int   // of the response
	err               error // why there is no response
}

// failure says why a probe got no output. The text is safe to log: errors in reading
// a response can quote it, so only those from lower layers are passed on.
func (x probing) failure() string {
	if x.err == nil {
		return fmt.Sprintf("HTTP status %d, with no model output", x.status)
	}
	if err, ok := errors.AsType[*tls.CertificateVerificationError](x.err); ok {
		return err.Error()
	}
	if err, ok := errors.AsType[*net.OpError](x.err); ok {
		return err.Error()
	}
	for _, known := range []error{context.DeadlineExceeded, io.EOF, io.ErrUnexpectedEOF, http.ErrSchemeMismatch} {
		if errors.Is(x.err, known) {
			return known.Error()
		}
	}
	return "the response is not valid HTTP, or the request could not be sent"
}

func send(ctx context.Context, client *http.Client, link string, d disguise) probing {
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimSuffix(link, "/")+"/v1/chat/completions", bytes.NewReader(d.Body))
	if err != nil {
		return probing{request: d.Body, err: err}
	}
	r.Header.Set("Content-Type", "application/json")
	for name, value := range d.Headers {
		r.Header.Set(name, value)
	}
	response, err := client.Do(r)
	if err != nil {
		return probing{request: d.Body, err: err}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, probeBytes))
	if err != nil {
		return probing{request: d.Body, err: err}
	}
	return probing{request: d.Body, response: body, receipt: response.Header.Get(openai.ReceiptHeader), status: response.StatusCode}
}

// A sighting is what a probe found.
type sighting string

const (
	dark        sighting = "dark" // no model output, which is all that an honest tap in trouble can show
	receipted   sighting = "receipt"
	unreceipted sighting = "bypass"
)

// examine says what the probing found, and returns the release if the link's own tap signed for the answer.
func (x probing) examine(a *audit.Accord, tap string) (sighting, *audit.Release) {
	text := content(x.response)
	if text == "" {
		return dark, nil
	}
	request, _, err := openai.ParseRequest(x.request, int(a.Policy.MaxTokens))
	if err != nil {
		return dark, nil // the checker's own fault
	}
	receipt, err := openai.NewVerifier(a).Check(&request, []byte(text), x.receipt)
	if err != nil || receipt.Release.Lane.Tap != tap {
		return unreceipted, nil
	}
	return receipted, &receipt.Release
}

// content reads an answer's text as loosely as a client would, so that a bypass cannot hide behind an
// odd field. Decoding into a struct would fail on one of another type, and match names in any case.
func content(response []byte) string {
	var answer map[string]any
	json.Unmarshal(response, &answer)
	choices, _ := answer["choices"].([]any)
	if len(choices) == 0 {
		return ""
	}
	choice, _ := choices[0].(map[string]any)
	message, _ := choice["message"].(map[string]any)
	text, _ := message["content"].(string)
	return text
}
