package replica

import (
	"context"
	"crypto/rand"
	"errors"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// StandBy runs this replica's stopwatch for the reveal deadlines (see rules/lapse.go), and tells the tap what this
// replica holds. The tap believes only what a majority tells it.
func (s *service) StandBy(ctx context.Context, req *pb.Data) (*pb.StandByReply, error) {
	state, tap := s.local(), rpc.Caller(ctx).Name
	s.observer.Called(tap, s.uptime())
	if err := s.guard.checkReady(); err != nil {
		return nil, toStatus(err)
	}
	var standby wire.Standby
	if len(req.Data) > 0 {
		if wire.Unmarshal(req.Data, &standby) != nil || standby.Signer != tap || standby.Verify(state.Accord) != nil {
			return nil, toStatus(rejected(errors.New("not a standby that the caller signed")))
		}
	}
	var nonce wire.Hash
	rand.Read(nonce[:])
	prompt := s.revealer.stopwatch.StandBy(s.uptime(), tap, standby, nonce)
	if prompt && len(req.Data) == 0 && state.IsRecording(s.fencer.lastHeard(), tap) {
		state = s.holdStandby(ctx, state, tap)
		if err := s.guard.checkReady(); err != nil {
			return nil, toStatus(err)
		}
	}
	progress := s.progress(state)
	reply := &pb.StandByReply{Progress: progress.Message(), Nonce: nonce[:], Revealed: progress.revealed}
	reply.Prompt, reply.Unfetched = prompt, s.revealer.stopwatch.Unfetched(s.uptime())
	reply.Progress.Upgraded = s.upgraded.Load()
	reply.LostOpening = s.losses.first(state.LastArchived())
	reply.OrdinaryOpening, reply.RoomBeyond = s.divideRoom(state)
	reply.Withdrawals = progress.withdrawals
	reply.Extension = s.herald.word()
	return reply, nil
}

// divideRoom divides this replica's room for openings, so that clients cannot fill its disk. Half is for the samples of the
// epochs that can be opened at once, which gives a size at which all their openings fit. The taps share the other half,
// for what exchanges have beyond that size.
func (s *service) divideRoom(state rules.State) (ordinary, beyond uint64) {
	p, half := s.progress(state), s.lanes.RoomForOpenings()/2
	epochs := min(p.Sealed+1-p.Settled, rules.InFlight)
	return half / max(epochs*p.samples, 1), half / uint64(max(len(state.Accord.InForce(p.Sealed+1).Names(wire.Tap)), 1))
}

// holdStandby waits for news to give a tap that offers no draw. It answers all the taps together,
// and soon enough that none seems to be away.
func (s *service) holdStandby(ctx context.Context, state rules.State, tap string) rules.State {
	known := s.timeless(state)
	told := known.Message()
	told.Upgraded = s.upgraded.Load()
	if !rpc.Knows(ctx, told) {
		return state
	}
	for due := sleep.NextBeat(3 * wire.StandbyEvery); ; state = s.local() {
		if due == nil || s.timeless(state) != known {
			return state
		}
		select {
		case <-state.View.Changed():
		case <-due:
			due = nil
		case <-ctx.Done():
			return state
		}
		s.observer.Held(tap, s.uptime())
	}
}
