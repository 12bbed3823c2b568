package replica

import (
	"errors"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// errUnclaimed means that a kept lane follows one whose claim is lost, since the tap never used it. The tap claims that
// number again once it is told to leave its lane.
var errUnclaimed = errors.New("an earlier lane has no claim")

// takeBack stores the records that a tap has sent with its reminder, and returns the next that it should send, or nil.
// rules/takeback.go says which those are.
func (r *reminders) takeBack(tap string, kept []*pb.KeptLane) (*pb.WantedRecords, error) {
	for _, k := range kept {
		claim, head, state := new(wire.LaneClaim), new(wire.Head), r.local()
		if wire.Unmarshal(k.Claim, claim) != nil || claim.Lane.Tap != tap {
			return nil, rejected(errors.New("that is no claim of the caller's"))
		}
		id := claim.Lane
		if state.LatestLane(tap) == 0 && k.Size > 0 { // The copies are from before any replica had heard of the tap.
			r.change(func(state rules.State) kv.Txn { return state.AwaitRecordsOf(tap) })
			state = r.local()
		}
		if !state.MayBeClaimed(id) && state.AwaitsRecords(tap) {
			return nil, errUnclaimed
		}
		if state.MayBeClaimed(id) && !state.IsClaimed(id) {
			if state.AwaitsRecords(tap) { // The limit on new lanes is not for those that were opened long ago.
				r.save(state.Wanted(k.Claim))
			} else {
				r.copier.admit(tap, [][]byte{k.Claim})
			}
			if err := r.store.Sync(); err != nil {
				return nil, err
			}
			state = r.local()
		}
		if k.Live && state.AwaitsRecords(tap) {
			r.change(func(state rules.State) kv.Txn { return state.NoteLiveEnd(id, k.Size, r.laneSize(id)) })
			if err := r.store.Sync(); err != nil {
				return nil, err
			}
		}
		size := state.SizeToTakeBack(claim, k.Committed, k.Size)
		if size == 0 || r.lanes.HasAtLeast(id, size) {
			continue
		}
		if wire.Unmarshal(k.Head, head) == nil && head.Lane == id {
			sound, err := r.lanes.TakeBack(head, k.Records)
			if err != nil && state.AwaitsRecords(tap) {
				return nil, err
			} else if err != nil || !sound {
				continue
			}
		}
		if held := r.laneSize(id); k.From <= held && held < size {
			return &pb.WantedRecords{Lane: id.Number, From: held, Size: size}, r.lanes.Err()
		}
	}
	return nil, r.lanes.Err() // Sizes read as 0 if the lanes have failed meanwhile.
}
