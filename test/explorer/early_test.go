//go:build linux

package explorer

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/core/proto/linkpb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// Gateways die after a tap has hashed one of their frames, and before they have said that it is retained. A gateway
// sends only large frames early, and these runs have few. So here any frame can be the one.
func TestNoFrameThatIsTakenBackAmongOtherFaultsBreaksAPromise(t *testing.T) {
	longtest.Only(t)
	eachSeed(t, func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 11))
		r := startRun(t, rng)
		defer r.checker.Close()
		defer r.report(seed)
		gateways, dying := r.Names("gateway"), map[string]*atomic.Bool{}
		var unconfirmed atomic.Int64
		for _, name := range gateways {
			dies := new(atomic.Bool)
			dying[name] = dies
			r.SetHooks(name, rpc.Hooks{Post: func(_ string, m proto.Message, post func(...proto.Message)) {
				if msg, ok := m.(*linkpb.Message); ok && dies.Load() {
					if len(msg.Data) == 0 {
						return
					}
					m = &linkpb.Message{Data: msg.Data, PromptTokens: msg.PromptTokens, Amendments: msg.Amendments, Early: true}
					unconfirmed.Add(1)
				}
				post(m)
			}})
			r.Restart(name)
		}
		r.WaitReady("gateway", "tap")
		die := func(a *action) {
			name := oneOf(a.rng, gateways...)
			a.strike("lose the unconfirmed frames of", []string{name}, func(...string) {
				dying[name].Store(true)
				sleep.For(a.storm, around(a.rng, 40*time.Millisecond))
				a.Kill(name)
				dying[name].Store(false)
			}, a.Restart)
		}
		r.moreFaults = []func(*action){die, die, die}
		r.weather(rng, seed, []func(*action){(*action).restart, (*action).changePolicy})
		t.Log(unconfirmed.Load(), "frames were never confirmed")
	})
}
