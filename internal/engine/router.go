package engine

import (
	"cmp"
	"context"
	"encoding/binary"
	"hash/crc32"
	"iter"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/tenant"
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
// amendment that is still to apply, and for each name with servers that has stood for it. So a model's old and new weights are in service together, and the gateway need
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

	pools    map[wire.Hash][]*Pool // in the order of their names
	builtIn  map[wire.Hash]*meter
	unlisted []wire.Hash // the [link.OwnServers] of each name that shares a profile, and has no servers here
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
	// A tap goes by the last seal that it has verified, and stops if that is older than Overdue. An exchange that has
	// begun by then may have to be resumed until MaxAge later.
	policy := a.InForce(epoch).Policy
	lag := 3 + uint64((policy.Overdue.Duration+a.Limits().MaxAge.Duration)/policy.Epoch.Duration)
	next := &routes{a, epoch, servers, map[wire.Hash][]*Pool{}, map[wire.Hash]*meter{}, nil}
	named := r.config.Servers.byName(*servers)
	names := slices.Sorted(maps.Keys(named))
	var kept []*Pool
	var checks []*sync.WaitGroup
	for profile, m := range a.ModelsSince(epoch - min(lag, epoch)) {
		switch {
		case next.pools[profile] != nil:
		case old.builtIn[profile] != nil:
			next.builtIn[profile] = old.builtIn[profile]
		case !Serves(&m.Profile) && r.config.BuiltIn != nil:
			next.builtIn[profile] = new(meter)
		default:
			for _, name := range namesFor(a, m, profile, names) {
				pool := poolOf(old.pools[profile], name)
				if pool != nil {
					pool.expectCheck() // Its servers' successors may have another profile, so it waits for every pool's checks.
					kept, checks = append(kept, pool), append(checks, pool.setServers(named[name]))
				} else {
					var started <-chan struct{}
					pool, started = r.fleet.startPool(ctx, PoolConfig{
						Servers: named[name], Model: a.Profile(profile), Unchecked: r.config.Unchecked, name: name,
						RestartTime: r.config.RestartTime, Log: r.config.Log.With("model", cmp.Or(name, m.Name), "profile", profile),
					})
					starts = append(starts, started)
				}
				next.pools[profile] = append(next.pools[profile], pool)
			}
		}
	}
	next.unlisted = unlistedAliases(a.ModelsSince(epoch-min(lag, epoch)), names)
	r.routes.Store(next)
	go func() {
		for _, c := range checks {
			c.Wait()
		}
		for _, pool := range kept {
			pool.noteFirstCheck()
		}
	}()
	for profile, pool := range old.all() {
		if !slices.Contains(next.pools[profile], pool) {
			pool.setServers(nil)
		}
	}
	return starts
}

// namesFor returns those of the names whose servers may have a model's profile, or just "" if there are none.
func namesFor(a *wire.Accord, m *wire.Model, profile wire.Hash, names []string) (found []string) {
	for _, name := range names {
		if Serves(&m.Profile) && evidence.HasDeclared(a, name, profile) {
			found = append(found, name)
		}
	}
	if found == nil {
		return []string{""}
	}
	return found
}

func unlistedAliases(models iter.Seq2[wire.Hash, *wire.Model], listed []string) (unlisted []wire.Hash) {
	names := map[wire.Hash][]string{}
	for profile, m := range models {
		if Serves(&m.Profile) && !slices.Contains(names[profile], m.Name) {
			names[profile] = append(names[profile], m.Name)
		}
	}
	for _, aliases := range names {
		for _, name := range aliases {
			if len(aliases) > 1 && !slices.Contains(listed, name) {
				unlisted = append(unlisted, link.OwnServers(name))
			}
		}
	}
	return unlisted
}

func poolOf(pools []*Pool, name string) *Pool {
	for _, pool := range pools {
		if pool.config.name == name {
			return pool
		}
	}
	return nil
}

// all yields every pool, with its profile's digest.
func (to *routes) all() iter.Seq2[wire.Hash, *Pool] {
	return func(yield func(wire.Hash, *Pool) bool) {
		for profile, pools := range to.pools {
			for _, pool := range pools {
				if !yield(profile, pool) {
					return
				}
			}
		}
	}
}

// poolsFor returns the pools that may answer for a name. One that has servers of its own uses no others, since a
// server's keys decide who may use its model.
func (to *routes) poolsFor(name string, profile wire.Hash) []*Pool {
	if own := poolOf(to.pools[profile], name); own != nil {
		return []*Pool{own}
	}
	return to.pools[profile]
}

// Start implements [inference.Engine].
func (r *Router) Start(x *link.Exchange, emit func(*link.Piece)) (cancel func()) {
	to := r.routes.Load()
	if len(x.OtherProfiles) > 0 {
		chosen := *x
		chosen.Profile, x = to.chooseProfile(x), &chosen
	}
	if pools := to.poolsFor(x.Model, x.Profile); len(pools) > 0 {
		lot := func(p *Pool) (uint64, float64) { return uint64(crc32.ChecksumIEEE([]byte(p.config.name))), p.weight() }
		return draw(x, pools, lot).Start(x, emit)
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
func (to *routes) chooseProfile(x *link.Exchange) wire.Hash {
	return draw(x, append([]wire.Hash{x.Profile}, x.OtherProfiles...), func(profile wire.Hash) (_ uint64, weight float64) {
		for _, pool := range to.poolsFor(x.Model, profile) {
			if !pool.config.Model.SamplesByBatch(x.Temperature, x.TopP, x.TopK) {
				weight += pool.weight()
			}
		}
		if to.builtIn[profile] != nil {
			weight = 1
		}
		return binary.BigEndian.Uint64(profile[:]), weight
	})
}

// draw returns one of the options, by their weights. The lot is cast from the client and its conversation's first turn.
// So every gateway gives a conversation, or a repeated request, the same one, and a change of weights moves as few as it can.
func draw[T any](x *link.Exchange, options []T, describe func(T) (id uint64, weight float64)) T {
	chosen, least := options[0], math.Inf(1)
	if len(options) == 1 {
		return chosen
	}
	opening := fingerprintsOf(x, tenant.Of(&x.Headers)).Opening
	for _, option := range options {
		id, weight := describe(option)
		if lot := rand.New(rand.NewPCG(uint64(opening), id)).ExpFloat64() / weight; lot < least {
			chosen, least = option, lot
		}
	}
	return chosen
}

// weight returns the sum of the weights of the servers in service. Those of weight 0 still count for more than none.
// So does a pool that is full, but for less again, and least of all one whose servers are being restarted.
func (p *Pool) weight() (sum float64) {
	one, hasRoom := 1.0, false
	for _, m := range p.list() {
		if m.inService.Load() != nil {
			sum += max(*cmp.Or(m.server.weight.Load(), &one), 1e-30)
			hasRoom = hasRoom || m.running.Load() < maxRunning
		}
	}
	if sum == 0 && p.excused() {
		return 1e-90
	} else if !hasRoom {
		return min(sum, 1e-60)
	}
	return sum
}

// excused reports whether the pool's refusals do not count against the operator.
func (p *Pool) excused() bool {
	return slices.ContainsFunc(p.list(), func(m *member) bool { return m.excused.Load() })
}

// Lacks returns the profiles that have no server in service, as [inference.AppendLacks] writes them.
func (r *Router) Lacks() []byte {
	var restarting []wire.Hash
	lacking := slices.Clone(r.routes.Load().unlisted)
	for profile, pools := range r.routes.Load().pools {
		if !slices.ContainsFunc(pools, (*Pool).serves) {
			lacking = append(lacking, profile)
			if slices.ContainsFunc(pools, (*Pool).excused) {
				restarting = append(restarting, profile)
			}
		}
	}
	return inference.AppendLacks(nil, lacking, restarting)
}

// Starting reports whether a profile is still waiting for the checks that [NewRouter] began. A large model's can take minutes.
func (r *Router) Starting() bool {
	for _, pool := range r.first.all() {
		if !pool.checked.Load() && !pool.serves() {
			return true
		}
	}
	return false
}

// Resumed returns how many answers have been finished by another server than began them.
func (r *Router) Resumed() float64 { return float64(r.fleet.resumed.Load()) }

// Read is [Loop.Read] for all the servers' streams.
func (r *Router) Read() { r.config.Servers.options.Loop.Read() }

// Count returns how many servers are taking exchanges, for any profile, and how many are not.
func (r *Router) Count() (inService, out int) {
	to, serving := r.routes.Load(), map[*Server]bool{}
	for _, pool := range to.all() {
		for _, m := range pool.list() {
			if m.inService.Load() != nil {
				serving[m.server] = true
			}
		}
	}
	return len(serving), max(len(*to.servers)-len(serving), 0)
}

// Differing returns how many servers answer, and yet differ from every profile for which they have been tried.
func (r *Router) Differing() (n int) {
	differs := map[*Server]bool{}
	for _, pool := range r.routes.Load().all() {
		for _, m := range pool.list() {
			fromOthers, tried := differs[m.server]
			differs[m.server] = m.differs.Load() && (fromOthers || !tried)
		}
	}
	for _, fromAll := range differs {
		if fromAll {
			n++
		}
	}
	return n
}
