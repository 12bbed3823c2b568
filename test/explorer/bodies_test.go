//go:build linux

package explorer

import (
	"encoding/base64"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// Samples by a prompt's size find such bodies, so their openings cross the storm too.
func TestNoFaultCostsTheLargestBodiesTheirRevealsOrReceipts(t *testing.T) {
	longtest.Only(t)
	eachSeed(t, func(t *testing.T, seed uint64) {
		const usualSeeds, mostBodies = 12, 4 // Each body takes seconds of a processor, and hundreds of MiB.
		if *seeds == "" && seed > usualSeeds {
			t.Skip("give -seeds for more")
		}
		rng := rand.New(rand.NewPCG(seed, 32))
		r := startRun(t, rng)
		defer r.checker.Close()
		defer r.report(seed)
		var mu sync.Mutex
		var answers bubble.History
		taken := 0
		send := func(a *action) {
			if !a.take("a large body") {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			if taken < mostBodies && len(answers) < 3*mostBodies {
				answer := a.sendLargeBody()
				answers = append(answers, answer)
				if answer.Status == http.StatusOK || answer.Status == http.StatusBadRequest {
					taken++
				}
			}
		}
		r.moreFaults = []func(*action){send}
		r.weather(rng, seed, tasks)
		r.check(func() {
			last := (&action{run: r, rng: rng, counter: &totals.faults}).post(9 << 20)
			if !last.Whole() {
				r.violate("after the storm, a large body got status %d", last.Status)
			}
			whole := []bubble.Answer{last}
			for _, a := range answers {
				t.Logf("a body of %d MiB got status %d", len(a.Request)>>20, a.Status)
				if a.Whole() {
					whole = append(whole, a)
				}
			}
			r.Settle()
			r.WantSealed(whole...)
		})
	})
}

// sendLargeBody sends one. The stand-ins refuse the largest, which is retained and opened all the same.
func (a *action) sendLargeBody() bubble.Answer {
	size := oneOf(a.rng, 2<<20, 9<<20, 15<<20, wire.DefaultMaxBody-1<<10)
	defer a.begin(nil, "send a body of %d MiB", size>>20)()
	return a.post(size)
}

// post sends a prompt that hardly compresses, with a key or without, since only a tenant's text is stored as a recipe.
func (a *action) post(size int) bubble.Answer {
	noise := make([]byte, size/4*3)
	_, _ = rand.NewChaCha8([32]byte{byte(a.rng.Uint32()), byte(a.rng.Uint32())}).Read(noise)
	body := strings.Replace(bubble.Request("?", 2, a.rng.IntN(2) == 0), "?", base64.StdEncoding.EncodeToString(noise), 1)
	return a.PostAs(oneOf(a.rng, "", "a-customer"), oneOf(a.rng, a.Names("tap")...), body)
}
