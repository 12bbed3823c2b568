package engine

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/engine/placement"
	"github.com/tapseal/tapseal/internal/tenant"
)

const (
	// maxRunning is the most exchanges that one gateway has open on one server, and maxPromptBytes is the most that
	// their prompts may hold together. The server queues those for which it has no slot.
	maxRunning     = 1024
	maxPromptBytes = 256 << 20
	// maxStartDelay is how long [NewPool] waits for the first checks.
	maxStartDelay = 20 * time.Second
)

// PoolConfig describes the servers that may have one profile.
type PoolConfig struct {
	Servers []*Server
	Model   *wire.Model
	// Unchecked has the pool use servers without comparing them to the profile. The check protects only the
	// operator, from its own mistakes: the audit does not rely on it.
	Unchecked bool
	// RestartTime is how long a server may be down before the refusals that follow count against the operator. A client
	// can crash a server, and nobody can tell which crashes were a client's. To bring it back is the operator's job.
	RestartTime time.Duration
	// Scheduled says that the accord has a release schedule, under which no answer is resumed: the pause would count
	// as the operator's signal.
	Scheduled bool
	Log       *slog.Logger
}

// A Pool is the [inference.Engine] of one profile. It gives each exchange to one of its servers that is in
// service (choose.go). A server enters service by giving the profile's known answers, and leaves when it stops
// responding (member.go).
//
// An exchange that fails is blamed on the input, unless the server then fails its own check too, and is not excused.
// The operator could give that finish reason to any exchange, so a cheat gains nothing by this rule.
type Pool struct {
	config  PoolConfig
	digest  wire.Hash // of the profile
	fleet   *fleet
	checked atomic.Bool // the first check has ended of every server with which it began

	mu         sync.Mutex
	members    []*member        // the slice is replaced, never changed
	unlisted   map[*Server]bool // those of the members that are to leave
	unchecked  int              // how many first checks have yet to end
	candidates []candidate      // memory for place to use again
	crashes    crashLog
	closed     bool
}

// A fleet is what the pools of one gateway share.
type fleet struct {
	placements         placement.Table
	members, inService atomic.Int64
	resumed            atomic.Int64        // answers that a second server has finished
	vetting            *semaphore.Weighted // of maxVetting
}

func newFleet() *fleet { return &fleet{vetting: semaphore.NewWeighted(maxVetting)} }

// NewPool returns a pool that watches its servers until ctx and its exchanges have ended. It first waits for one check of
// each, so that a gateway does not begin by refusing requests.
func NewPool(ctx context.Context, config PoolConfig) *Pool {
	p, started := newFleet().startPool(ctx, config)
	<-started
	return p
}

// startPool is [NewPool], but returns at once. It closes the channel when NewPool would have returned.
func (f *fleet) startPool(ctx context.Context, config PoolConfig) (*Pool, <-chan struct{}) {
	p := &Pool{config: config, digest: config.Model.Digest(), fleet: f}
	starting, started := context.WithTimeout(ctx, maxStartDelay)
	checks := p.setServers(config.Servers)
	go func() { checks.Wait(); p.checked.Store(true); started() }()
	context.AfterFunc(ctx, func() {
		p.mu.Lock()
		p.closed = true
		p.mu.Unlock()
		p.setServers(nil)
	})
	return p, starting.Done()
}

// setServers adds and removes members. A removed one's exchanges run on. The result counts the new ones' first checks.
func (p *Pool) setServers(servers []*Server) *sync.WaitGroup {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		servers = nil
	}
	checks := new(sync.WaitGroup)
	p.members, p.unlisted = slices.Clone(p.members), map[*Server]bool{}
	for _, m := range p.members {
		p.unlisted[m.server] = true
	}
	for _, s := range servers {
		if !p.unlisted[s] {
			checks.Add(1)
			p.unchecked++
			p.members = append(p.members, p.newMember(s, sync.OnceFunc(func() { p.noteFirstCheck(); checks.Done() })))
		}
		delete(p.unlisted, s)
	}
	p.removeUnlisted()
	return checks
}

// expectCheck lets unlisted members stand in until a matching call of noteFirstCheck.
func (p *Pool) expectCheck() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unchecked++
}

func (p *Pool) noteFirstCheck() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unchecked--
	p.removeUnlisted()
}

// removeUnlisted removes the members that have left the list, unless they must stand in for successors that are still
// being checked. The caller holds p.mu.
func (p *Pool) removeUnlisted() {
	takesOver := func(m *member) bool { return !p.unlisted[m.server] && m.inService.Load() != nil }
	awaited := p.unchecked > 0 && len(p.unlisted) < len(p.members)
	if len(p.unlisted) == 0 || awaited && !slices.ContainsFunc(p.members, takesOver) {
		return
	}
	for _, m := range p.members {
		m.removed = p.unlisted[m.server]
		m.stopIfDone()
	}
	p.members, p.unlisted = slices.DeleteFunc(slices.Clone(p.members), func(m *member) bool { return m.removed }), nil
}

// newMember begins to watch a server. It calls checked after the first check.
func (p *Pool) newMember(s *Server, checked func()) *member {
	ctx, stop := context.WithCancel(context.Background())
	m := &member{
		server: s, placed: p.fleet.placements.Server(s.url), stop: stop, clients: map[tenant.ID]int{},
		woken: make(chan struct{}, 1), sight: sight{wanted: make(chan struct{}, 1)},
	}
	m.excused.Store(p.config.RestartTime > 0) // Clients can make the first check outlast maxStartDelay.
	p.fleet.members.Add(1)
	go p.watch(ctx, m, checked)
	if p.checks() {
		go p.spotCheck(ctx, m)
	}
	return m
}

// list returns the members.
func (p *Pool) list() []*member {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.members
}

// checks reports whether the pool asks its servers for known answers.
func (p *Pool) checks() bool { return !p.config.Unchecked && len(p.config.Model.KnownAnswers) > 0 }

// serves reports whether any server is taking exchanges.
func (p *Pool) serves() bool {
	return slices.ContainsFunc(p.list(), func(m *member) bool { return m.inService.Load() != nil })
}

// InService returns how many servers are taking exchanges.
func (p *Pool) InService() (n int) {
	for _, m := range p.list() {
		if m.inService.Load() != nil {
			n++
		}
	}
	return n
}

// Start implements [inference.Engine].
func (p *Pool) Start(x *link.Exchange, emit func(*link.Piece)) (cancel func()) {
	if link.HasTask(x.Prompt) {
		return inference.StartTask(x, emit, p.start)
	}
	return p.start(x, emit)
}

// start begins an exchange that has one choice.
func (p *Pool) start(x *link.Exchange, emit func(*link.Piece)) (cancel func()) {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		if reason := p.serve(ctx, x, emit); reason != wire.Open {
			emit(&link.Piece{Exchange: x.Number, Finish: reason})
		}
	}()
	return cancel
}

// serve emits an exchange's answer. It returns Open if the answer was complete, and otherwise the reason to end
// it with.
//
// It goes on to another server if the first has not read the request, and once if it has died: see resume.go.
func (p *Pool) serve(ctx context.Context, x *link.Exchange, emit func(*link.Piece)) wire.FinishReason {
	if strings.ContainsFunc(strings.Join(x.Headers[:], ""), func(r rune) bool { return r < ' ' && r != '\t' || r == 0x7f }) {
		return wire.Unauthorized // no HTTP header can carry it
	}
	client := tenant.Of(&x.Headers)
	x = withTenantsSalt(x, client) // The fingerprints cover it, so the choice of server betrays no prompt either.
	fingerprints := placement.FingerprintsOf(&x.Request)
	s := &splice{emit: emit}
	reason, last := p.attempt(ctx, x, &fingerprints, client, s)
	died := last.member != nil && last.inService.Load() != last.target
	if reason == wire.Open || reason == wire.Cancelled || !died || p.config.Scheduled {
		return reason
	}
	s.lost = last.member
	again, heir := p.attempt(ctx, x, &fingerprints, client, s)
	switch {
	case s.differs:
		p.config.Log.Error("two engines began one answer differently; run tapseal engine check on both",
			"first", last.server.url, "second", heir.server.url)
	case again == wire.Open:
		p.fleet.resumed.Add(1)
		id := openai.IDOf(x.TextSalt)
		p.config.Log.Info("an answer was resumed", "id", string(id[:]), "on", heir.server.url)
		return again
	case again == wire.Cancelled:
		return again
	}
	return reason
}

// attempt is serve, up to the first server that reads the request. It also returns that server, if there was one.
func (p *Pool) attempt(
	ctx context.Context, x *link.Exchange, fingerprints *placement.Fingerprints, client tenant.ID, s *splice,
) (wire.FinishReason, candidate) {
	for unreachable := []*member(nil); ; {
		c, ok := p.place(fingerprints, client, unreachable, s)
		if !ok {
			return p.noServer(ctx, unreachable), candidate{}
		}
		reason, err := p.serveOn(ctx, c, x, s)
		if reason == wire.Cancelled {
			p.noteHangUp(c, client)
		}
		p.release(c.member, fingerprints, client, err == nil)
		if err == nil || reason != wire.Open {
			return reason, c
		}
		unreachable = append(unreachable, c.member)
		if err == errMayNotBegin {
			return p.noServer(ctx, unreachable), candidate{}
		}
		c.suspect()
	}
}

// serveOn is serve for one server. It returns Open with an error if the server was not there, or was not the declared
// one.
func (p *Pool) serveOn(ctx context.Context, c candidate, x *link.Exchange, s *splice) (wire.FinishReason, error) {
	measured := measurement{began: time.Now()}
	silent := time.AfterFunc(recheckInterval, c.wake) // It may have frozen, and its next poll may be minutes away.
	defer silent.Stop()
	a := newAnswer(x, c.target.model, c.target.digest, func(p *link.Piece) bool {
		if p.Profile != (wire.Hash{}) {
			p.Server = strings.ReplaceAll(c.server.url, " ", "%20")
		}
		measured.finish, measured.usage = p.Finish, p.Usage
		return s.add(p)
	})
	// The first event settles which server is answering, and the gateway may have been paused since the request left.
	// If nobody listens any more, the server is being drained. That is no excuse for one that may have taken another's
	// place.
	a.mayBegin = func() bool {
		silent.Stop()
		measured.first, s.begun = time.Now(), true
		err := p.confirm(ctx, c)
		return err == nil || neverSent(err) && !c.sight.hasUncheckedSuccessor()
	}
	err := p.run(ctx, c, x, a)
	measured.cached = a.cachedTokens
	reason := refusalIn(err)
	switch {
	case err == nil:
		c.meter.add(x, measured)
		return wire.Open, nil
	case ctx.Err() != nil:
		reason = wire.Cancelled
	case neverSent(err), err == errOtherRun, err == errUnconfirmed, err == errMayNotBegin:
		return wire.Open, err
	case reason == wire.Open, isDoubtful(err):
		p.config.Log.Warn("an engine failed an exchange", "url", c.server.url, "why", err)
		reason = p.blame(ctx, c, err)
	}
	if reason == wire.Rejected && badLuck(x, err, a.state.tokens > 0) {
		reason = wire.Overloaded // Both are counted as the input's, so the operator gains no excuse.
	}
	measured.finish = finishReason(reason, a.hasOutput)
	measured.usage = wire.Usage{Prompt: a.promptTokens, Completion: uint32(a.state.tokens)}
	c.meter.add(x, measured)
	return measured.finish, err
}

// confirm returns nil if a server still has the pool's profile. It may have to wait for a known answer.
func (p *Pool) confirm(ctx context.Context, c candidate) error {
	if !p.checks() || c.target.run != "" { // Each response shows that.
		return nil
	}
	if c.resting.Swap(false) {
		p.look(ctx, c.member) // so that the gap ends before the check begins
		c.wake()
	}
	return c.sight.confirm(ctx, c.server.timeout)
}

var errNoRoom = &refusal{reason: wire.Overloaded, what: "the engine has as many requests as a gateway may give it"}

var errUnconfirmed = errors.New("the engine has not shown that it still has the profile")

// run has a server answer an exchange, if it has room.
func (p *Pool) run(ctx context.Context, c candidate, x *link.Exchange, a *answer) error {
	size := int64(len(x.Prompt))
	running, promptBytes := c.running.Add(1), c.promptBytes.Add(size)
	defer c.running.Add(-1)
	defer c.promptBytes.Add(-size)
	if running > maxRunning || promptBytes > link.Room(maxPromptBytes, len(x.Prompt)) {
		return errNoRoom
	} else if p.confirm(ctx, c) != nil {
		return errUnconfirmed
	}
	return c.target.generate(ctx, x, clientHeader(x), a)
}

// idempotencyKey is the one header from a tap that no server gets. It asks an API gateway to repeat an earlier answer, which
// would be a mismatch, since each exchange has a seed of its own.
const idempotencyKey = "Idempotency-Key"

// clientHeader returns the headers of a client's request: those that the tap passed on, and the digits of the id that the
// client sees. vLLM makes its own id from those, so that the two are the same for a chat completion.
func clientHeader(x *link.Exchange) http.Header {
	id := openai.IDOf(x.TextSalt)
	header := http.Header{"X-Request-Id": {string(id[:])}}
	for i, name := range link.HeaderNames {
		if x.Headers[i] != "" && name != idempotencyKey {
			header.Set(name, x.Headers[i])
		}
	}
	return header
}

// blame has the server checked, and returns the refusal for an exchange that it has failed with err.
func (p *Pool) blame(ctx context.Context, c candidate, err error) wire.FinishReason {
	suspects := p.suspects(c)
	passed := c.recheck(context.WithoutCancel(ctx)) // A client must not escape its strike by hanging up.
	if c.inService.Load() != c.target && !errors.Is(err, errTimeout) {
		p.noteCrash(c, suspects)
	}
	switch {
	case ctx.Err() != nil:
		return wire.Cancelled
	case passed && !errors.Is(err, errTimeout):
		return wire.Rejected
	case c.excused.Load():
		return wire.Overloaded // The cause may have been another client's request, so this one may be worth a retry.
	}
	return wire.Unavailable
}

// recheck has the server checked, and reports whether it passed. The known answers wait in the server's queue like
// any request, so recheck gives up after a few seconds.
func (m *member) recheck(ctx context.Context) (passed bool) {
	select {
	case <-m.suspect():
		return m.inService.Load() != nil
	case <-time.After(statusTimeout):
	case <-ctx.Done():
	}
	return false
}

// noServer returns the refusal for an exchange that no server could be given. It has tried the unreachable ones.
func (p *Pool) noServer(ctx context.Context, unreachable []*member) wire.FinishReason {
	for _, m := range unreachable {
		if ctx.Err() == nil {
			m.recheck(ctx)
		}
	}
	if ctx.Err() != nil {
		return wire.Cancelled
	} else if slices.ContainsFunc(p.list(), func(m *member) bool { return m.excused.Load() }) {
		return wire.Overloaded
	}
	return wire.Unavailable
}

// finishReason returns the finish reason for an exchange that is declined. No refusal may follow output, so it then
// returns another reason that blames the same party.
func finishReason(reason wire.FinishReason, hasOutput bool) wire.FinishReason {
	switch {
	case !hasOutput || !reason.Refusal():
		return reason
	case reason.By() == wire.ByInput:
		return wire.Rejected
	}
	return wire.Aborted
}
