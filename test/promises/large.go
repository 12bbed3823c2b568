//go:build linux

package promises

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/tapseal/tapseal/test/promises/verify"
)

// largeRequest is the size from which a request's openings are counted apart.
const largeRequest = 1 << 20

// newLargeExchange returns a streamed request with a prompt of about the given size, for exactly so many tokens.
func newLargeExchange(link, size, tokens int) *exchange {
	word := fmt.Sprintf(" %07x", rand.N(1<<28))
	body, _ := json.Marshal(map[string]any{
		"model": "nano", "stream": true, "max_tokens": tokens, "ignore_eos": true,
		"messages": []map[string]string{{"role": "user", "content": marker + strings.Repeat(word, size/len(word))}},
	})
	return &exchange{link: link, path: verify.ChatPath, body: body, maxTokens: tokens, stream: true, timeout: time.Hour}
}

// heavyLoad adds clients that ask for very long answers, and one that sends huge prompts, until ctx ends.
func (r *run) heavyLoad(ctx context.Context, clients *sync.WaitGroup) {
	repeat := func(pause time.Duration, size, tokens int) {
		clients.Go(func() {
			for sleep(ctx, rand.N(2*pause)) {
				if !r.quiet.Load() {
					r.send(ctx, newLargeExchange(rand.N(taps), size, tokens))
				}
			}
		})
	}
	repeat(time.Second, 100, 32768)
	repeat(time.Second, 100, 6000)
	repeat(time.Second, 100, 3000)
	repeat(10*time.Second, 8_000_000, 300)
}

// sendOnlyLarge replaces the ordinary load with large requests while it calls during. It then waits for their answers.
func (f *fault) sendOnlyLarge(size, tokens int, every time.Duration, during func()) {
	f.quiet.Store(true)
	defer f.quiet.Store(false)
	var open sync.WaitGroup
	defer open.Wait()
	sending, stop := context.WithCancel(f.ctx)
	defer stop()
	open.Go(func() {
		for ok := true; ok; ok = sleep(sending, every) {
			open.Go(func() { f.send(f.ctx, newLargeExchange(0, size, tokens)) })
		}
	})
	during()
}

// What [run.checkOpenings] counts of large requests.
const (
	largeSamples  = "samples that fell in a large request"
	largeOpenings = "different openings of a large request"
)

// largeExchanges sends prompts of nearly the largest size to a quiet cluster, so that many samples fall in each.
// An exchange should be stored once in an epoch. Vaults that race can store it again, so the check leaves room for that.
func (f *fault) largeExchanges() {
	const enough = 30
	samples, openings := f.total(largeSamples), f.total(largeOpenings)
	f.sendOnlyLarge(8_000_000, 800, 8*time.Second, func() {
		f.await(f.ctx, "large requests are drawn", func() error {
			return unless(f.total(largeSamples) >= samples+enough, "%d samples fell in them", f.total(largeSamples)-samples)
		})
	})
	samples, openings = f.total(largeSamples)-samples, f.total(largeOpenings)-openings
	f.note("%d samples of large requests had %d openings", samples, openings)
	if 3*openings > 2*samples {
		f.violate("cost", "%d samples fell in a few large requests, and %d different openings were stored for them", samples, openings)
	}
}
