package checker

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file judges probes that get the status 429. A link at its quota refuses probes like anybody else, and may leave
// too few with receipts. But the operator could fake that status, so the tap must bear it out.

// refusalsPerReceipt is how many refused probes may count as tests after each one that got a receipt. An operator can
// flood its own tap, whose heads would then bear out a link that answers no probe at all.
const refusalsPerReceipt = 100

// judgeRefusal returns whether a refused probe counts at all, and whether it then counts as a test of the link.
// It goes by what the tap has signed for since the last refusal that counted.
func (p *prober) judgeRefusal(ctx context.Context, link quorum.Link) (counts, tested bool) {
	head, err := p.ledger.Head(ctx, wire.LaneID{Tap: link.Tap, Number: link.Lane})
	if err != nil {
		return false, false
	}
	share, counts := p.counters.refusedShare(head)
	if !counts || rand.Float64() >= share {
		return counts, false
	}
	tested = p.counters.spendRefusal(link.Tap)
	return tested, tested
}

// spendRefusal reports whether the link's last receipt allows one more refusal to count as a test.
func (c *probeCounters) spendRefusal(tap string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	l := c.link(tap)
	l.refusalsLeft--
	l.refused = true
	return l.refusalsLeft >= 0
}

// isCrowdedOut reports whether a link's quota refuses probes, and none has got a receipt in the open epoch. No period
// holds without one, so the checker must then try harder.
func (c *probeCounters) isCrowdedOut(tap string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	l := c.link(tap)
	return l.refused && l.receiptIn != c.open
}

// gotThrough counts the receipt of a request that was sent again. It makes up for no failure of a first try.
func (c *probeCounters) gotThrough(tap string, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.addProbe(tap, evidence.LinkProbes{Sent: 1, Receipted: 1}, now)
}

// refusedShare returns the share of requests that a tap has turned away for its quota or its rate, since the head of
// the last call that had a result. There is none unless it has admitted some, since refusals alone prove no coverage.
func (c *probeCounters) refusedShare(head wire.Head) (share float64, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l := c.link(head.Lane.Tap)
	var before wire.Counters
	if l.head.Lane == head.Lane {
		before = l.head.Counters
	}
	if head.Counters.AdmittedBytes <= before.AdmittedBytes { // Idle work adds none.
		return 0, false
	}
	l.head = head
	refused := head.Counters.TurnedAway[wire.ByClient] - before.TurnedAway[wire.ByClient]
	return float64(refused) / float64(refused+max(1, clientsServed(&head.Counters)-clientsServed(&before))), true
}

// clientsServed counts the clients' requests that the operator has begun to answer, or has refused. Admitted would count
// the seeds of idle work too.
func clientsServed(c *wire.Counters) uint64 {
	n := c.Begun
	for _, refused := range c.Refused {
		n += refused
	}
	return n
}
