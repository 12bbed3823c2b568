package sleep

import "sync"

// A Mutex is a lock whose holder may wait for the network, a sync or a timer. Use [sync.Mutex] for all other locks.
// Under testing/synctest a wait for one of those stops the clock, so such a holder would never wake.
//
// The zero value is unlocked.
type Mutex struct {
	made sync.Once
	held chan struct{} // full while the lock is held
}

func (m *Mutex) slot() chan struct{} {
	m.made.Do(func() { m.held = make(chan struct{}, 1) })
	return m.held
}

// Lock waits for the lock. Those who wait get it in order.
func (m *Mutex) Lock() { m.slot() <- struct{}{} }

// TryLock takes the lock if it is free, and reports whether it did.
func (m *Mutex) TryLock() bool {
	select {
	case m.slot() <- struct{}{}:
		return true
	default:
		return false
	}
}

// Unlock releases the lock, which must be held.
func (m *Mutex) Unlock() {
	select {
	case <-m.slot():
	default:
		panic("sleep: unlock of an unlocked Mutex")
	}
}
