package replica

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/core/canon"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/replica/recovery"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// This file hands out the milestones from which other nodes make their reminders, and checks those. loss.go says why.

// reminders is the part that hears what other nodes remember, and tells the guard.
type reminders struct {
	*base
	guard  *guard
	copier *copier

	notice     atomic.Pointer[notice]
	remindedAt sync.Map // from a node's name to the time of its last reminder that had the latest nonce

	recollections sync.Map      // from a node's name to its last recollection
	triedOmitting time.Duration // in uptime; only mayOmit uses it
}

func newReminders(b *base, g *guard, c *copier) *reminders {
	r := &reminders{base: b, guard: g, copier: c}
	r.notice.Store(&notice{nonce: b.runID, replaced: make(chan struct{})})
	return r
}

func (r *reminders) start(t *tasks) {
	t.repeat("awaiting reminders", rules.TickEvery, r.timeWait)
	t.repeat("signing milestones", 0, r.signMilestones())
	t.repeat("making bookmarks", 0, r.guard.makeBookmark)
	t.repeat("noting spares", rules.TickEvery, r.guard.noteSpared)
	t.run(r.logLoss)
	t.run(r.hintOffices)
}

// A notice is what this replica answers to a reminder. It is never changed.
type notice struct {
	milestone []byte        // nil until this process has signed one
	nonce     uint64        // a reminder that repeats it was sent after the notice was made
	replaced  chan struct{} // closed once there is another notice
}

// renewNotice makes a notice with a new nonce. With no milestone, it keeps the last.
func (r *reminders) renewNotice(milestone []byte) {
	for {
		last, next := r.notice.Load(), &notice{milestone, rand.Uint64() | 1, make(chan struct{})}
		if milestone == nil {
			next.milestone = last.milestone
		}
		if r.notice.CompareAndSwap(last, next) {
			close(last.replaced)
			return
		}
	}
}

// signMilestones returns the task that signs how far the ledger has come, each time that a majority has saved more.
func (r *reminders) signMilestones() task {
	var last *wire.Milestone
	return func(ctx context.Context, state rules.State) error {
		if _, due := r.await(ctx, state, func(s rules.State) bool { return last == nil || s.Reach() != last.Reach }); !due {
			return nil
		}
		state, err := r.copier.read(ctx)
		if err := cmp.Or(err, context.Cause(r.self.Current())); err != nil {
			return err
		}
		last = state.Milestone()
		r.renewNotice(wire.Marshal(last))
		return nil
	}
}

// Remind compares the store with what the caller remembers, and gives it something later to remember.
func (s *service) Remind(ctx context.Context, req *pb.Reminder) (*pb.Reminded, error) {
	caller, heard, notice := rpc.Caller(ctx), s.guard.heard.Load(), s.reminders.notice.Load()
	said := recollection{reminder: new(wire.Reminder), bookmark: s.openBookmark(req.Bookmark), at: time.Now()}
	said.lane, said.size = wire.LaneID{Tap: caller.Name, Number: req.Tap.GetLane()}, req.Tap.GetSize()
	if len(req.Data) > 0 && canon.Decode(req.Data, said.reminder.Code) != nil || req.Tap != nil && caller.Role != wire.Tap ||
		req.Spares != nil && caller.Role == wire.Tap {
		return nil, toStatus(rejected(errors.New("not a reminder that the caller may send")))
	}
	if err := cmp.Or(s.guard.lost(), s.lanes.Err()); err != nil {
		if len(req.Data) > 0 {
			s.reminders.recollections.Store(caller.Name, said)
		}
		return nil, toStatus(err)
	}
	reply, err := s.takeReminder(ctx, req, said)
	if err != nil || reply.Wanted != nil || reply.Spares != nil || len(req.Data) == 0 {
		return reply, toStatus(err)
	}
	word := recovery.Word{
		Remembers: !said.reminder.IsEmpty(), Epoch: said.reminder.Reach().Sealed, KeptRunning: req.KeptRunning,
		Witnessed: req.Witnessed, Synced: s.revisionAt(req.Spares.GetSynced()),
		InTouch: req.Spares != nil && req.Spares.Synced == req.Spares.Cursor,
	}
	if said.bookmark != nil {
		word.Holds = said.bookmark.Count
	}
	s.guard.noteHeard(heard, caller.Name, word)
	if req.Nonce == notice.nonce {
		s.reminders.remindedAt.Store(caller.Name, said.at)
		for _, vault := range s.self.Accord().Directory().StayingNames(wire.Vault) {
			if slices.Contains(req.Tap.GetVaults(), vault) {
				s.guard.noteHeard(heard, vault, recovery.Word{})
			}
		}
	}
	isNews := func(b *bookmark) bool { return req.Bookmark != nil && s.guard.mayGive(b, caller.Name, word.Holds) }
	last := s.guard.bookmark.Load()
	newBookmark := last.replaced
	// Others take each one at once, and taps are many. But vaults count as heard only in a reminder that has the latest nonce.
	if caller.Role == wire.Tap && word.Holds > 0 && !reply.LacksRecords && heard.anyInTouch() && !awaitsVaults(s.local()) {
		newBookmark = nil
	}
	if req.Nonce != notice.nonce || s.local().DoubtsItsDisk() || newBookmark != nil && isNews(last) {
		notice = nil
	}
	reply.Spares = s.listSpares(ctx, req.Spares, notice, newBookmark)
	state, notice := s.local(), s.reminders.notice.Load()
	reply.AwaitsVaults = awaitsVaults(state)
	reply.Milestone, reply.Nonce, reply.InDoubt = notice.milestone, notice.nonce, state.DoubtsItsDisk()
	last = s.guard.bookmark.Load()
	if isNews(last) {
		reply.Bookmark = last.signed
		reply.Hurry = (word.Holds < state.Pledged() || word.Holds == 0) && caller.Role != wire.Tap
	}
	reply.Hurry = reply.Hurry || s.isAwaited(req.Spares, reply.Spares)
	return reply, nil
}

// awaitsVaults reports whether a replica is in doubt, or has never heard of some vault, and so would not wait for it after a cold start.
func awaitsVaults(state rules.State) bool {
	unknown := func(vault string) bool { return !state.HasReminded(vault) }
	return state.DoubtsItsDisk() || slices.ContainsFunc(state.Accord.Directory().StayingNames(wire.Vault), unknown)
}

// takeReminder checks all that a reminder has, and takes what it brings back. The reminder counts unless the answer asks
// for more records or facts.
func (s *service) takeReminder(ctx context.Context, req *pb.Reminder, said recollection) (*pb.Reminded, error) {
	caller, reply := rpc.Caller(ctx).Name, new(pb.Reminded)
	err := s.reminders.checkReminder(ctx, said.reminder)
	if err == nil && len(req.Inclusion) > 0 {
		err = s.reminders.checkInclusion(ctx, req.Inclusion)
	}
	if err == nil && s.guard.heard.Load().said(caller).Heard && s.local().HasNotMade(said.bookmark) {
		err = s.reminders.noteReverted(caller)
	}
	if err == nil && req.Bookmark != nil {
		err = s.guard.takeBookmark(caller, said.bookmark)
	}
	if err == nil && req.Tap != nil {
		reply.Wanted, err = s.reminders.takeBack(caller, req.Tap.Kept)
	}
	if errors.Is(err, errUnclaimed) { // The reminder counts, or no claim might be taken. But the records are still awaited.
		reply.LacksRecords, err = true, nil
	}
	if err == nil {
		reply.Spares, err = s.takeSpares(ctx, req.Spares)
	}
	if err != nil || req.Tap == nil || reply.Wanted != nil || reply.LacksRecords {
		return reply, err
	}
	takenBack := func(state rules.State) kv.Txn { return state.NoteTakenBack(caller, s.laneSize) }
	if len(takenBack(s.local()).DeletePrefix) > 0 {
		s.change(takenBack)
	}
	reply.LacksRecords, err = s.reminders.checkLane(ctx, said.lane, said.size)
	return reply, err
}

// noteHeard notes that a node has found nothing missing.
func (g *guard) noteHeard(heard *hearing, name string, word recovery.Word) {
	if first := heard.note(name, word); first {
		g.change(func(state rules.State) kv.Txn { return state.NoteReminder(name) })
		g.endWaitIfOver()
	} else if g.local().AwaitsReminders() {
		g.endWaitIfOver()
	}
}

// checkReminder compares the store with a reminder. If they differ, it marks the store as rolled back, and returns an
// error that says so. Nobody can stop the replicas on its own word in this way, since a majority of them has signed it.
func (r *reminders) checkReminder(ctx context.Context, reminder *wire.Reminder) error {
	state, foreign := r.local(), slices.ContainsFunc(reminder.Milestones, r.disowns)
	if !foreign && reminder.Reach().Sealed <= state.LastSealed() && state.Contradiction(reminder) == "" {
		return nil
	}
	state, err := r.copier.freshWhileHalted(ctx)
	if err != nil {
		return err
	}
	if _, err := reminder.Verify(state.Accord); err != nil {
		return rejected(err)
	}
	if why := state.Contradiction(state.Believed(reminder)); why != "" {
		return r.guard.noteContradiction(state, why)
	} else if state.Contradiction(reminder) != "" {
		return errDeadKeys
	}
	if foreign {
		return r.guard.recordRollback(rules.SecondGenesis)
	}
	if reminder.Seal != nil && state.Accord.Includes(reminder.Seal.Seal.Version) {
		r.save(reminder.Seal)
	}
	return nil
}

// disowns reports whether this replica has signed a milestone of another founding. A key that it no longer has does not
// count, since that may be stolen.
func (r *reminders) disowns(m wire.Milestone) bool {
	if origin := r.local().Origin(); m.Signer != r.self.Name || origin == 0 || !m.Disowns(origin) {
		return false
	}
	shown := m.Signed
	r.sign(&m)
	return m.Signed == shown
}

// checkInclusion is like checkReminder, for the cosigned root in a proof of inclusion.
func (r *reminders) checkInclusion(ctx context.Context, data []byte) error {
	state, err := r.copier.freshWhileHalted(ctx)
	if err != nil {
		return err
	}
	n := new(evidence.Inclusion)
	if wire.Unmarshal(data, n) != nil || n.Path == nil || n.Verify(state.Accord) != nil {
		return rejected(errors.New("not a proof that a majority has cosigned"))
	}
	why := state.ContradictsCosigned(n.Epoch, n.Path.EpochRoot, n.Path.Cosignatures[0].LogRoot)
	switch {
	case why == "":
		return nil
	case !state.BelievesCosigned(n.Path.Cosignatures):
		return errDeadKeys
	}
	return r.guard.noteContradiction(state, why)
}

var errDeadKeys = rejected(errors.New("it differs from the ledger, but rests on keys that have since been replaced or withdrawn"))

// checkLane reports whether a cold start has left a lane without records that its tap says were committed. The tap
// must then go on in a new lane. Its word gives no finding: only this replica's own bookmarks do.
func (r *reminders) checkLane(ctx context.Context, id wire.LaneID, committed uint64) (lost bool, _ error) {
	// lacks reports whether a state lacks the lane, or has fewer of its records. An open lane has the given size.
	lacks := func(state rules.State, size uint64) bool {
		if closed, ok := state.Closed(id); ok {
			size = closed.Size
		}
		short := id.Number > state.LatestLane(id.Tap) || id.Number > 0 && size < committed
		return short && state.UnheardSinceColdStart(id.Tap, r.laneSize)
	}
	if r.lanes.HasAtLeast(id, committed) && !lacks(r.local(), committed) || !lacks(r.local(), r.laneSize(id)) {
		return false, r.lanes.Err() // Sizes read as 0 if the lanes have failed meanwhile.
	}
	state, err := r.copier.freshWhileHalted(ctx)
	if err != nil {
		return false, err
	}
	highest := []wire.Head{{}}
	if state.IsOpen(id) {
		edge := rules.Edge{Previous: rules.HeadIn(state.Seal(state.LastSealed()), id)}
		if highest, err = r.cut(ctx, []rules.Edge{edge}); err != nil {
			return false, err
		}
	}
	return lacks(state, highest[0].Size), nil
}

// confirmCurrent returns nil once somebody who would know has found nothing missing, after the call began: every
// other replica, or else those whom [recovery.SealWithoutAReplica] waits for.
func (r *reminders) confirmCurrent(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, rpc.AnswerTimeout)
	defer cancel()
	r.renewNotice(nil)
	state, began, copied := r.local(), time.Now(), make(chan error, 1)
	var copying errgroup.Group
	for _, name := range r.others() {
		copying.Go(func() error { _, err := r.copier.copyPeer(ctx, name, 0); return err })
	}
	go func() { copied <- copying.Wait() }()
	markFresh := func(v *recovery.View) {
		for i := range v.Nodes {
			at, ever := r.remindedAt.Load(v.Nodes[i].Name)
			v.Nodes[i].Fresh = ever && !at.(time.Time).Before(began)
		}
	}
	for {
		silent := r.guard.waits(state, recovery.SealWithoutAReplica, markFresh)
		if len(silent) == 0 || len(copied) > 0 && <-copied == nil {
			r.guard.unconfirmed.Store(nil)
			return nil
		}
		if !sleep.For(ctx, rules.TickEvery/20) {
			r.guard.unconfirmed.Store(&heldSeal{state.LastSealed() + 1, silent})
			return waitError(silent)
		}
	}
}

// noteColdStart is the hook by which the lane store reports one: see [lanes.Hooks]. The wait is saved, so that no restart ends it.
func (r *reminders) noteColdStart(sizes map[wire.LaneID]uint64, absent []string) error {
	r.renewNotice(nil)
	r.guard.heard.Store(newHearing())
	r.change(func(state rules.State) kv.Txn { return state.NoteColdStart(sizes, absent...) })
	r.guard.endWaitIfOver()
	return r.store.Sync()
}

// noteReverted acts on a bookmark that this very process has given out, and then forgotten. Only a machine that was put back
// together with its memory does that. Others may have been too, so this counts as a cold start.
func (r *reminders) noteReverted(holder string) error {
	sizes := r.lanes.Sizes()
	if sizes == nil {
		return lanes.ErrCatchingUp
	}
	r.self.Log.Warn("this machine has gone back in time with its memory, so the replica doubts its disk", "holder", holder)
	return r.noteColdStart(sizes, nil)
}

// timeWait is the task that ends the wait for reminders that do not come. Time counts once this replica could act on one.
func (r *reminders) timeWait(ctx context.Context, state rules.State) error {
	heard := r.guard.heard.Load()
	if _, begun := heard.waited(); !begun {
		if _, err := r.copier.freshWhileHalted(ctx); err == nil {
			heard.begin()
		}
	}
	r.guard.endWaitIfOver()
	if due := state.TidyColdNotes(r.laneSize); len(due.DeletePrefix)+len(due.Put) > 0 {
		r.change(func(state rules.State) kv.Txn { return state.TidyColdNotes(r.laneSize) })
	}
	return r.guard.settleOwed()
}

// logLoss logs an error whenever this replica learns of a loss, until ctx ends.
func (r *reminders) logLoss(ctx context.Context) {
	for logged := false; sleep.Beat(ctx, rules.TickEvery); {
		err := r.guard.lost()
		if err != nil && !logged {
			r.self.Log.Error("refusing to serve or publish", "reason", err)
			r.renewNotice(nil) // ends the reminders that are being held
		}
		logged = err != nil
	}
}
