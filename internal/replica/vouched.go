package replica

import (
	"slices"
	"time"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/wire"
)

// When three of four replicas start together, the fourth may have the only disk that is current. They go on without it
// only if every tap, office and checker has kept running, and knows of nothing that their disks lack. A tap commits
// several times a second, so that dates the disks closely.

// vouchEvery is how long a replica waits for all the others before each attempt to do without one.
const vouchEvery = 5 * time.Second

// A recollection is what a node has said while this replica was catching up.
type recollection struct {
	*pb.Reminder
	reminder *wire.Reminder // not verified, since it can only keep the replica waiting
	at       time.Time
}

// vouched is a hook of the lane store: see [lanes.Hooks].
func (r *reminders) vouched(sizes map[wire.LaneID]uint64) bool {
	state, serving := r.local(), false
	for _, n := range state.Accord.Nodes {
		if !slices.Contains([]wire.Role{wire.Tap, wire.Office, wire.Checker}, n.Role) {
			continue
		}
		value, _ := r.recollections.Load(n.Name)
		said, _ := value.(recollection)
		if !said.GetKeptRunning() || time.Since(said.at) > vouchEvery {
			return false
		}
		id := wire.LaneID{Tap: n.Name, Number: said.GetTap().GetLane()}
		closed, _ := state.Closed(id)
		lacks := max(sizes[id], closed.Size) < said.GetTap().GetSize() || id.Number > state.LatestLane(n.Name)
		if sizes != nil && (lacks || state.Contradiction(said.reminder) != "") {
			return false
		}
		serving = serving || state.IsOpen(id) && !state.HasGap(id)
	}
	if sizes != nil {
		return serving
	}
	due := r.uptime()-r.triedVouching >= vouchEvery
	if due {
		r.triedVouching = r.uptime()
	}
	return due
}
