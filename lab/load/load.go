// Package load sends the reference load to a cluster's links, and measures the answers. The reference load is
// synthetic chat traffic, which workload.go describes. Coding agents' conversations can be mixed in: see agents.go.
// A link is one of the cluster's public HTTP addresses.
//
// The generator is open-loop: it does not wait for one answer before the next request is due. Its schedule
// depends only on the seed, and each latency is measured from the time at which the request was due. So
// neither a slow server nor a slow generator can hide a delay. An answer counts only if its form, its length
// and its receipt are right. The receipt is the tap's signed proof that it recorded the answer.
//
// Read load.go first. workload.go schedules the requests, pool.go assigns them to connections, client.go
// sends and checks each one, and result.go adds up the results.
package load

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/lab/openaiclient"
)

// A run opens connections in advance, on the assumption that each request lasts for overlap. For example, a link
// that gets 1,000 requests a second starts with 100 connections. No link starts with more than maxOpened. With too few,
// every burst waits for handshakes, and the generator then measures its own queue: see journal/many-links.md.
const (
	overlap   = 100 * time.Millisecond
	maxOpened = 2000
)

// A Config describes a run.
type Config struct {
	Links  []string       // base URLs
	Accord *wire.Accord   // has the keys that receipts are checked against; nil for a server with no audit
	Others []*wire.Accord // of other sites, for the links that those list
	TLS    *tls.Config    // for https links; nil trusts the system's roots
	// Dial, if set, makes the connections, as on a simulated network.
	Dial func(ctx context.Context, addr string) (net.Conn, error)

	Rate     float64       // requests a second, on average
	Start    time.Time     // when to begin; the default is now
	Warmup   time.Duration // sent and checked, but not measured
	Duration time.Duration // after the warm-up
	Seed     uint64

	Model        string  // default nano
	API          string  // default chat; see apis
	Unstreamed   float64 // share of requests; 0.2 in the reference load
	Features     float64 // share of requests with tools, reasoning, images and so on; 0 in the reference load
	PromptScale  float64 // how many times as long as the reference load's the prompts are; default 1
	AnswerScale  float64 // the same for the answers, which it can only shorten
	EveryRelease bool    // ask for a receipt with every part of a streamed answer, not only at its end
	// Pace is the servers' tokens a second, if they are paced. The time that the pace imposes is then left
	// out of total latency, where it would hide differences of a few milliseconds.
	Pace float64

	Agents float64 // share of requests that are calls of coding agents
	Huge   float64 // share of requests that are such calls, but of 3.5 MB
	// AgentPause is how long an agent's tool takes, and so decides how many conversations there are. The default is far
	// shorter than a real tool's mean of 17 s, so that a short run sees many calls of each. See [AgentWarmup].
	AgentPause time.Duration

	Apart  bool    // report the first link separately
	Hot    float64 // send the first link this many times an even share of Rate, and report it separately
	Long   float64 // share of requests with a prompt of 100,000 tokens
	Unruly float64 // share of requests from slow, cancelling and hostile clients

	// Streams, if it is set, makes clients speak HTTP/2, with up to this many requests at once on each connection. A few
	// stand for many browsers and programs, and a hundred for a few proxies. Unruly clients keep to HTTP/1.1.
	Streams int

	Tenant int        // if set, every chat has this tenant's key
	From   netip.Addr // if set, every connection comes from it
	// Retries is how often a chat is sent again if it was refused, or failed before any text. Each try counts as a request.
	Retries   int
	Reconnect bool // each request in HTTP/1.1 has a new connection

	Connections int           // the most to open; the default follows the limit on open files
	Timeout     time.Duration // how long a server may be silent; default 30 s

	History  io.Writer    // receives an [openaiclient.HistoryEntry] for each response that had a receipt
	Progress func(Counts) // called once a second with the totals so far, warm-up included
}

// Links returns the URLs of an accord's taps.
func Links(a *wire.Accord) (links []string) {
	for _, n := range a.Directory().StayingNodes() {
		if n.Role == wire.Tap {
			links = append(links, n.Public)
		}
	}
	return links
}

// Threads returns a GOMAXPROCS that is ample for the run. With more threads, the runtime spends its time
// waking them, and every burst of tokens takes the processors away from the servers. With fewer, the generator falls
// seconds behind its schedule once the machine is busy, and that looks like a collapse of the servers.
func (c *Config) Threads() int {
	// A request takes about 90 µs at the highest rates, and a burst is half as many again.
	cost := 150 * time.Microsecond
	cost += time.Duration((1.5*c.Agents + 20*c.Huge) * float64(time.Millisecond))
	if c.Pace > 0 {
		cost += time.Duration(MeanAnswer(c.Agents+c.Huge)) * 16 * time.Microsecond
	}
	if c.EveryRelease || c.History != nil || c.Long > 0 || c.Features > 0 {
		cost *= 2
	}
	// Each link has its own frames, whose signatures are checked, and its own servers, with which the generator competes for cores.
	return 4 + int(newSchedule(c).rate*cost.Seconds()) + len(c.Links)/8
}

// A generator is the state of one run.
type generator struct {
	Config
	api *otherAPI // nil for chat completions

	ctx     context.Context
	stopped func() time.Time // when the run was interrupted; to be called only once ctx has ended
	pending sync.WaitGroup   // counts the requests that were dispatched and have not finished
	clients sync.WaitGroup
	pools   []*pool

	measuring atomic.Bool // the warm-up is over

	historyMu sync.Mutex
	history   *bufio.Writer
}

// Run sends the load, and waits for the last answers. If ctx ends first, it returns what it has measured so
// far. Requests that were still in progress are not counted, but the time that the streams among them had
// already waited is added to the latencies.
func Run(ctx context.Context, c Config) (*Result, error) {
	switch {
	case len(c.Links) == 0:
		return nil, errors.New("there are no links to send load to")
	case !(c.Rate > 0) || c.Duration <= 0:
		return nil, errors.New("the rate and the duration must be positive")
	case !(min(c.Unstreamed, c.Features, c.Long, c.Unruly, c.Agents, c.Huge) >= 0) || max(c.Unstreamed, c.Features) > 1:
		return nil, errors.New("shares must be from 0 to 1")
	case c.Long+c.Unruly+c.Agents+c.Huge > 1+1e-9:
		return nil, errors.New("the shares of agents', huge, long and unruly requests must add up to at most 1")
	case c.AgentPause < 0:
		return nil, errors.New("the agents' pause must be positive")
	case !(c.AnswerScale >= 0 && c.AnswerScale <= 1):
		return nil, errors.New("the answers' scale must be from 0 to 1")
	case c.Tenant < 0 || c.Tenant >= tenants:
		return nil, fmt.Errorf("the tenant must be from 1 to %d", tenants-1)
	case c.Streams < 0:
		return nil, errors.New("the number of streams must be positive")
	case !(c.PromptScale >= 0 && c.PromptScale <= maxPromptScale):
		return nil, fmt.Errorf("the prompts' scale must be from 0 to %d", maxPromptScale)
	}
	api, err := c.chooseAPI()
	if err != nil {
		return nil, err
	}
	c.Model = cmp.Or(c.Model, "nano")
	c.Timeout = cmp.Or(c.Timeout, 30*time.Second)
	c.AgentPause = cmp.Or(c.AgentPause, DefaultAgentPause)
	c.Connections = cmp.Or(c.Connections, defaultConnections())
	english() // builds the lexicon before the clock starts
	if c.Agents+c.Huge > 0 {
		quotedEnglish()
		quotedCode()
	}

	// On an interrupt, note the time before closing the connections. Closing thousands of them takes a
	// while, and that must not count as a delay of the servers.
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	g := &generator{Config: c, api: api, ctx: running, stopped: sync.OnceValue(time.Now)}
	defer context.AfterFunc(ctx, func() { g.stopped(); stop() })()
	if c.History != nil {
		g.history = bufio.NewWriterSize(c.History, 1<<20)
	}
	orderly, unruly, err := g.newPools()
	if err != nil {
		return nil, err
	}
	g.pools = slices.Concat(orderly, unruly)
	var opening sync.WaitGroup
	for i, weight := range linkWeights(len(c.Links)) {
		opening.Go(func() { orderly[i].open(int(min(c.Rate*weight*overlap.Seconds(), maxOpened))) })
	}
	opening.Wait()
	g.Start = time.Now() // so that Start has a monotonic reading, even after it is moved to c.Start
	if !c.Start.IsZero() {
		g.Start = g.Start.Add(c.Start.Sub(g.Start))
	}
	result := newResult(g.Start.Add(c.Warmup))
	if c.Progress != nil {
		g.clients.Go(g.showProgress)
	}

	collected := collections()
	g.dispatch(orderly, unruly)
	result.Seconds = c.Duration.Seconds()
	if running.Err() != nil {
		result.Seconds = max(min(c.Duration, g.stopped().Sub(result.Start)), time.Millisecond).Seconds()
	}
	g.pending.Wait()
	result.Collections = collections() - collected
	stop()
	for _, p := range g.pools {
		p.close()
	}
	g.clients.Wait()
	for _, p := range g.pools {
		if chats := p.result.Groups[Ordinary]; chats != nil {
			*p.result.link(p.url.String()) = LinkResult{Total: chats.Total, Dials: p.lateDials.Load(), Handshake: p.handshakes}
		}
		result.add(p.result)
	}
	if g.history != nil {
		err = g.history.Flush()
	}
	return result, err
}

// dispatch hands each arrival, a scheduled request, to its link's pool of clients when it is due.
func (g *generator) dispatch(orderly, unruly []*pool) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var now time.Duration = -1 << 62 // the last reading of the clock, which is read again only when needed
	for s := newSchedule(&g.Config); g.ctx.Err() == nil; {
		a := s.next()
		if a.at >= g.Warmup+g.Duration {
			return
		}
		if a.at > now {
			now = time.Since(g.Start)
		}
		if a.at > now {
			timer.Reset(a.at - now)
			select {
			case <-timer.C:
			case <-g.ctx.Done():
				return
			}
		}
		if a.at >= g.Warmup && !g.measuring.Load() {
			g.measuring.Store(true)
		}
		if a.group == Unruly {
			unruly[a.link].submit(a)
		} else {
			orderly[a.link].submit(a)
		}
	}
}

func (g *generator) showProgress() {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			var totals Counts
			for _, p := range g.pools {
				p.counting.Lock()
				totals.add(p.totals)
				p.counting.Unlock()
			}
			g.Progress(totals)
		case <-g.ctx.Done():
			return
		}
	}
}

// finish records how an arrival ended.
func (p *pool) finish(a *arrival, s *sample) {
	defer p.pending.Done()
	now := time.Since(p.Start)
	p.counting.Lock()
	defer p.counting.Unlock()
	if s.outcome == failed && p.ctx.Err() != nil { // we closed its connection ourselves
		if waited := p.stopped().Sub(p.Start) - a.at; a.at >= p.Warmup && s.stream {
			p.result.Group(a.group).interrupted(s, waited)
		}
		return
	}
	p.totals.count(s.outcome)
	if s.outcome == answered && now >= p.Warmup && now < p.Warmup+p.Duration {
		p.result.Group(a.group).complete(int((now - p.Warmup) / time.Second))
	}
	if a.at >= p.Warmup || s.outcome == wrong {
		p.result.Group(a.group).record(int(max(a.at-p.Warmup, 0)/time.Second), s)
	}
	if (s.outcome == refused || s.outcome == failed && !s.begun) && a.tries < p.Retries && a.call == nil && a.group != Unruly {
		p.retry(*a, now)
	}
}

// retry sends an arrival again, after such a pause as OpenAI's clients make.
func (p *pool) retry(a arrival, now time.Duration) {
	pause := 500 * time.Millisecond << min(a.tries, 4)
	pause -= time.Duration(a.seed % uint64(pause/4))
	a.at, a.tries = now+pause, a.tries+1
	p.pending.Go(func() {
		if sleep.For(p.ctx, pause) {
			p.submit(a)
		}
	})
}

func (g *generator) writeHistory(e openaiclient.HistoryEntry) {
	line, _ := json.Marshal(e) // bytes and a string always encode
	g.historyMu.Lock()
	defer g.historyMu.Unlock()
	_, _ = g.history.Write(append(line, '\n')) // Flush reports the error
}
