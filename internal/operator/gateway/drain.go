package gateway

import (
	"errors"
	"maps"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/node"
)

// drain tells the taps that the gateway is stopping, and waits until it is idle or self.Drain has passed.
//
// A tap that has no other gateway goes on sending requests, so this one might never be idle. It therefore waits only
// for those that come within [node.QuickDrain].
func (g *gateway) drain(cause error) {
	g.stopping.Store(true)
	began := time.Now()
	idle := func() bool { return g.running.Load()+g.retaining() == 0 }
	if awaitQuiet(began.Add(min(g.self.Drain, node.QuickDrain)), idle) || errors.Is(cause, node.ErrInterrupted) {
		return
	}
	awaited := map[*exchange]*conn{}
	for key := range g.conns.Range {
		c := key.(*conn)
		c.mu.Lock()
		for _, e := range c.open {
			awaited[e] = c
		}
		c.mu.Unlock()
	}
	awaitQuiet(began.Add(g.self.Drain), func() bool {
		maps.DeleteFunc(awaited, func(e *exchange, c *conn) bool {
			c.mu.Lock()
			defer c.mu.Unlock()
			return e.ended || e.isSeed || c.closed
		})
		return idle() || len(awaited) == 0 && g.running.Load() > 0
	})
}

// awaitQuiet reports whether done is true twice in a row before the deadline.
func awaitQuiet(deadline time.Time, done func() bool) bool {
	for time.Now().Before(deadline) {
		was := done()
		time.Sleep(2 * link.HeartbeatInterval) // Taps need time to hear of the stop, and to receive the last frames.
		if was && done() {
			return true
		}
	}
	return false
}
