package retention

import "time"

// Late names the vaults that are taking longer than some time to acknowledge shards, or have just come out of a stall.
func (c *Client) Late(limit time.Duration) (names []string) {
	for _, v := range c.ring.Load().vaults {
		v.mu.Lock()
		stalled := time.Since(v.stalledAt) < limit // It may since have acknowledged a later shard at once.
		v.mu.Unlock()
		if stalled || max(v.lag(), v.queueFor(true).lag()) > limit {
			names = append(names, v.name)
		}
	}
	return names
}
