package replica

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/replica/recovery"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// Nothing is shown or confirmed until a node outside the replicas could give it back. A reminder proves only how far the
// seals had come a moment ago. So the offices and the checkers get recent facts in the answers to their reminders, and
// keep them: see [ledger.Spares]. No reminder of theirs counts with a process until they have handed the copies back.

// takeSpares saves the facts that come with a reminder, and returns the answer if more must come first. It takes them
// only after a cold start, since they pass no quota.
func (s *service) takeSpares(ctx context.Context, given *pb.Spares) (*pb.Spares, error) {
	if len(given.GetFacts()) > quorum.MaxBatch {
		return nil, errBatch
	}
	if s.local().DoubtsItsDisk() {
		for _, data := range given.GetFacts() { // Each may need the one before it.
			if err := s.takeSpare(ctx, data); err != nil {
				return nil, err
			}
		}
	}
	if given == nil || !given.Owed && reaches(given.Cursor, s.runID) {
		return nil, nil
	}
	return &pb.Spares{Cursor: s.cursorAt(0), Owed: true}, nil
}

// takeSpare passes over one that is false, since a lying replica may have listed it.
func (s *service) takeSpare(ctx context.Context, data []byte) error {
	state := s.local()
	f, bundle, err := evidence.ParseSpare(data)
	if err != nil {
		return nil
	}
	if seal, ok := f.(*wire.Published); ok { // If it is lost, so are its records, and the replicas must stop.
		err := s.reminders.checkReminder(ctx, &wire.Reminder{Seal: seal})
		if errors.Is(err, rules.ErrRejected) {
			return nil
		}
		return err
	}
	data = wire.Marshal(f)
	if !state.Lacks(f) || !state.TakesSpare(f, len(s.guard.waits(state, recovery.Audit)) == 0) || state.Wanted(data) == nil {
		return nil
	}
	if chunks := rules.ChunksOf(f); chunks != nil {
		if !slices.Equal(chunks, []wire.Hash{sha256.Sum256(bundle)}) {
			return nil
		}
		if _, err := s.lanes.PutBlobs(ctx, lanes.Permanent, bundle); err != nil {
			return err
		}
	}
	return s.copier.savePage(ctx, rpc.Caller(ctx).Name, [][]byte{data})
}

// listSpares returns those that the caller lacks. If there are none, it holds the call until the notice or the bookmark is
// replaced, or for a little longer than that should take. The notice is nil for no wait.
func (s *service) listSpares(ctx context.Context, known *pb.Spares, n *notice, newBookmark <-chan struct{}) (listed *pb.Spares) {
	failing := known.GetFailing()
	for revision, over := s.revisionAt(known.GetCursor()), time.After(quorum.PollHold+rules.TickEvery); ; {
		var changed <-chan struct{}
		state := s.local()
		if known != nil {
			if last := state.LastFailing(); last > failing {
				failing, revision = last, 0
			}
			listed, changed = &pb.Spares{Failing: failing}, state.View.Changed()
			listed.Facts, revision = state.SparesPage(revision, failing)
			listed.Cursor = s.cursorAt(revision)
		}
		if n == nil || s.isAwaited(known, listed) {
			s.attachBundles(ctx, listed)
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

// isAwaited reports whether somebody may be waiting for the caller to sync a listing, given the one that it had.
func (s *service) isAwaited(known, listed *pb.Spares) bool {
	return len(listed.GetFacts()) > 0 || known != nil && s.revisionAt(known.Cursor) < s.local().RevisionOfDecisions()
}

// attachBundles gives each certificate of a bundle in a listing that bundle, as far as one more page has room, the latest
// first. Any other epoch would be archived again after a restore, with the same verdicts.
func (s *service) attachBundles(ctx context.Context, listed *pb.Spares) {
	room := evidence.MaxPageBytes
	for i, data := range slices.Backward(listed.GetFacts()) {
		if isVote(data) {
			continue
		}
		f, _ := evidence.ParseFact(data)
		if chunks := rules.ChunksOf(f); len(chunks) == 1 && s.lanes.BlobSize(lanes.Permanent, chunks[0]) < room {
			bundle, err := s.lanes.Blob(ctx, lanes.Permanent, chunks[0])
			if spare := evidence.SpareWithBundle(data, bundle); err == nil && len(spare) <= room {
				listed.Facts[i], room = spare, room-len(spare)
			}
		}
	}
}

// show returns nil once a state may be shown to another node: a majority has saved its facts, and an office or a checker
// has a copy of its decisions.
func (c *copier) show(ctx context.Context, state rules.State) error {
	if err := c.spread(ctx, state); err != nil {
		return err
	}
	return c.guard.awaitShown(ctx, state)
}

// awaitShown returns nil once an office or a checker has a copy of a state's decisions. Every tap asks at the same moment,
// so they share one wait.
func (g *guard) awaitShown(ctx context.Context, state rules.State) error {
	if state.RevisionOfDecisions() <= g.shown.Load() {
		return nil
	}
	return g.showing.do(ctx, func(ctx context.Context) error {
		revision := g.local().RevisionOfDecisions()
		if err := g.awaitCopies(ctx, recovery.Show, revision); err != nil {
			return err
		}
		g.shown.Store(revision)
		return nil
	})
}

// noteSpared is the task that saves which decisions have copies, so that a restart can show them while no office or checker answers.
func (g *guard) noteSpared(_ context.Context, state rules.State) error {
	revision := state.RevisionOfDecisions()
	if revision > 0 && len(g.waits(state, recovery.Show, func(v *recovery.View) { v.Revision = revision })) == 0 {
		g.change(func(state rules.State) kv.Txn { return state.NoteSpared(revision) })
	}
	return nil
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
// All that need a spare wait, but for those that a running node makes or passes on, and gets the spare of in a moment.
func (g *guard) confirm(ctx context.Context, encoded [][]byte) error {
	var filed []wire.Fact
	for _, data := range slices.DeleteFunc(slices.Clone(encoded), isVote) { // Those come by the thousand.
		switch f, _ := evidence.ParseFact(data); f.(type) {
		case nil, *evidence.Probe, *evidence.ProbeReport, *evidence.Incident, *evidence.Exhibit, *evidence.Certificate:
		default:
			if evidence.NeedsSpare(f) {
				filed = append(filed, f)
			}
		}
	}
	return g.awaitCopies(ctx, recovery.Confirm, g.local().RevisionOf(filed...))
}
