package replica

import (
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// When three of four replicas start together, the fourth may have the only disk that is current. They go on without it
// only if every tap, office and checker has kept running, and knows of nothing that their disks lack. A tap commits
// several times a second, so that dates the disks closely. If none was serving, two parties' [rules.Stamp] must.

// vouchEvery is how long a replica waits for all the others before each attempt to do without one.
const vouchEvery = 5 * time.Second

// A recollection is what a node has said while this replica was catching up.
type recollection struct {
	*pb.Reminder
	reminder *wire.Reminder // not verified, since it can only keep the replica waiting
	at       time.Time
}

// stamp returns the encoded stamp of what this replica has synced, or nil if it has synced nothing.
func (r *reminders) stamp() []byte {
	synced := r.local()
	synced.View = r.store.Synced()
	if synced.View == nil {
		return nil
	}
	return canon.Encode(synced.Stamp(r.self.Name).Code)
}

// vouched is a hook of the lane store: see [lanes.Hooks].
func (r *reminders) vouched(sizes map[wire.LaneID]uint64) bool {
	state, serving := r.local(), false
	var dating []string
	for _, n := range state.Accord.LatestNodes {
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
		if stamp := new(rules.Stamp); canon.Decode(said.GetSpares().GetStamp(), stamp.Code) == nil {
			behind, recent := state.CompareStamp(r.self.Name, stamp)
			lacks = lacks || behind
			if recent {
				dating = append(dating, n.Name)
			}
		}
		if sizes != nil && (lacks || state.Contradiction(said.reminder) != "") {
			return false
		}
		serving = serving || state.IsOpen(id) && !state.HasGap(id)
	}
	if sizes != nil {
		return serving || state.Parties(dating) >= 2
	}
	due := r.uptime()-r.triedVouching >= vouchEvery
	if due {
		r.triedVouching = r.uptime()
	}
	return due
}
