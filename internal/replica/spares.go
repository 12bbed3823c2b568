package replica

import (
	"context"
	"slices"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/evidence"
)

// A reminder proves how far the seals had come, and nothing of the facts since. So the offices and the checkers get
// those in the answers to their reminders, and keep them: see [ledger.Spares]. No reminder of theirs counts with a
// process until they have handed the copies back.

// takeSpares saves the facts that come with a reminder, and returns the answer if more must come first. It takes them
// only after a cold start, since they pass no quota.
func (s *service) takeSpares(ctx context.Context, given *pb.Spares) (*pb.Spares, error) {
	caller := rpc.Caller(ctx)
	if len(given.GetFacts()) > 0 && s.local().DoubtsItsDisk() {
		facts := slices.DeleteFunc(slices.Clone(given.Facts), func(data []byte) bool {
			f, err := evidence.ParseFact(data)
			return err != nil || !s.local().TakesSpare(f, caller.Role, s.guard.mayReveal(s.local()))
		})
		if err := s.copier.savePage(ctx, caller.Name, facts); err != nil {
			return nil, err
		}
	}
	if given == nil || !given.Owed && reaches(given.Cursor, s.runID) {
		return nil, nil
	}
	return &pb.Spares{Cursor: s.cursorAt(0), Owed: true}, nil
}

// listSpares returns those that the caller lacks. If there are none, it holds the call for a while, or until a notice
// is replaced or there is a new pledge. The notice is nil for no wait.
func (s *service) listSpares(ctx context.Context, req *pb.Reminder, n *notice) (listed *pb.Spares) {
	known, failing := req.Spares, req.Spares.GetFailing()
	for revision, over := s.revisionAt(known.GetCursor()), sleep.NextBeat(quorum.PollHold); ; {
		var changed <-chan struct{}
		if state := s.local(); known != nil {
			if last := state.LastFailing(s.bundler.counts); last > failing {
				failing, revision = last, 0
			}
			listed, changed = &pb.Spares{Failing: failing}, state.View.Changed()
			listed.Facts, revision = state.SparesPage(rpc.Caller(ctx).Role, revision, failing)
			listed.Cursor = s.cursorAt(revision)
		}
		if n == nil || len(listed.GetFacts()) > 0 || s.local().Pledge() > req.Pledge {
			return listed
		}
		select {
		case <-changed:
			continue
		case <-n.replaced:
		case <-over:
		case <-ctx.Done():
		}
		return listed
	}
}
