//go:build linux

package promises

import (
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tapseal/tapseal/test/promises/verify"
)

// drains stops a gateway and then its tap, with the default drain, during streams that cannot be resumed.
func (f *fault) drains() {
	f.hold = 0
	for _, n := range (nodes{f.rig.Role("gateway")[0], f.rig.Role("tap")[0]}) {
		f.take(nodes{n}, 1)
		hurried := n.Argv
		n.Argv = slices.DeleteFunc(slices.Clone(hurried), func(s string) bool { return strings.HasPrefix(s, "--drain=") })
		f.kill(nodes{n}, syscall.SIGTERM, nil)
		n.Argv = hurried
		if !f.awaitReady(n) || !f.awaitService(f.ctx) {
			return
		}
		var open sync.WaitGroup
		var lastSent latest
		var draining atomic.Bool
		lastSent.set(time.Now())
		for i := range 12 {
			const tokens = 950
			body, _ := json.Marshal(object{
				"model": "nano", "stream": true, "max_tokens": tokens, "ignore_eos": true,
				"messages": []object{randomMessage(f.rng, 100)},
			})
			open.Go(func() {
				for tries := 1; ; tries++ {
					x := &exchange{path: verify.ChatPath, stream: true, timeout: 40 * time.Second, maxTokens: tokens, body: body}
					if f.sendTo(f.ctx, f.clients[i%len(f.clients)], f.rig.Links[0], x) || f.ctx.Err() != nil {
						return
					}
					// A tap that is short of processors may shed a request before the drain. The drain then waits for the next try.
					if x.status != http.StatusTooManyRequests || draining.Load() || tries == 5 {
						f.violate("availability", "%v failed while %v drained, with status %d", x, n, x.status)
						return
					}
					f.count("streams that were shed before a drain", 1)
					lastSent.set(time.Now().Add(time.Second))
					sleep(f.ctx, time.Second)
				}
			})
		}
		f.until(func() bool { return time.Since(lastSent.get()) >= 2*time.Second })
		draining.Store(true)
		over := f.strike(n, n)
		n.Signal(syscall.SIGTERM) // f.kill would not wait for so long
		open.Wait()
		stopped := f.await(f.ctx, "a node that has drained exits", func() error {
			if n.Running() {
				return errors.New("it is still running")
			}
			return nil
		})
		if !stopped {
			return
		}
		n.Start()
		over()
	}
}
