package retention

// SeedErr is like [Client.Err], for a seed of idle work. Those are small, and time without them counts against the
// operator. So they may use the room that is kept for exchanges which are under way, and some more.
func (c *Client) SeedErr() error {
	err := c.Err()
	if err == ErrNearlyFull && c.takesSeeds.Load() {
		return nil
	}
	return err
}
