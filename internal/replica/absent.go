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
	"github.com/tapseal/tapseal/internal/replica/lanes"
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
	v := state.Recovery(func(name string) (word recovery.Word) {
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
	}, func(id wire.LaneID) uint64 { return sizes[id] })
	v.Waited = r.uptime()
	may := len(v.Waits(recovery.JoinWithoutAReplica)) == 0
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
		if err == nil {
			c.change(func(state rules.State) kv.Txn { return state.NotePresent(name) })
		}
		errs = errors.Join(errs, err)
	}
	return errs
}

// slotWaits returns the replicas without which this one decides no slot, or none. They are among [guard.sealWaits].
func (g *guard) slotWaits(state rules.State) []recovery.Wait {
	if !state.LacksAReplica() {
		return nil
	}
	return g.view(state).Waits(recovery.Decide)
}

// checkMayDecide returns an error unless this replica may endorse or cosign a value.
func (g *guard) checkMayDecide(state rules.State, value []byte) error {
	if waits := g.slotWaits(state); len(waits) > 0 && !state.ReplacesAnAbsentReplica(value) {
		return fmt.Errorf("%w: most replicas have restarted together, so nothing is decided until they have heard from %s: "+
			"start it, on an empty folder if its disk is lost, or replace its key",
			rules.ErrNotYet, strings.Join(recovery.Names(waits), ", "))
	}
	return nil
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

// checkMayCommit returns an error while an absent replica may bring a seal that would displace new records.
func (g *guard) checkMayCommit(state rules.State) error {
	if !state.LacksAReplica() {
		return nil
	}
	if v := g.view(state); len(v.Waits(recovery.Commit)) > 0 {
		return fmt.Errorf("most replicas have restarted together, and their disks may be old copies: taking no records until they have heard from %s",
			listWaits(v, recovery.Commit))
	}
	return nil
}

// checkClaim is like checkMayCommit, for a claim to a lane. A tap that was cut off may repeat a claim that it made in a
// wait which the disks have forgotten. So a new lane's date must be no earlier than this replica's start.
func (g *guard) checkClaim(state rules.State, id wire.LaneID) error {
	if err := g.checkMayCommit(state); err != nil {
		return fmt.Errorf("%w: %w", rules.ErrNotYet, err)
	}
	if state.LacksAReplica() && !state.IsClaimed(id) && id.Number < wire.DatedLane(state.Wall.Add(-g.uptime())) {
		return rules.ErrConflict
	}
	return nil
}

// checkMayGoOn returns an error if an absent replica may bring a seal that would displace one lane's new records. It
// ends the lane once the nodes that could rule that out have had time to speak.
func (g *guard) checkMayGoOn(state rules.State, id wire.LaneID) error {
	if !state.LacksAReplica() || state.IsOfTheWait(id) {
		return nil
	}
	switch v := g.view(state); {
	case !v.MayHaveMissedASeal(id.Tap):
		return nil
	case v.Waited < recovery.ReminderWait:
		return errors.New("waiting to hear whether the lane can go on")
	}
	return lanes.ErrMustEnd
}

// checkHasEveryVerdict returns an error while an absent replica may have verdicts that this one has forgotten. A reader would
// take them for pending, and might miss a violation.
func (g *guard) checkHasEveryVerdict(state rules.State) error {
	if waits := g.slotWaits(state); len(waits) > 0 {
		return fmt.Errorf("most replicas have restarted together, so they may lack verdicts until they have heard from %s",
			strings.Join(recovery.Names(waits), ", "))
	}
	return nil
}
