//go:build linux

package promises

import (
	"bytes"
	"context"
	"encoding/json"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/tapseal/tapseal/test/promises/verify"
)

// This file checks the streams that a tap can resume. Their clients repeat a few seeded requests of the batch-invariant
// model, so every answer to one must have the same bytes, whatever faults it met.

// steadyCall returns one of those requests. The first has a prompt that goes in slices.
func steadyCall(rng *rand.Rand, link int) *exchange {
	seed := rng.Uint64N(4)
	x := &exchange{
		path: verify.ChatPath, link: link, stream: true, steady: true, everyRelease: rng.IntN(2) == 0,
		timeout: 40 * time.Second, maxTokens: 150, resumable: true,
	}
	prompt := randomMessage(rand.New(rand.NewPCG(seed, 0)), []int{66_000, 50, 100, 200}[seed])
	x.body, _ = json.Marshal(object{
		"model": "steady", "stream": true, "max_tokens": x.maxTokens, "ignore_eos": true, "seed": seed,
		"messages": []object{prompt},
	})
	return x
}

// steadyLoad sends those requests to the links that never cheat, until ctx ends.
func (r *run) steadyLoad(ctx context.Context, open *sync.WaitGroup) {
	for rng := rand.New(rand.NewPCG(r.Seed, 1<<42)); sleep(ctx, 500*time.Millisecond); {
		if x := steadyCall(rng, rng.IntN(taps-1)); !r.quiet.Load() {
			open.Go(func() { r.send(ctx, x) })
		}
	}
}

// repeats has the fullest answer so far to each of those requests.
type repeats struct {
	mu     sync.Mutex
	byBody map[string]answer
}

// agree takes what a client got, and reports whether that agrees with the other answers to its request.
func (r *repeats) agree(body []byte, got answer) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byBody == nil {
		r.byBody = map[string]answer{}
	}
	most := r.byBody[string(body)]
	if !most.ending.Complete() && (got.ending.Complete() || len(got.text) > len(most.text)) {
		r.byBody[string(body)], most, got = got, got, most
	}
	if got.ending.Complete() {
		return got.ending == most.ending && bytes.Equal(got.text, most.text)
	}
	return bytes.HasPrefix(most.text, got.text)
}

// lostGateway kills one of a link's two gateways, and later pauses it. No stream that can be resumed may fail.
func (f *fault) lostGateway() {
	gateway, tap := f.rig.Role("gateway")[:1], f.rig.Role("tap")[0]
	f.hold = 6 * time.Second
	for _, strike := range []func(){func() { f.kill(gateway, syscall.SIGKILL, nil) }, func() { f.pause(gateway) }} {
		if !f.awaitReady(f.rig.Role("gateway")...) || !f.awaitService(f.ctx) {
			return
		}
		var open sync.WaitGroup
		resumed := tap.Metric("tapseal_tap_resumed_total")
		for i := range 30 {
			x := steadyCall(f.rng, 0)
			if i%3 == 0 { // Its text depends on its batches, which the second gateway must retrace.
				x.body, x.steady = bytes.Replace(x.body, []byte(`"steady"`), []byte(`"nano"`), 1), false
			}
			open.Go(func() {
				if !f.sendTo(f.ctx, f.clients[i%len(f.clients)], f.rig.Links[0], x) && f.ctx.Err() == nil {
					f.violate("availability", "%v failed, though its link had another gateway", x)
				}
			})
			if i == 20 {
				open.Go(strike)
			}
			sleep(f.ctx, 50*time.Millisecond)
		}
		open.Wait()
		resumed = tap.Metric("tapseal_tap_resumed_total") - resumed
		f.count("calls resumed in scenarios", int(resumed))
		if resumed == 0 && f.ctx.Err() == nil {
			f.violate("availability", "the loss of a gateway moved no call")
		}
	}
}
