//go:build linux

package explorer

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// Engines die and hang, and taps and gateways drain during long answers, among the other faults.
func TestNoDeadEngineOrLongDrainAmongOtherFaultsBreaksAPromise(t *testing.T) {
	eachPatientRun(t, func(r *run, rng *rand.Rand, seed uint64, engines []*imitation) {
		r.moreFaults = []func(*action){
			func(a *action) { a.killEngine(oneOf(a.rng, engines...)) },
			func(a *action) { a.hangEngine(oneOf(a.rng, engines...)) },
			func(a *action) { a.drain(a.pick("tap")[0], oneOf(a.rng, drainings...)) },
		}
		r.weather(rng, seed, []func(*action){ // changeModels would put a stand-in in the engines' place
			(*action).restart, (*action).replaceKeys, (*action).move, (*action).moveLinks,
			(*action).addNode, (*action).retireNode, (*action).changePolicy,
		})
	})
}

// One thing happens at a time, and nothing else is wrong.
func TestNoDeadEngineOrLongDrainCutsAnOpenStream(t *testing.T) {
	eachPatientRun(t, func(r *run, rng *rand.Rand, _ uint64, engines []*imitation) {
		defer r.startWatching(fork(rng))()
		defer r.startLoad(fork(rng))()
		a := &action{run: r, rng: rng, counter: &totals.faults, length: 2 * time.Second}
		r.storm = r.healthy
		var open sync.WaitGroup
		for i := range 9 {
			tap := oneOf(rng, r.Names("tap")...)
			open.Go(func() {
				if !r.Post(tap, steadyRequest(fmt.Sprint(i), 200)).Whole() {
					r.violate("an engine's death cut a stream of %s", tap)
				}
			})
		}
		time.Sleep(time.Second + time.Duration(rng.Int64N(int64(2*time.Second))))
		a.killEngine(busiest(engines))
		open.Wait()
		resumed := 0.0
		for _, gateway := range r.Names("gateway") {
			resumed += r.Metric(gateway, "gateway_resumed_total")
		}
		if resumed == 0 {
			r.violate("no answer was resumed")
		}
		for _, how := range someOf(rng, drainings, 2) {
			a := &action{run: r, rng: rng, counter: &totals.faults}
			tap := oneOf(rng, r.Names("tap")...)
			r.WaitAnswer(tap, bubble.Request("Hello", 1, false))
			if a.drain(tap, how) {
				r.violate("a drain cut a stream of %s", tap)
			}
			a.end()
			r.WaitReady("tap", "gateway")
		}
		r.awaitAudit()
	})
}

// eachPatientRun runs clusters with outside engines, whose taps and gateways have the default drain.
func eachPatientRun(t *testing.T, explore func(_ *run, _ *rand.Rand, seed uint64, engines []*imitation)) {
	longtest.Only(t)
	eachSeed(t, func(t *testing.T, seed uint64) {
		rng, drain := rand.New(rand.NewPCG(seed, 6)), "=--drain="+wire.LongestDrain.String()
		r := startRun(t, rng, append(engineFlags(),
			"--policy=max_age=40s", "--node-flag=tap"+drain, "--node-flag=gateway"+drain)...)
		defer r.checker.Close()
		defer r.report(seed)
		engines := r.startEngines()
		for _, tap := range r.Names("tap") {
			r.WaitAnswer(tap, steadyRequest("Hello", 1))
		}
		r.tellAmendments()
		explore(r, rng, seed, engines)
	})
}

func steadyRequest(prompt string, tokens int) string {
	return strings.Replace(bubble.Request(prompt, tokens, true), `"nano"`, `"steady"`, 1)
}

// A draining is one of the ways in which a link can be drained.
type draining string

const (
	ofGateway      draining = "as its link's gateway"
	withNoBalancer draining = "with no balancer"
	behindBalancer draining = "behind a balancer"
)

var drainings = []draining{ofGateway, withNoBalancer, behindBalancer}

// drain restarts a tap or its first gateway during a stream of 10 to 30 s, and reports whether that failed.
func (a *action) drain(tap string, how draining) (failed bool) {
	name, link := tap, a.Node(tap).Public
	if how == ofGateway {
		name = a.Node(tap).Gateways[0]
	}
	if !a.take(name) {
		return false
	}
	var open sync.WaitGroup
	if how == behindBalancer {
		balancer := "http://balancer-of-" + tap + ":80"
		defer a.Redirect(balancer, link)()
		link = balancer
	}
	body, second := bubble.Request("Hello", 500+a.rng.IntN(1000), true), time.Second+around(a.rng, 3*time.Second)
	open.Go(func() { failed = !a.Post(link, body).Whole() })
	open.Go(func() { // from which a tap learns of its balancer
		time.Sleep(min(second, 10*time.Second))
		a.Post(link, bubble.Request("Hello", 1, false))
	})
	time.Sleep(time.Second)
	end := a.begin([]string{name}, "drain %s, %s", name, how)
	a.Stop(name)
	a.Restart(name)
	end()
	open.Wait()
	return failed
}
