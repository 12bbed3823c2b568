package gateway

import "time"

// This file has busy vaults slow a link's admission. While they are behind with a link, its tap hears that a request has
// begun only once the frame that followed it is confirmed. The tap's queue thus moves at the vaults' pace, and the tap
// refuses the rest at once. Large prompts have a queue of their own, in package retention.

// The vaults are behind with a link if its frames wait for longer than vaultWait, and it has over vaultBytes waiting. A vault
// syncs that much at once. So a link with less waits for slow disks or for other links, and refusing its requests would not help.
const (
	vaultWait  = 500 * time.Millisecond
	vaultBytes = 4 << 20
)

// A mark is how far a connection had got at a flush.
type mark struct{ begun, offered uint64 }

func (c *conn) mark() mark { return mark{c.begun.Load(), c.offered.Load()} }

// begunToTell returns how many requests the tap may take out of its queue.
func (s *sender) begunToTell() uint64 {
	now := s.mark()
	if now.offered-s.covered.offered <= vaultBytes {
		return now.begun
	}
	frames, since := s.outbox.waiting()
	goesOn := frames > 0 || time.Since(s.used) < longRound // The next flush may be about to come.
	if s.late && goesOn || frames > 0 && time.Since(since) > vaultWait {
		return max(s.covered.begun, s.outbox.begun.Load())
	}
	return now.begun
}
