package replica

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/recovery"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// This file lets three of four replicas start without the fourth, and copies from that one when it returns.
// rules/absent.go says what they may do meanwhile.

// replicaWait is how long a replica waits for all the others before each attempt to do without one.
const replicaWait = 5 * time.Second

// A recollection is what a node has said while this replica was catching up. Only the bookmark is verified, since the
// rest can only keep the replica waiting, and is heard again once it has caught up.
type recollection struct {
	reminder *wire.Reminder
	bookmark *recovery.Bookmark
	lane     wire.LaneID // a tap's latest
	size     uint64      // of that lane, as far as it was committed
	at       time.Time
}

// mayOmit is a hook of the lane store: see [lanes.Hooks].
func (r *reminders) mayOmit(sizes map[wire.LaneID]uint64) bool {
	if sizes == nil && r.uptime()-r.triedOmitting < replicaWait {
		return false
	}
	state := r.local()
	recollected := func(name string) (word recovery.Word) {
		value, _ := r.recollections.Load(name)
		said, heard := value.(recollection)
		if !heard || time.Since(said.at) > replicaWait {
			return word
		}
		word = recovery.Word{Heard: true, Remembers: !said.reminder.IsEmpty(), Epoch: said.reminder.Reach().Sealed}
		word.KnowsMore = state.IsBehind(name, said.bookmark)
		if closed, _ := state.Closed(said.lane); sizes != nil { // The others may have had what only this disk lacked.
			short := max(sizes[said.lane], closed.Size) < said.size || said.lane.Number > state.LatestLane(name)
			word.KnowsMore = word.KnowsMore || short || state.Contradiction(said.reminder) != ""
		}
		return word
	}
	may := len(r.guard.waits(state, recovery.JoinWithoutAReplica, func(v *recovery.View) {
		v.Waited = r.uptime()
		for i := range v.Nodes {
			v.Nodes[i].Word = recollected(v.Nodes[i].Name)
		}
	})) == 0
	if may {
		r.triedOmitting = r.uptime()
	}
	return may
}

// copyFromAbsent is the task that catches up from each replica that was absent at this one's start, once it answers.
func (c companion) copyFromAbsent(ctx context.Context, state rules.State) (errs error) {
	for _, name := range state.AbsentReplicas() {
		if c.lanes.Err() != nil {
			break
		}
		asking, cancel := context.WithTimeout(ctx, rpc.AnswerTimeout)
		_, err := askColdNotes(asking, c.dial(name))
		cancel()
		if err == nil {
			err = c.copyAndCloseRounds(ctx, []string{name})
		}
		if err == nil { // Otherwise its records could be measured as lost.
			err = c.lanes.CopyRecordsOf(ctx, name)
		}
		var size func(wire.LaneID) uint64
		if err == nil {
			size, err = c.sureSizes()
		}
		if err == nil {
			c.change(func(state rules.State) kv.Txn { return state.NoteCopied(size, name) })
		}
		errs = errors.Join(errs, err)
	}
	return errs
}

// noteContradiction acts on proof that a state lacks something which a majority has signed, and returns an error that says so.
// The history is lost only if no absent replica can bring that back.
func (g *guard) noteContradiction(state rules.State, why string) error {
	if !state.LacksAReplica() {
		return g.recordRollback(why)
	}
	g.change(func(rules.State) kv.Txn { return rules.NoteBehind() })
	return fmt.Errorf("these disks are old copies (%s): start %s, on its own disk", why, strings.Join(state.AbsentReplicas(), ", "))
}
