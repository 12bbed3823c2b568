package replica

import (
	"context"
	"slices"
	"time"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/recovery"
	"github.com/tapseal/tapseal/internal/replica/rules"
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
			return err != nil || !s.local().TakesSpare(f, len(s.guard.waits(s.local(), recovery.Audit)) == 0)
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

// listSpares returns those that the caller lacks. If there are none, it holds the call until the notice or the bookmark is
// replaced, or for a little longer than that should take. The notice is nil for no wait.
func (s *service) listSpares(ctx context.Context, known *pb.Spares, n *notice, newBookmark <-chan struct{}) (listed *pb.Spares) {
	failing := known.GetFailing()
	for revision, over := s.revisionAt(known.GetCursor()), time.After(quorum.PollHold+rules.TickEvery); ; {
		var changed <-chan struct{}
		if state := s.local(); known != nil {
			if last := state.LastFailing(s.bundler.counts); last > failing {
				failing, revision = last, 0
			}
			listed, changed = &pb.Spares{Failing: failing}, state.View.Changed()
			listed.Facts, revision = state.SparesPage(revision, failing)
			listed.Cursor = s.cursorAt(revision)
		}
		if n == nil || len(listed.GetFacts()) > 0 {
			return listed
		}
		select {
		case <-changed:
			continue
		case <-n.replaced:
		case <-newBookmark:
		case <-over:
		case <-ctx.Done():
		}
		return listed
	}
}

// awaitCopies returns nil once the facts up to a revision have the copies that an action needs.
func (g *guard) awaitCopies(ctx context.Context, a recovery.Action, revision uint64) error {
	if revision == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, recovery.ReminderWait+2*rules.TickEvery)
	defer cancel()
	waits := g.awaitWords(ctx, a, func(v *recovery.View) { v.Revision = revision })
	// A node that stays in touch, and yet takes no copy, holds nothing up for longer than a dead one.
	return waitError(slices.DeleteFunc(waits, func(w recovery.Wait) bool { return w.Reason == recovery.LacksACopy }))
}

// confirm returns nil once some encoded facts that a caller has had saved are safe from a restore of the replicas.
// Only those wait that a person files. A node that saves a fact of its own is running, and gets the spare in a moment.
func (g *guard) confirm(ctx context.Context, encoded [][]byte) error {
	var filed []wire.Fact
	for _, data := range slices.DeleteFunc(slices.Clone(encoded), isVote) { // Those come by the thousand.
		switch f, _ := evidence.ParseFact(data); f.(type) {
		case *wire.Order, *evidence.Note, evidence.CaseFact, *evidence.Withdrawal:
			filed = append(filed, f)
		}
	}
	return g.awaitCopies(ctx, recovery.Confirm, g.local().RevisionOf(filed...))
}
