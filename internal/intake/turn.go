package intake

import (
	"errors"
	"os"
	"slices"
	"sync/atomic"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
)

// This file shares a loop's time among its streams.

// A member is one stream of a loop.
type member[Item any] struct {
	id     int32
	peer   string
	source source
	ended  chan error
	aside  atomic.Bool // another goroutine is taking its turn
	named  atomic.Bool // the poller has named it since it was set aside

	attendance attendance

	left int // how much more may be read in this turn
	load int // bytes read since the last light turn that gave an item

	taking sleep.Mutex
	take   func() (Item, int, error) // nil once the stream has left; guarded by taking
}

// Read ends the turn of a peer that sends bytes without end, and never a whole message.
func (m *member[Item]) Read(b []byte) (int, error) {
	if m.left <= 0 {
		return 0, os.ErrDeadlineExceeded
	}
	n, err := m.source.Read(b)
	m.left, m.load = m.left-n, m.load+n
	return n, err
}

// turn appends the member's items, until it has no more or has had its share.
func (m *member[Item]) turn(items []Item, p poller, short bool) []Item {
	m.taking.Lock()
	defer m.taking.Unlock()
	if m.take == nil {
		return items
	}
	m.left = 2 * Share
	if short {
		m.left = heavyBytes - m.load
	}
	m.source.expect()
	had, load, taken := len(items), m.load, 0
	for taken < Share {
		item, weight, err := m.take()
		if errors.Is(err, rpc.ErrNotYet) {
			break
		}
		if err != nil {
			m.take = nil
			m.ended <- err
			return items
		}
		items, taken = append(items, item), taken+weight
	}
	if len(items) > had && m.load-load < heavyBytes {
		m.load = 0
	}
	if taken >= Share || m.left <= 0 {
		p.wake(m.id)
	}
	return items
}

// sift returns the members that a Wary loop serves in this pass. It sets the heavy ones aside, and puts a peer's other
// streams first in the next pass.
func (l *Loop[Item]) sift(ready []*member[Item], p poller) []*member[Item] {
	now := ready[:0]
	for _, m := range ready {
		m.named.Store(true)
		switch {
		case m.aside.Load():
		case m.load >= heavyBytes:
			m.named.Store(false)
			m.aside.Store(true)
			m.source.mute(true)
			go l.turnAside(m, p)
		case slices.ContainsFunc(now, func(other *member[Item]) bool { return other.peer == m.peer }):
			p.wake(m.id)
		default:
			now = append(now, m)
		}
	}
	return now
}

// turnAside takes and commits one turn, and gives the member back to the loop.
func (l *Loop[Item]) turnAside(m *member[Item], p poller) {
	if items := m.turn(nil, p, false); len(items) > 0 {
		l.commit(items)
	}
	m.taking.Lock()
	defer m.taking.Unlock()
	if m.take == nil { // It has left, so the poller may be closed.
		return
	}
	m.source.mute(false)
	m.aside.Store(false)
	if m.named.Load() {
		p.wake(m.id)
	}
}
