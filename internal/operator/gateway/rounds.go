package gateway

import (
	"sync"
	"time"
)

// Time is divided into rounds, and each connection flushes at most once in a round. A connection that has not yet done
// so flushes at once. So busy connections all flush as a round begins, and their shards share messages and fsyncs at the vaults.
//
// Whatever its size, a frame costs the cluster about as much as three requests do. Most of that falls on the vaults and
// the replicas, which all links share. So rounds are short in an accord with at most fewLinks links, and long with more
// than manyLinks. In between they are short until the gateway has manyOpen exchanges. It then has either a backlog, or
// slow streams whose clients would not notice, and whose smaller frames would take more space in the vaults.
//
// Distant vaults are no reason to wait longer, and slow ones are left to maxRetaining. But beyond mostLinks links, frames
// alone can swamp the vaults and replicas. Rounds then grow with the time that frames spend in queues. See
// journal/growth.md, journal/rounds.md and journal/intake.md.
const (
	shortRound = 4 * time.Millisecond
	longRound  = 2 * shortRound
	fewLinks   = 4
	manyLinks  = 12
	mostLinks  = 64
	manyOpen   = 256

	// crowdedRounds is how many rounds stay long after that. A gateway near its limit has a backlog only in bursts.
	crowdedRounds = 128
)

// rounds chooses the length of one connection's rounds.
type rounds struct {
	links int
	long  int // how many of crowdedRounds are left
}

// next returns the length of the next round, for a gateway that has that many open exchanges.
func (r *rounds) next(open int64) time.Duration {
	r.long = max(0, r.long-1)
	if open >= manyOpen {
		r.long = crowdedRounds
	}
	if r.links > manyLinks || r.links > fewLinks && r.long > 0 {
		return longRound
	}
	return shortRound
}

// congestion follows how long a gateway's frames wait for the vaults. It is safe for concurrent use.
type congestion struct {
	mu       sync.Mutex
	quickest time.Duration // of the recent waits
	excess   time.Duration // a moving average of how much longer they are
}

func (c *congestion) note(wait time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.quickest += c.quickest >> 14 // so that it follows vaults which have moved further off
	if c.quickest == 0 || wait < c.quickest {
		c.quickest = wait
	}
	c.excess += (wait - c.quickest - c.excess) / 16
}

// stretch doubles a round until it is four times the excess, or as long as an accord with so many links may need.
func (c *congestion) stretch(round time.Duration, links int) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	for round < 4*c.excess && round*mostLinks*mostLinks < longRound*time.Duration(links*links) && links > mostLinks {
		round *= 2
	}
	return round
}

// nextRound returns the start of the first round after t. Rounds are aligned to the wall clock, so that the frames of
// gateways whose clocks agree reach a replica together and share an fsync. A wrong clock costs only that sharing.
func nextRound(t time.Time, length time.Duration) time.Time {
	return t.Add(length - time.Duration(t.UnixNano())%length)
}
