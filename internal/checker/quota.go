package checker

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file judges probes that get the status 429. A link at its quota, or short of room, refuses probes like anybody
// else, and may leave too few with receipts. But a front could fake that status, so it depends on who sent it:
//
//  1. The tap, on a connection that it signed. The probe went no other way, so it is excused.
//  2. A declared proxy, or anybody over plain HTTP. It is excused as often as the tap's own totals bear it out.
//  3. Anybody else. The probe has failed.
//
// Only the tap can tell 2 from 3. So a probe that was refused under a new key is counted once the tap has been asked about that key.

// refusalsPerReceipt is how many refused probes may count as tests after each one that got a receipt. So refusals alone
// never show that a link is recorded.
const refusalsPerReceipt = 100

// judgeRefusal returns whether a refused probe counts at all, and whether it then counts as a test of the link.
func (p *prober) judgeRefusal(ctx context.Context, link quorum.Link, x probeResult) (counts, tested bool) {
	switch {
	case x.reachedTap(p.self.Accord()):
		if x.signed.Signer != link.Tap { // As after a failover, it says nothing about this link.
			return false, false
		}
	case x.certificateKey != wire.Hash{} && !p.certificates.isProxy(ctx, link.Tap, x.certificateKey):
		return ctx.Err() == nil, false
	default:
		head, err := p.ledger.Head(ctx, wire.LaneID{Tap: link.Tap, Number: link.Lane})
		if err != nil {
			return false, false
		}
		share, counts := p.counters.refusedShare(head)
		// A tap that is short of room refuses only long prompts, which may be any small share of its requests.
		long := len(x.request) > wire.SmallBody && share > 0
		if !counts || !long && rand.Float64() >= share {
			return counts, false
		}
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

// refusedShare returns the share of requests that a tap has answered with 429, since the head of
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
	refused, others := outcomes(&head.Counters)
	refusedBefore, othersBefore := outcomes(&before)
	refused -= refusedBefore
	return float64(refused) / float64(refused+max(1, others-othersBefore)), true
}

// outcomes counts the clients' requests that may have got 429, from the tap or the operator, and the others that the operator
// has begun to answer, or has refused. Admitted would count the seeds of idle work too.
func outcomes(c *wire.Counters) (tooMany, others uint64) {
	return c.TurnedAway[wire.ByClient] + c.TurnedAway[wire.ByInput] + c.Shed + c.Refused[wire.ByInput],
		c.Begun + c.Refused[wire.ByOperator] + c.Refused[wire.ByClient] + c.Refused[wire.ByTap]
}
