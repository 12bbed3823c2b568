package vaulttest

import "github.com/tapseal/tapseal/test/support/sim"

// Pause freezes simulated vaults, whose connections stay open, until the result is called.
func (r *Ring) Pause(numbers ...int) (resume func()) {
	set := func(paused bool) {
		for _, i := range numbers {
			r.nodes[i].self.Machine.(*sim.Process).SetPaused(paused)
		}
	}
	set(true)
	return func() { set(false) }
}
