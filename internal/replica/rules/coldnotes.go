package rules

import (
	"maps"
	"slices"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// A replica that catches up takes over, with its sources' history, what they have noted about that history. Otherwise
// replacing the disks one at a time would make the replicas forget that it is in doubt.

// ColdNotes are what a replica has noted about cold starts.
type ColdNotes struct {
	rolledBack  bool
	established bool // see [State.isEstablished]
	inDoubt     bool
	began       uint64 // see [State.noteBegan]; 0 if there is no such note
	reminders   []string
	awaitedTaps []string      // see [State.AwaitsRecords]
	absent      []string      // see [State.AbsentReplicas]
	reopened    []wire.LaneID // see [State.isReopened]
	lanes       []ClosedLane  // each with its size at a cold start, and the date of that or 0
}

func (n *ColdNotes) Code(c *canon.Coder) {
	c.Bool(&n.rolledBack)
	c.Bool(&n.established)
	c.Bool(&n.inDoubt)
	c.U64(&n.began)
	canon.List(c, &n.reminders, func(name *string, c *canon.Coder) { c.Name(name) })
	canon.List(c, &n.awaitedTaps, func(name *string, c *canon.Coder) { c.Name(name) })
	canon.List(c, &n.absent, func(name *string, c *canon.Coder) { c.Name(name) })
	canon.List(c, &n.reopened, (*wire.LaneID).Code)
	canon.List(c, &n.lanes, (*ClosedLane).code)
}

// IsSure reports whether the replica has a history, and no doubt of it.
func (n *ColdNotes) IsSure() bool { return n.established && !n.inDoubt }

// ColdNotes returns this replica's.
func (s State) ColdNotes() *ColdNotes {
	n := &ColdNotes{rolledBack: lostKey.exists(s), inDoubt: s.DoubtsItsDisk(), began: beganKey.get(s)}
	n.established, n.absent, n.reopened = s.isEstablished(), s.AbsentReplicas(), reopened.lanes(s)
	n.reminders = slices.DeleteFunc(s.mayRemind(), func(name string) bool { return !s.HasReminded(name) })
	n.awaitedTaps = slices.DeleteFunc(s.tapsInService(), func(tap string) bool { return !s.AwaitsRecords(tap) })
	for _, id := range coldSizes.lanes(s) {
		n.lanes = append(n.lanes, ClosedLane{Lane: id, Epoch: coldEpochs.at(id).get(s), Size: coldSizes.at(id).get(s)})
	}
	return n
}

// Inherit returns the change that adds what other replicas have noted. It takes the word of as many as two majorities share, so
// that one of four or six cannot put a history in doubt. A sound disk is not marked as rolled back, since it may be the one that is not.
func (s State) Inherit(sources []ColdNotes) (change kv.Txn) {
	enough, rolledBack := s.Accord.Overlap(), 0
	sizes, epochs := map[wire.LaneID][]uint64{}, map[wire.LaneID][]uint64{}
	var began []uint64
	for _, n := range sources {
		if n.began > 0 {
			began = append(began, n.began)
		}
		if n.rolledBack {
			rolledBack++
		}
		own := map[wire.LaneID]ClosedLane{}
		for _, l := range n.lanes {
			own[l.Lane] = l
		}
		for id, l := range own {
			sizes[id], epochs[id] = append(sizes[id], l.Size), append(epochs[id], l.Epoch)
		}
	}
	if rolledBack >= enough && !s.IsWhole() {
		change = RecordRollback("the replicas from which this one was filled had found so")
	}
	slices.Sort(began)
	if len(began) >= enough {
		change.Put = append(change.Put, s.noteBegan(began[enough-1])...)
	}
	change.Put = append(change.Put, s.inheritDoubt(sources)...)
	for _, name := range s.mayRemind() {
		others := slices.DeleteFunc(slices.Clone(sources), func(n ColdNotes) bool { return !slices.Contains(n.reminders, name) })
		if len(others) >= enough {
			change.Put = append(change.Put, s.NoteReminder(name).Put...)
		}
	}
	for _, tap := range s.tapsInService() {
		heard := func(n ColdNotes) bool { return !slices.Contains(n.awaitedTaps, tap) }
		if since := coldTap(tap); len(slices.DeleteFunc(slices.Clone(sources), heard)) >= enough && !since.exists(s) {
			change.Put = append(change.Put, s.stamp(since))
		}
	}
	for _, id := range slices.SortedFunc(maps.Keys(sizes), wire.LaneID.Compare) {
		if n, _ := s.Accord.Directory().Node(id.Tap); len(sizes[id]) < enough || n.Role != wire.Tap || id.Number > s.LatestLane(id.Tap) {
			continue
		}
		slices.Sort(sizes[id])
		size := sizes[id][len(sizes[id])-enough]
		if was, noted := coldSizes.at(id).lookup(s); !noted || size > was {
			change.Put = append(change.Put, coldSizes.at(id).entry(size))
		}
		slices.Sort(epochs[id])
		if epoch := epochs[id][len(epochs[id])-enough]; epoch > coldEpochs.at(id).get(s) {
			change.Put = append(change.Put, coldEpochs.at(id).entry(epoch))
		}
	}
	return change
}

// inheritDoubt is the part of [State.Inherit] that keeps a rollback from being ruled out too soon.
//
// If the sources are only half of the replicas, one's word is enough that a replica is awaited, since the other may have
// been cut off from all that has happened. A liar gains nothing, as no majority could do without it then.
func (s State) inheritDoubt(sources []ColdNotes) (notes []kv.Entry) {
	count := func(says func(ColdNotes) bool) int {
		return len(slices.DeleteFunc(slices.Clone(sources), func(n ColdNotes) bool { return !says(n) }))
	}
	enough, forAbsence := s.Accord.Overlap(), s.Accord.Overlap()
	if len(sources) < s.Accord.Majority() {
		forAbsence = 1
	}
	for _, name := range s.Accord.Directory().NamesSince(wire.Replica, s.LastSealed()+1) {
		if count(func(n ColdNotes) bool { return slices.Contains(n.absent, name) }) >= forAbsence {
			notes = append(notes, noteAbsent(name)...)
		}
	}
	inDoubt := len(notes) > 0 || count(func(n ColdNotes) bool { return n.inDoubt }) >= enough
	if inDoubt { // Such sources vouch for nobody, so a replica that is starting goes on to note a cold start of its own.
		notes = append(notes, s.beginDoubt()...)
	}
	holders := map[wire.LaneID]int{}
	for _, n := range sources {
		for _, id := range slices.Compact(slices.SortedFunc(slices.Values(n.reopened), wire.LaneID.Compare)) {
			holders[id]++
			if holders[id] == enough && !s.isReopened(id) && s.LaneClaim(id) != nil {
				notes = append(notes, reopened.at(id).entry(""))
			}
		}
	}
	return notes
}

// mayRemind names the nodes that a cold start may wait for, with the taps that are retired only from a later epoch.
func (s State) mayRemind() []string {
	names := s.tapsInService()
	for _, n := range s.Accord.Directory().StayingNodes() {
		if !slices.Contains(names, n.Name) {
			names = append(names, n.Name)
		}
	}
	return names
}
