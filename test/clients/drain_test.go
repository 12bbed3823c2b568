package clients

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/openaitest"
)

func TestHTTPXKeepsItsStreamsThroughADrainAndThenLeaves(t *testing.T) {
	t.Parallel()
	for _, host := range []string{"balancer", "tap"} {
		t.Run(host, func(t *testing.T) { drainUnderHTTPX(t, host) })
	}
}

func drainUnderHTTPX(t *testing.T, host string) {
	t.Parallel()
	python(t) // which may skip the test
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	ctx, drain := context.WithCancel(t.Context())
	defer drain()
	var mu sync.Mutex
	var calls []*api.Call
	// The second call starts the drain, and the third ends both itself and the second.
	go api.Serve(ctx, l, openaitest.Backend(func(c *api.Call) (func(wire.FinishReason), error) {
		mu.Lock()
		defer mu.Unlock()
		calls = append(calls, c)
		openaitest.To(c).Release(&link.Piece{Text: []byte("a")}, nil)
		switch len(calls) {
		case 2:
			drain()
		case 3:
			openaitest.To(c).Release(&link.Piece{Finish: wire.Stop}, nil)
			open := calls[1]
			time.AfterFunc(time.Second, func() { openaitest.To(open).Release(&link.Piece{Finish: wire.Stop}, nil) })
		}
		return func(wire.FinishReason) {}, nil
	}), api.Options{Drain: time.Minute, Linger: time.Nanosecond, Balanced: host != "tap"})
	output, err := python(t, "testdata/python/drain.py", "http://"+l.Addr().String(), host).CombinedOutput()
	if err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}

func TestHTTPXLeavesADrainingServerThoughItIsNeverIdle(t *testing.T) {
	t.Parallel()
	python(t) // which may skip the test
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	ctx, drain := context.WithCancel(t.Context())
	defer drain()
	var open atomic.Pointer[api.Call]
	go api.Serve(ctx, l, openaitest.Backend(func(c *api.Call) (func(wire.FinishReason), error) {
		openaitest.To(c).Release(&link.Piece{Text: []byte("a")}, nil)
		if last := open.Swap(c); last != nil {
			drain()
			time.AfterFunc(50*time.Millisecond, func() { openaitest.To(last).Release(&link.Piece{Finish: wire.Stop}, nil) })
		}
		return func(wire.FinishReason) {}, nil
	}), api.Options{Drain: 3 * time.Second, Linger: time.Nanosecond, Balanced: true})
	output, err := python(t, "testdata/python/never_idle.py", "http://"+l.Addr().String()).CombinedOutput()
	if err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}
