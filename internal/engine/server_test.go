package engine

import (
	"bytes"
	"errors"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nettest"
)

// Each goroutine that has work delays a gateway's heartbeats and its writes to the vaults. With hundreds, the tap takes the
// gateway for dead, and that counts against the operator (P7).
func TestAFloodOfLongRequestsIsGuardedOneAtATime(t *testing.T) {
	s, err := NewServer("http://"+nettest.RefusingAddress(t), Options{})
	if err != nil {
		t.Fatal(err)
	}
	to := &target{Server: s, model: &wire.Model{Profile: wire.Profile{Engine: LlamaCpp, MetadataPerToken: 1}}}
	x := &link.Exchange{Request: link.Request{Prompt: []byte(`{"response_format":{"json_schema":{"schema":{"pattern":"{` +
		strings.Repeat("1", 200_000) + ` {2,1}"}}},"messages":[]}`)}}
	var flood sync.WaitGroup
	for range 20 {
		flood.Go(func() {
			if err := to.generate(t.Context(), x, nil, newAnswer(x, to.model, wire.Hash{}, nil)); !errors.Is(err, errCrossedBounds) {
				t.Errorf("a request ended with %v", err)
			}
		})
	}
	done := make(chan struct{})
	go func() { flood.Wait(); close(done) }()
	for most, stacks := 0, make([]byte, 1<<20); ; {
		most = max(most, bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte("engine.guard(")))
		select {
		case <-done:
			if most > 1 {
				t.Errorf("%d requests were in the guard at once", most)
			}
			return
		case <-time.After(time.Millisecond):
		}
	}
}
