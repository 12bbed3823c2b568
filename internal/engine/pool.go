package engine

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tapseal/tapseal/core/room"
	"github.com/tapseal/tapseal/core/wire"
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
	Log         *slog.Logger

	name string // the one for which a router was given the servers
}

// A Pool is the [inference.Engine] of one profile. It gives each exchange to one of its servers that is in
// service (choose.go). A server enters service by giving the profile's known answers, and leaves when it stops
// responding (member.go).
//
// An exchange that fails is blamed on the input, unless the server then fails its own check too, and is not excused.
// The operator could give that finish reason to any exchange, so a cheat gains nothing by this rule.
type Pool struct {
	config PoolConfig
	digest wire.Hash // of the profile
	*fleet
	checked atomic.Bool // the first check has ended of every server with which it began

	// Guarded by fleet.mu.
	members      []*member        // the slice is replaced, never changed
	unlisted     map[*Server]bool // those of the members that are to leave
	unchecked    int              // how many first checks have yet to end
	candidates   []candidate      // memory for place to use again
	regular      regular
	usualLoad    usualLoad
	shares       room.Shares  // how many exchanges each client has placed
	firstAnswers [8]time.Time // of its latest new clients, oldest first; see last.go
	closed       bool
}

// A fleet is what the pools of one gateway share.
type fleet struct {
	placements         placement.Table
	members, inService atomic.Int64
	resumed            atomic.Int64        // answers that a second server has finished
	vetting            *semaphore.Weighted // of maxVetting

	mu      sync.Mutex
	crashes crashLog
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
	table, placed := &p.placements, m.placed
	s.queue.setTell(func() { table.TellAnswering(placed) })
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
