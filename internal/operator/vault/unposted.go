package vault

import (
	"context"
	"sync"

	"github.com/tapseal/tapseal/core/sleep"
)

// unpostedBytes is the backpressure limit on openings: a vault reads no more while this many bytes wait for their
// reveals. Reads that are under way still finish, so the total can exceed it by one opening for each of them.
const unpostedBytes = 16 << 20

// unposted counts the bytes of openings that have been read and not yet posted. The zero value is ready to use.
//
// The limit for an epoch counts its own openings and those of earlier epochs, but never those of later ones. Replicas
// that are short of space accept only the oldest epoch's openings, so waiting for a later epoch could deadlock.
type unposted struct {
	mu      sync.Mutex
	byEpoch map[uint64]int
	freed   sleep.Signal // given when some bytes are released
}

// through returns the bytes held for an epoch and those before it. The caller holds u.mu.
func (u *unposted) through(epoch uint64) (bytes int) {
	for e, held := range u.byEpoch {
		if e <= epoch {
			bytes += held
		}
	}
	return bytes
}

// bytes returns how much is held for an epoch and those before it.
func (u *unposted) bytes(epoch uint64) int {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.through(epoch)
}

// full returns nil if more of an epoch's openings may be read. Otherwise it returns a channel to wait on before
// asking again.
func (u *unposted) full(epoch uint64) <-chan struct{} {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.through(epoch) < unpostedBytes {
		return nil
	}
	return u.freed.Next()
}

// hold counts some bytes until release is called or ctx ends. It never blocks.
func (u *unposted) hold(ctx context.Context, epoch uint64, bytes int) (release func()) {
	u.add(epoch, bytes)
	stop := context.AfterFunc(ctx, func() { u.add(epoch, -bytes) })
	return func() {
		if stop() {
			u.add(epoch, -bytes)
		}
	}
}

func (u *unposted) add(epoch uint64, bytes int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.byEpoch == nil {
		u.byEpoch = map[uint64]int{}
	}
	u.byEpoch[epoch] += bytes
	if u.byEpoch[epoch] == 0 {
		delete(u.byEpoch, epoch)
	}
	if bytes < 0 {
		u.freed.Broadcast()
	}
}
