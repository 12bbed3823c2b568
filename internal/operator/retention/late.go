package retention

import "time"

// Late names the vaults that are taking longer than some time to acknowledge shards, or lately did.
func (c *Client) Late(limit time.Duration) (names []string) {
	for _, v := range c.ring.Load().vaults {
		if max(v.lag(), v.queueFor(true).lag()) > limit {
			names = append(names, v.name)
		}
	}
	return names
}
