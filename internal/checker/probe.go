package checker

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/node"
	"github.com/tapseal/tapseal/internal/openai"
)

const (
	gapHaste     = 8 // how many times more often a link is probed during a gap
	probeTimeout = 10 * time.Second
	probeTokens  = 16
	probeBytes   = 1 << 20 // of a response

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
	links     atomic.Pointer[[]ledger.Link] // as last heard
	heard     atomic.Bool                   // the ledger answered when last asked

	waiting atomic.Int64 // probes whose evidence the ledger has yet to take
}

func newProber(self *node.Self, l *ledger.Client, disguises []disguise) *prober {
	p := &prober{
		self: self, ledger: l, disguises: disguises,
		// A kept connection would go on reaching the tap after something else took its address.
		client: &http.Client{Timeout: probeTimeout, Transport: &http.Transport{DisableKeepAlives: true, Proxy: http.ProxyFromEnvironment}},
		sent:   prometheus.NewCounterVec(prometheus.CounterOpts{Name: "tapseal_checker_probes_total", Help: "Probes, by what they found."}, []string{"found"}),
	}
	self.Metrics.MustRegister(p.sent)
	p.links.Store(new([]ledger.Link))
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
	for ctx.Err() == nil {
		// Pick among all links at the rate of a gap, and thin out the picks of healthy ones.
		a := p.self.Accord()
		mean := float64(a.Policy.Probe.Duration) / gapHaste / float64(len(a.Names(audit.Tap)))
		node.Sleep(ctx, time.Duration(rand.ExpFloat64()*mean))
		if links := *p.links.Load(); len(links) > 0 {
			if link := links[rand.N(len(links))]; link.Gap || rand.N(gapHaste) == 0 {
				wg.Go(func() { p.probe(ctx, link) })
			}
		}
	}
}

func (p *prober) watch(ctx context.Context) {
	for ctx.Err() == nil {
		links, err := p.ledger.Links(ctx)
		if p.heard.Store(err == nil); err == nil {
			p.links.Store(&links)
		}
		node.Sleep(ctx, 500*time.Millisecond)
	}
}

func (p *prober) probe(ctx context.Context, link ledger.Link) {
	a := p.self.Accord()
	tap, ok := a.Node(link.Tap)
	if !ok {
		return
	}
	x := send(ctx, p.client, tap.Public, pick(p.disguises, a))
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
	case link.Gap:
		fact.Outcome = audit.ProbeDark
		report() // only ever counted, so not worth keeping through an outage
	}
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
		if err := do(); !errors.Is(err, ledger.ErrUnavailable) || !keep || !node.Sleep(ctx, time.Second) {
			return err == nil
		}
	}
}

// A probing is a request to a link, and the whole response if one came.
type probing struct {
	request, response []byte
	receipt           string
}

func send(ctx context.Context, client *http.Client, link string, d disguise) probing {
	nothing := probing{request: d.Body}
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimSuffix(link, "/")+"/v1/chat/completions", bytes.NewReader(d.Body))
	if err != nil {
		return nothing
	}
	r.Header.Set("Content-Type", "application/json")
	for name, value := range d.Headers {
		r.Header.Set(name, value)
	}
	response, err := client.Do(r)
	if err != nil {
		return nothing
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, probeBytes))
	if err != nil {
		return nothing
	}
	return probing{d.Body, body, response.Header.Get(openai.ReceiptHeader)}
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
