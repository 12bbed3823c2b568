package gateway

import "slices"

// An unstreamed answer shows its tap nothing until it ends. If it were resumed meanwhile, its client's quota would be
// spent again. So the tap is told when an engine has accepted one.

func (c *conn) noteAccepted(number uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.accepted = append(c.accepted, number)
}

// takeAccepted returns those that are still open, and that the tap has not been told of.
func (c *conn) takeAccepted() []uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	open := slices.DeleteFunc(c.accepted, func(number uint64) bool { return c.open[number] == nil })
	c.accepted = nil
	return open
}
