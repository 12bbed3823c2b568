package node

import (
	"time"

	"github.com/tapseal/tapseal/core/rpc"
)

// A Machine is what a node runs on: a network and a wall clock (for its files, see package nodedisk). A deployed node
// has the operating system's. Tests run a whole cluster in one process, and give each node a simulated machine.
type Machine interface {
	rpc.Network
	// Now returns the date and time, which may be wrong and may jump. To measure a duration, use [time.Now].
	Now() time.Time
}

// System is the operating system's Machine.
type System struct{ rpc.TCP }

// Now implements [Machine].
func (System) Now() time.Time { return time.Now() }
