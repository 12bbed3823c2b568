package engine

import (
	"cmp"
	"context"
	"encoding/binary"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/engine/placement"
)

// followInterval is how often a router looks for amendments, and for changes to its list of servers.
const followInterval = 50 * time.Millisecond

// RouterConfig describes a gateway's servers.
type RouterConfig struct {
	Servers *Directory
	// Terms returns the accord and the open epoch, as far as the gateway knows them.
	Terms func() (*wire.Accord, uint64)
	// BuiltIn serves the profiles that are not for an outside server. It may be nil.
	BuiltIn inference.Engine

	// These are as in [PoolConfig].
	Unchecked   bool
	RestartTime time.Duration
	Log         *slog.Logger
}

// A Router is the [inference.Engine] of a gateway. It has a [Pool] for each profile that a tap may ask for, now or under an
// amendment that is still to apply. So a model's old and new weights are in service together, and the gateway need
// not know when each tap changes over.
type Router struct {
	config RouterConfig
	fleet  *fleet
	routes atomic.Pointer[routes]
	first  *routes // those with which it started
}

// routes say where each profile's exchanges go. They are never changed once they are in use.
type routes struct {
	accord  *wire.Accord
	epoch   uint64
	servers *Servers

	pools   map[wire.Hash]*Pool
	builtIn map[wire.Hash]*meter
}

// NewRouter returns a router that follows the accord and watches the servers until ctx ends. Like [NewPool], it first
// waits for one check of each.
func NewRouter(ctx context.Context, config RouterConfig) *Router {
	r := &Router{config: config, fleet: newFleet()}
	r.routes.Store(new(routes))
	starts := r.follow(ctx)
	r.first = r.routes.Load()
	go func() {
		for sleep.Beat(ctx, followInterval) {
			r.follow(ctx)
		}
	}()
	for _, started := range starts {
		<-started
	}
	return r
}

// follow brings the pools up to date with the accord and the servers. It returns the new ones' channels from startPool.
func (r *Router) follow(ctx context.Context) (starts []<-chan struct{}) {
	a, epoch := r.config.Terms()
	old, servers := r.routes.Load(), r.config.Servers.servers.Load()
	if a == old.accord && epoch == old.epoch && servers == old.servers {
		return nil
	}
	// A tap goes by the last seal that it has verified, and stops if that is older than this.
	policy := a.TermsAt(epoch).Policy
	lag := 3 + uint64(policy.Overdue.Duration/policy.Epoch.Duration)
	next := &routes{a, epoch, servers, map[wire.Hash]*Pool{}, map[wire.Hash]*meter{}}
	var kept []*Pool
	var checks []*sync.WaitGroup
	for profile, m := range a.ModelsSince(epoch - min(lag, epoch)) {
		switch {
		case next.pools[profile] != nil:
		case old.builtIn[profile] != nil:
			next.builtIn[profile] = old.builtIn[profile]
		case !Serves(&m.Profile) && r.config.BuiltIn != nil:
			next.builtIn[profile] = new(meter)
		case old.pools[profile] != nil:
			pool := old.pools[profile]
			pool.expectCheck() // Its servers' successors may have another profile, so it waits for every pool's checks.
			next.pools[profile], kept = pool, append(kept, pool)
			checks = append(checks, pool.setServers(servers.For(a, m)))
		default:
			pool, started := r.fleet.startPool(ctx, PoolConfig{
				Servers: servers.For(a, m), Model: a.Profile(profile), Unchecked: r.config.Unchecked,
				RestartTime: r.config.RestartTime, Log: r.config.Log.With("model", m.Name, "profile", profile),
				Scheduled: a.Limits().Schedule.On(),
			})
			next.pools[profile], starts = pool, append(starts, started)
		}
	}
	r.routes.Store(next)
	go func() {
		for _, c := range checks {
			c.Wait()
		}
		for _, pool := range kept {
			pool.noteFirstCheck()
		}
	}()
	for profile, pool := range old.pools {
		if next.pools[profile] == nil {
			pool.setServers(nil)
		}
	}
	return starts
}

// Start implements [inference.Engine].
func (r *Router) Start(x *link.Exchange, emit func(*link.Piece)) (cancel func()) {
	to := r.routes.Load()
	if len(x.OtherProfiles) > 0 {
		chosen := *x
		chosen.Profile, x = to.chooseProfile(x), &chosen
	}
	if pool := to.pools[x.Profile]; pool != nil {
		return pool.Start(x, emit)
	}
	if r.config.BuiltIn == nil {
		// A tap that has been paused may ask for a profile that is long gone. That is not the operator's fault.
		emit(&link.Piece{Exchange: x.Number, Finish: wire.Overloaded})
		return func() {}
	}
	if m := to.builtIn[x.Profile]; m != nil {
		emit = m.measure(x, emit)
	}
	return r.config.BuiltIn.Start(x, emit)
}

// chooseProfile returns one of the profiles that a tap offers, with a chance in proportion to the weight of its servers.
// The lot is cast from the conversation's first turn. So every gateway gives a conversation, or a repeated request, the
// same profile, and a change of weights moves as few as it can.
func (to *routes) chooseProfile(x *link.Exchange) wire.Hash {
	opening, chosen, least := placement.FingerprintsOf(&x.Request).Opening, x.Profile, math.Inf(1)
	for _, profile := range append([]wire.Hash{x.Profile}, x.OtherProfiles...) {
		var weight float64
		if pool := to.pools[profile]; pool != nil {
			weight = pool.weight()
		} else if to.builtIn[profile] != nil {
			weight = 1
		}
		lot := rand.New(rand.NewPCG(uint64(opening), binary.BigEndian.Uint64(profile[:]))).ExpFloat64()
		if lot/weight < least {
			chosen, least = profile, lot/weight
		}
	}
	return chosen
}

// weight returns the sum of the weights of the servers in service. Those of weight 0 still count for more than none.
// So does a pool that is full, but for less again.
func (p *Pool) weight() (sum float64) {
	one, hasRoom := 1.0, false
	for _, m := range p.list() {
		if m.inService.Load() != nil {
			sum += max(*cmp.Or(m.server.weight.Load(), &one), 1e-30)
			hasRoom = hasRoom || m.running.Load() < maxRunning
		}
	}
	if !hasRoom {
		return min(sum, 1e-60)
	}
	return sum
}

// Lacks returns the digests of the profiles that have no server in service, one after another.
func (r *Router) Lacks() (digests []byte) {
	for profile, pool := range r.routes.Load().pools {
		if !pool.serves() {
			digests = append(digests, profile[:]...)
		}
	}
	return digests
}

// Starting reports whether a profile is still waiting for the checks that [NewRouter] began. A large model's can take minutes.
func (r *Router) Starting() bool {
	for _, pool := range r.first.pools {
		if !pool.checked.Load() && !pool.serves() {
			return true
		}
	}
	return false
}

// Resumed returns how many answers have been finished by another server than began them.
func (r *Router) Resumed() float64 { return float64(r.fleet.resumed.Load()) }

// Count returns how many servers are taking exchanges, for any profile, and how many are not.
func (r *Router) Count() (inService, out int) {
	to, serving := r.routes.Load(), map[*Server]bool{}
	for _, pool := range to.pools {
		for _, m := range pool.list() {
			if m.inService.Load() != nil {
				serving[m.server] = true
			}
		}
	}
	return len(serving), max(len(*to.servers)-len(serving), 0)
}
