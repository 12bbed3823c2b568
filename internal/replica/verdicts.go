package replica

import (
	"bytes"
	"context"
	"maps"
	"time"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// verdictsLast is how long one answer to Verdicts serves all the taps that ask.
const verdictsLast = time.Second

// A verdictCache holds the recent answers to Verdicts.
type verdictCache struct {
	mu      sleep.Mutex // held while an answer is made, so that this work takes at most one core
	byEpoch map[uint64]cachedVerdicts
}

type cachedVerdicts struct {
	reasons []byte
	made    time.Time
}

// Verdicts needs no quorum, because the tap asks every replica.
func (s service) Verdicts(ctx context.Context, req *pb.Epoch) (*pb.Data, error) {
	reasons, err := s.reasons(ctx, req.Epoch)
	if err != nil {
		return nil, toStatus(err)
	}
	list := &wire.VerdictList{Epoch: req.Epoch, Reasons: reasons}
	s.self.Sign(list)
	return &pb.Data{Data: wire.Marshal(list)}, nil
}

// reasons returns an epoch's verdicts so far, a byte each.
func (s service) reasons(ctx context.Context, epoch uint64) ([]byte, error) {
	// Taps keep asking about old epochs, and nearly all of those need not be read.
	if archive := s.local().Archive(epoch); archive != nil {
		if v := archive.Summary.Verdicts(); v.Match == v.Challenges {
			return bytes.Repeat([]byte{byte(evidence.Replayed)}, int(v.Match)), nil
		}
	}
	c := &s.verdicts
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.byEpoch, func(_ uint64, v cachedVerdicts) bool { return time.Since(v.made) > verdictsLast })
	if v, ok := c.byEpoch[epoch]; ok {
		return v.reasons, nil
	}
	challenges, err := s.challenges(ctx, s.local(), epoch)
	if err != nil {
		return nil, err
	}
	reasons := make([]byte, len(challenges))
	for i := range reasons {
		reasons[i] = byte(challenges[i].Verdict())
	}
	if c.byEpoch == nil {
		c.byEpoch = map[uint64]cachedVerdicts{}
	}
	c.byEpoch[epoch] = cachedVerdicts{reasons, time.Now()}
	return reasons, nil
}

// challenges returns a drawn epoch's challenges with their votes. It does not prove them, since draws wait for that work.
func (r *replica) challenges(ctx context.Context, state rules.State, epoch uint64) ([]evidence.Challenge, error) {
	if state.Archive(epoch) == nil {
		return state.Challenges(epoch), state.CheckUnderReview(epoch)
	}
	bundle, err := r.bundle(ctx, state, epoch)
	if err != nil {
		return nil, err
	}
	return bundle.Challenges, nil
}

// endChallenges returns the task that proposes verdicts for the challenges on which two checkers agree.
func (r *replica) endChallenges() task {
	var due wait
	return func(ctx context.Context, state rules.State) error {
		itsTurn := false
		for _, slot := range state.OpenSlots() {
			if slot.Matter != evidence.Endings {
				continue
			}
			endings := r.counts.Get(state, slot.Epoch).Endings
			if len(endings) == 0 {
				continue
			}
			if !itsTurn && !due.isOver(slot, r.turn(lastSealer(state))) {
				break
			}
			itsTurn = true // for the whole of a backlog
			if err := r.decide(ctx, slot, endings.Marshal()); err != nil {
				return err
			}
		}
		return nil
	}
}

// awaitEndings waits for the verdicts that a state's votes have made due, in the epochs from first to last: two equal
// votes and no verdict would puzzle a reader. It does not wait for later votes, since on a busy site some verdict is
// always due. Nor does it wait long, since a liar may stall a slot.
func (r *replica) awaitEndings(ctx context.Context, asked rules.State, first, last uint64) rules.State {
	ctx, cancel := context.WithTimeout(ctx, 2*takeOver)
	defer cancel()
	state := asked
	for _, slot := range asked.OpenSlots() {
		if slot.Matter == evidence.Endings && first <= slot.Epoch && slot.Epoch <= last {
			due := r.counts.Get(asked, slot.Epoch).Endings
			state, _ = r.await(ctx, state, func(state rules.State) bool { return state.HasEnded(slot.Epoch, due) })
		}
	}
	return state
}
