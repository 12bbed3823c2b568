package retention

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
)

// This file decides when the queued shards are sent.

// flushing is a [Client]'s state for that.
type flushing struct {
	encoding   atomic.Int32 // how many goroutines are encoding frames; see Gather
	frameReady atomic.Bool  // some frame is waiting for those
	flushTimer *time.Timer  // ends that wait
	timerMade  sync.Once

	largeEvery atomic.Int64              // see SetLargeRound
	largeDue   atomic.Bool               // see flushLarge
	largeSent  atomic.Pointer[time.Time] // when flushLarge last sent shards
}

// gatherTime is about the longest that a busy link's frame takes to encode, in a burst. If its shards miss the others', they wait for a whole sync.
const gatherTime = 4 * time.Millisecond

// Gather notes that some frames are about to be encoded, and returns the function to call when their shards are queued.
//
// Large frames are encoded on goroutines of their own. The shards are sent when the last of those is ready, so that each
// vault gets one message and needs one fsync. A frame waits at most gatherTime for a slower one.
func (c *Client) Gather() (end func()) {
	c.timerMade.Do(func() { c.flushTimer = time.AfterFunc(0, c.flushFrames) })
	c.encoding.Add(1)
	return func() {
		if c.encoding.Add(-1) == 0 {
			c.flushTimer.Stop()
			c.flushFrames()
		} else if !c.frameReady.Swap(true) {
			c.flushTimer.Reset(gatherTime)
		}
	}
}

func (c *Client) flushFrames() {
	c.frameReady.Store(false)
	c.Flush()
}

// largeRound holds until SetLargeRound is called.
const largeRound = 4 * time.Millisecond

// SetLargeRound says how often the shards of large requests are sent. Engines read the prompts meanwhile, so answers
// seldom wait for that. Gateways whose clocks agree share the vaults' syncs, midway between those of frames whose rounds
// are as long.
func (c *Client) SetLargeRound(length time.Duration) { c.largeEvery.Store(int64(length)) }

// flushLarge has the queued shards of large requests sent in the next round. If it has sent none for a whole
// round, there are too few to wait for, and they go at once: see journal/agents-tail.md.
func (c *Client) flushLarge() {
	if c.largeDue.Swap(true) {
		return
	}
	go func() {
		round := cmp.Or(time.Duration(c.largeEvery.Load()), largeRound)
		if last := c.largeSent.Load(); last != nil && time.Since(*last) < round {
			sleep.Precisely(round - (time.Duration(time.Now().UnixNano())+round/2)%round)
		}
		c.largeSent.Store(new(time.Now()))
		c.largeDue.Store(false)
		for _, v := range c.ring.Load().vaults {
			if q := v.queueFor(true); q.awaited() { // End marks alone would cost a message and a sync for each request.
				q.flush()
			}
		}
	}()
}
