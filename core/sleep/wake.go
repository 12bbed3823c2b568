package sleep

// Wake gives a channel with room for one value that value, unless it has it already.
func Wake(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// A Signal wakes all who wait for something to change. It is guarded by the lock of that thing.
// The zero value is ready to use.
type Signal struct{ next chan struct{} }

// Next returns a channel that the next Broadcast closes.
func (s *Signal) Next() <-chan struct{} {
	if s.next == nil {
		s.next = make(chan struct{})
	}
	return s.next
}

// Broadcast wakes all who wait.
func (s *Signal) Broadcast() {
	if s.next != nil {
		close(s.next)
		s.next = nil
	}
}
