package relay

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// Vaults cannot tell from their own disks what they should hold: an old copy looks sound, and a write that was cut short
// looks like one that was lost. So each frame comes with a note from its gateway, of how far the vaults have confirmed
// that connection. The tap keeps the latest, and hands it back to any vault that asks. It never reads a note, and sends
// none outward.
//
// The notes of the tap's earlier runs are lost. For those lanes it hands back the last frame that the replicas hold.

const (
	maxNote = 1 << 10
	// Of the notes that have been replaced but are worth keeping, and of all notes, the oldest go beyond these numbers.
	maxCheckpoints = 64
	maxNotes       = 512

	askEarlierEvery = time.Second
)

type note struct {
	conn       link.ConnID
	data       []byte
	admitted   uint64 // the lane's highest exchange number at the time
	checkpoint bool
}

// notes has its own lock, since every frame takes it.
type notes struct {
	mu       sync.Mutex
	complete map[wire.LaneID]bool // has every lane that the tap has opened, until it is closed and settled
	list     []note               // by the time of their connections' first notes or checkpoints
	first    uint64               // the first lane that this run opened, or 0
	earlier  []*pb.LastFrame      // of the unsettled lanes before that
	known    bool                 // a majority has said what those are
	settled  *wire.Seal           // or nil
}

// BeginLane must be called before any frame of a lane is noted.
func (r *Relay) BeginLane(lane wire.LaneID) {
	n := &r.notes
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.complete == nil {
		n.complete, n.first = map[wire.LaneID]bool{}, lane.Number
	}
	n.complete[lane] = true
}

// NoteStored keeps the note that came with a frame, in place of its connection's last one, or with checkpoint beside it.
// admitted is the highest exchange number in the lane so far.
func (r *Relay) NoteStored(conn link.ConnID, admitted uint64, data []byte, checkpoint bool) {
	n := &r.notes
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(data) > maxNote {
		n.complete[conn.Lane] = false
		return
	}
	latest := note{conn: conn, data: data, admitted: admitted}
	i := slices.IndexFunc(n.list, func(old note) bool { return old.conn == conn && !old.checkpoint })
	if i >= 0 && !checkpoint {
		n.list[i] = latest
		return
	}
	if i >= 0 {
		n.list[i].checkpoint = true
	}
	n.list = append(n.list, latest)
	var checkpoints []int
	for i := range n.list {
		if n.list[i].checkpoint {
			checkpoints = append(checkpoints, i)
		}
	}
	if len(checkpoints) > maxCheckpoints {
		n.list = slices.Delete(n.list, checkpoints[0], checkpoints[0]+1)
	} else if len(n.list) > maxNotes {
		n.complete[n.list[0].conn.Lane] = false
		n.list = slices.Delete(n.list, 0, 1)
	}
}

// forget drops what no draw can need, now that a seal is settled and no longer held.
func (n *notes) forget(seal *wire.Seal) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.settled = seal
	maps.DeleteFunc(n.complete, func(lane wire.LaneID, _ bool) bool { return seal.ClosedEarlier(lane) })
	n.list = slices.DeleteFunc(n.list, func(old note) bool {
		e := seal.Entry(old.conn.Lane)
		return seal.ClosedEarlier(old.conn.Lane) || e != nil && (e.Closed || old.admitted < e.Head.Counters.Oldest)
	})
}

// followEarlier keeps the last frames of the earlier runs' lanes up to date, until all are settled.
func (r *Relay) followEarlier(ctx context.Context) {
	n := &r.notes
	for pause := time.Duration(0); sleep.For(ctx, pause); {
		n.mu.Lock()
		request := &pb.LastFramesRequest{Below: n.first}
		n.mu.Unlock()
		call, cancel := context.WithTimeout(ctx, wire.StandbyWithin)
		ask := func(ctx context.Context, replica pb.ReplicaClient) (*pb.LastFramesReply, error) {
			return replica.LastFrames(ctx, request)
		}
		replies, err := quorum.CallMajority(call, r.ledger, ask)
		cancel()
		if unsettled := n.hearEarlier(r.self.Name, replies); err == nil && request.Below > 0 && !unsettled {
			return
		}
		pause = askEarlierEvery
		if err != nil { // Vaults that have just started are waiting for this.
			pause = wire.StandbyEvery
		}
	}
}

// hearEarlier takes a majority's replies, or none, and reports whether any has a frame that is not settled. It believes a frame
// that two replicas name, so that no liar can have the vaults report a loss.
func (n *notes) hearEarlier(tap string, replies []*pb.LastFramesReply) (unsettled bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.earlier, n.known = nil, len(replies) > 0
	for i, reply := range replies {
		for _, f := range reply.Frames[:min(len(reply.Frames), maxCheckpoints)] {
			if n.settled != nil && n.settled.Covers(wire.LaneID{Tap: tap, Number: f.Lane}, f.TotalBytes) {
				continue
			}
			same := func(other *pb.LastFrame) bool { return proto.Equal(f, other) }
			seconded := slices.ContainsFunc(replies[:i], func(r *pb.LastFramesReply) bool { return slices.ContainsFunc(r.Frames, same) })
			if (seconded || len(replies) == 1) && !slices.ContainsFunc(n.earlier, same) {
				n.earlier = append(n.earlier, f)
			}
			unsettled = true
		}
	}
	return unsettled
}

// Stored holds a call while it has no news. It does not during a draw, since an open call counts against the quota for
// uploads, nor once the replicas want to hear from the vaults.
func (s service) Stored(ctx context.Context, reminder *pb.Data) (*pb.StoredLanes, error) {
	s.noteShown(rpc.Caller(ctx).Name, reminder.GetData())
	came := time.Now()
	calm := func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.status.Settled >= s.status.Sealed && s.vaultsWanted.Before(came) && time.Since(came) < quorum.StoredHold
	}
	for {
		if reply := s.stored(); !rpc.Knows(ctx, reply) || !calm() || !sleep.Beat(ctx, quorum.PollHold/2) {
			return reply, nil
		}
	}
}

func (s service) stored() *pb.StoredLanes {
	a := s.self.Accord()
	version := a.Version()
	n, reply := &s.notes, &pb.StoredLanes{Amendments: a.AmendmentCount(), Version: version[:]}
	_, reply.InTouch = s.Published()
	reply.Reminder = canon.Encode(s.Memory.Reminder().Code)
	n.mu.Lock()
	defer n.mu.Unlock()
	reply.Earlier, reply.EarlierKnown = n.earlier, n.known
	for id, complete := range n.complete {
		lane := &pb.StoredLane{Number: id.Number, Complete: complete}
		for _, kept := range n.list {
			if kept.conn.Lane == id {
				lane.Notes = append(lane.Notes, kept.data)
			}
		}
		reply.Lanes = append(reply.Lanes, lane)
	}
	return reply
}
