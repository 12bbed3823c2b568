package replica

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"time"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// verdictsLast is how long one answer to Verdicts serves all the taps that ask.
const verdictsLast = time.Second

// A verdictCache holds the recent answers to Verdicts about archived epochs.
type verdictCache struct {
	mu      sleep.Mutex // held while an answer is made, so that this work takes at most one core
	byEpoch map[uint64]cachedVerdicts
}

type cachedVerdicts struct {
	reasons []byte
	made    time.Time
}

// Verdicts needs no quorum, because the tap asks every replica.
func (s *service) Verdicts(ctx context.Context, req *pb.Epoch) (*pb.Data, error) {
	reasons, err := s.reasons(ctx, req.Epoch)
	if err := cmp.Or(err, s.guard.awaitShown(ctx, s.local())); err != nil {
		return nil, toStatus(err)
	}
	list := &wire.VerdictList{Epoch: req.Epoch, Reasons: reasons}
	s.self.Sign(list)
	return &pb.Data{Data: wire.Marshal(list)}, nil
}

// reasons returns an epoch's verdicts so far, a byte each.
func (s *service) reasons(ctx context.Context, epoch uint64) ([]byte, error) {
	if state := s.local(); state.CheckUnderReview(epoch) == nil {
		return s.bundler.counts.Get(state, epoch).Reasons, nil
	}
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
	challenges, err := s.bundler.challenges(ctx, s.local(), epoch)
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
