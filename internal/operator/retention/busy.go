package retention

import (
	"time"

	"github.com/tapseal/tapseal/core/sleep"
)

// This file tells a busy vault from a dead one. A vault is unavailable once it has owed an Ack for stallTicks, and has made
// no progress on either of its streams. One that was behind at its last progress takes ever larger steps, so it gets
// busyTicks. See journal/busy-vaults.md.

const (
	behindAfter = sleep.Tick / 2
	busyTicks   = 20 // about as long as any silent peer keeps its connection
)

// state returns the health of one of a vault's queues.
func (v *vaultQueue) state() health {
	limit := int32(stallTicks)
	if v.busy() {
		limit = busyTicks
	} else if v.large == nil { // The syncs of large requests take longer.
		limit *= 2
	}
	if v.idle.Load() > limit {
		return unavailable
	}
	return health(v.health.Load())
}

// busy reports whether the vault was behind at its last progress on either stream.
func (v *vaultQueue) busy() bool {
	return v.behindThen.Load() || v.other != nil && v.other.behindThen.Load()
}

// countTick counts a tick against a vault that owes an Ack, unless that may be lying here unread.
func (v *vaultQueue) countTick(unread bool) {
	for _, q := range []*vaultQueue{v, v.large} {
		q.mu.Lock()
		if !q.owesAck() {
			q.idle.Store(0)
			q.behindThen.Store(q.behindThen.Load() && time.Since(q.ackedAt) < time.Second)
		} else if !unread {
			q.idle.Add(1)
		}
		q.mu.Unlock()
	}
}

// noteProgress is called when the vault has synced something for anybody. behind says that this took long, or that it has
// more to do.
func (v *vaultQueue) noteProgress(behind bool) {
	v.behindThen.Store(behind)
	v.idle.Store(0)
	if v.other != nil {
		v.other.idle.Store(0)
	}
}
