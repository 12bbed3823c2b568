package retention

import (
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// pingQuietVaults asks for an Ack from each vault that a new segment would go to, if it has long had no reason to send
// one. Otherwise a gateway with nothing to write, such as a tap's fallback, would never notice that the vaults have
// hung. It would then admit requests that can only wait, while they should be refused and go to another site.
func (c *Client) pingQuietVaults() {
	for _, v := range c.choosePlacement().vaults {
		v.pingIfQuiet()
	}
}

func (v *vaultQueue) pingIfQuiet() {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.stream != nil && !v.owesAck() && time.Since(v.heardAt) > (stallTicks-1)*sleep.Tick {
		v.pinged = true
		v.stream.Post(&vaultpb.Shards{Ping: true})
	}
}

// owesAck reports whether the vault's silence counts as a stall. The caller holds mu.
func (v *vaultQueue) owesAck() bool { return v.pinged || len(v.sent)+len(v.queued) > 0 }
