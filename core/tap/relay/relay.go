// Package relay is the part of a tap that stands between the operator's nodes and the audit. Gateways and vaults can
// reach nothing outside their site, so that every byte which leaves it is written by a tap (promise P8 in
// docs/internals/promises.md). The relay:
//
//   - follows the audit, by asking every replica on its own schedule (relay.go, duty.go, room.go, extension.go);
//   - passes inward what it has learned: amendments, draws with their proofs, what may be pruned (inward.go), and verdicts (verdicts.go);
//   - hands the vaults back what the gateways have said is stored (stored.go);
//   - takes openings from the vaults, and rebuilds each from only what its commitment binds (rebuild.go);
//   - posts them, encrypted with its own randomness (outward.go), and again if the replicas lose them (restore.go).
//
// Only rebuild.go, outward.go, rollback.go and the sample that watchVaults takes each second let the operator
// affect what the tap sends, so start a review there.
// All other calls from the operator's nodes are answered from memory. None is logged or counted,
// because a tap's log and metrics may be read outside the site.
package relay

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/node"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// A Relay holds what a tap knows of the audit, and the openings that it has yet to see recorded. It keeps nothing on
// disk: after a crash the replicas tell it the audit's state again, and the vaults hand in their openings again.
type Relay struct {
	self     *node.Self
	ledger   *quorum.Client
	checking chan struct{}         // a semaphore: one call's openings are checked at a time
	failure  atomic.Pointer[error] // see Err
	posted   atomic.Uint32         // the replica that last took openings, as in [quorum.Client.Preferred], with which the next epoch begins
	room     atomic.Pointer[Room]
	notes    notes
	Memory   *quorum.Memory               // the tap's, which its caller must run
	Report   atomic.Pointer[pb.TapReport] // which its caller keeps up to date

	mu       sync.Mutex
	changed  sleep.Signal     // given whenever the fields below may have changed
	replies  map[string]reply // each replica's latest
	status   quorum.Status    // what a majority has reported; no field but Upgraded ever decreases
	duty     duty
	news     map[string]time.Time // when each replica last told of progress, or failed to answer
	draws    map[uint64]*draw     // of the epochs after status.Settled, as far as they have been fetched
	prunable *pb.SettledSeal      // nil until an epoch is settled
	shown    map[string]shown     // by vault; see rollback.go
	verdicts map[uint64]verdicts  // of some settled epochs; see verdicts.go
	followed uint64               // the last settled epoch that has been put there
	judged   uint64               // the last epoch that is known to have all its verdicts, as have those before it
	recorded time.Time            // when a majority last confirmed an opening that the tap held
	hearing  vaultCalls           // since watchVaults last looked
	heard    vaultCalls           // what it then found

	vaultsWanted time.Time // when VaultsHeard was last called

	lost      map[wire.Hash]lostOpening // see restore.go
	restoring int                       // the bytes of those that vaults have handed back
}

// vaultCalls sums up the vaults' calls of Revealed during one second.
type vaultCalls struct {
	asked   uint64 // the oldest unsettled epoch, if a vault asked about it; or else 0
	givenUp uint64 // the latest epoch that a vault gave up, or 0
}

// A reply is a replica's answer to a standby, and when the call began.
type reply struct {
	*pb.StandByReply
	asked   time.Time
	offered uint64 // the last epoch that the standby offered

	extension *wire.Extension // verified, or nil
}

// New returns a relay that does nothing until Run is called.
func New(self *node.Self) *Relay {
	r := &Relay{
		Memory: quorum.LoadMemory(self), shown: map[string]shown{}, news: map[string]time.Time{},
		self: self, ledger: quorum.New(self), checking: make(chan struct{}, 1),
		replies: map[string]reply{}, draws: map[uint64]*draw{}, verdicts: map[uint64]verdicts{},
	}
	r.failure.Store(new(error))
	r.room.Store(&unknownRoom)
	r.posted.Store(r.ledger.Preferred.Load())
	self.Gauge("tap_offered_epoch", "The last epoch that is settled or whose draw this tap offers, or 0 if it reaches no majority.", func() float64 {
		return float64(r.statement().Offered)
	})
	self.Gauge("tap_opening_epoch", "The oldest epoch of which this tap holds an opening that is not yet recorded, or 0.", func() float64 {
		return float64(r.statement().Waiting)
	})
	return r
}

// Run serves the operator's nodes at the tap's address, until ctx ends.
func (r *Relay) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, replica := range r.self.Accord().Replicas() {
		tasks.Go(func() { r.standBy(ctx, replica) })
	}
	for _, task := range []func(context.Context){
		r.fetchDraws, r.fetchPrunable, r.followVerdicts, r.recallVerdicts, r.followEarlier,
		r.post, r.restoreLost, r.drainOldOpenings, r.watchVaults, r.watch,
	} {
		tasks.Go(func() { task(ctx) })
	}
	return r.self.RPC.Serve(ctx, r.server())
}

// standBy keeps sending one replica a [wire.Standby], which says that the tap is offering certain draws to the vaults
// and would post their openings. From the replies it learns how far that replica's ledger has got.
// While it need offer no draw, the replica holds each call for a moment, and answers at once if its ledger moves on.
func (r *Relay) standBy(ctx context.Context, replica string) {
	// A connection of its own keeps the statements from waiting behind large openings.
	conn := r.self.RPC.DialNew(replica)
	defer conn.Close()
	var nonce wire.Hash
	var known *pb.Progress // the last that this replica told of, without the time
	calm := false
	for asked := time.Now(); ctx.Err() == nil; asked = time.Now() {
		request, standby := new(pb.Data), r.statement()
		if standby.Offered > standby.Settled {
			standby.Nonce = nonce
			r.self.Sign(&standby)
			request.Data = wire.Marshal(&standby)
		}
		call, cancel := context.WithTimeout(ctx, wire.StandbyWithin)
		before := known
		if known != nil && calm {
			call = rpc.Knowing(call, known)
		}
		known = nil
		answer, err := pb.NewReplicaClient(conn).StandBy(call, request)
		copy(nonce[:], answer.GetNonce())
		// A replica counts only once the tap has all of its amendments. So one replica cannot hide an amendment
		// from a tap that is in touch with a majority.
		if err == nil && answer.Progress.GetAmendments() <= r.self.Accord().AmendmentCount() {
			r.update(func() {
				r.learn(replica, reply{StandByReply: answer, asked: asked, offered: standby.Offered})
				calm = r.duty.excused || answer.Progress.GetDrawn() <= answer.Progress.GetSettled()
			})
			known = proto.CloneOf(cmp.Or(answer.Progress, new(pb.Progress)))
			known.Time = 0
		} else if err == nil {
			_, _ = r.ledger.Pinned(replica).UpdateAccord(call) // The next round tries again.
		}
		cancel()
		if known == nil || !proto.Equal(known, before) {
			r.update(func() { r.news[replica] = time.Now() })
		}
		if time.Since(asked) < wire.StandbyEvery {
			sleep.Beat(ctx, wire.StandbyEvery)
		}
	}
}

// AwaitNews waits a few seconds, but not if the tap's reminder changes, or a replica has had news since some time.
func (r *Relay) AwaitNews(ctx context.Context, replica string, sent *wire.Reminder, since time.Time) {
	ctx, cancel := context.WithTimeout(ctx, 4*quorum.PollHold)
	defer cancel()
	r.await(ctx, func() bool { return r.news[replica].After(since) || r.Memory.Reminder() != sent })
}

// statement returns the tap's current standby, unsigned. It offers nothing unless it reaches a majority, and no epoch that the
// vaults were allowed to prune, so that no deadline runs for one.
func (r *Relay) statement() wire.Standby {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.inTouch() {
		return wire.Standby{}
	}
	waiting, _ := r.waiting(0)
	s := wire.Standby{Settled: max(r.status.Settled, r.pruned()), Offered: r.offered(), Waiting: waiting}
	s.Unfetched = r.heard.asked != r.status.Settled+1
	if s.Offers(r.heard.givenUp) {
		s.GivenUp = r.heard.givenUp
	}
	return s
}

// Published returns the last epoch that a majority of the replicas has called published, and whether that is up to date.
func (r *Relay) Published() (epoch uint64, inTouch bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.status.Published, r.inTouch()
}

// Unsealed returns a recent time at which no seal of an epoch had been saved. It returns false unless a majority of
// the replicas has lately answered, and none has told of that seal.
func (r *Relay) Unsealed(epoch uint64) (at time.Time, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, one := range r.replies {
		if one.Progress.GetSealed() >= epoch {
			return at, false
		} else if one.asked.After(at) && r.majority(func(a reply) bool { return !a.asked.Before(one.asked) }) {
			at = one.asked
		}
	}
	return at, r.inTouch()
}

// Status returns what a majority of the replicas has reported.
func (r *Relay) Status() quorum.Status {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.status
}

// offered returns the last epoch up to which the tap holds every unsettled draw. The caller holds r.mu.
func (r *Relay) offered() uint64 {
	epoch := r.status.Settled
	for r.draws[epoch+1] != nil {
		epoch++
	}
	return epoch
}

// inTouch reports whether a majority of the replicas has lately answered. The caller holds r.mu.
func (r *Relay) inTouch() bool {
	return r.majority(func(a reply) bool { return time.Since(a.asked) <= wire.StandbyWithin })
}

// majority reports whether something holds for a majority of the replicas' latest replies. The caller holds r.mu.
func (r *Relay) majority(holds func(reply) bool) bool {
	lacking := r.self.Accord().Majority()
	for _, a := range r.replies {
		if holds(a) {
			lacking--
		}
	}
	return lacking <= 0
}

// agreed returns the highest value that a majority's replies reach, or known if that is more. The caller holds r.mu.
func (r *Relay) agreed(known uint64, value func(reply) uint64) uint64 {
	for _, candidate := range r.replies {
		if v := value(candidate); v > known && r.majority(func(a reply) bool { return value(a) >= v }) {
			known = v
		}
	}
	return known
}

// learn takes in a replica's reply. The tap believes only what a majority says, because one replica's lie could make the
// operator miss a reveal: vaults prune an epoch when told that it is settled, and drop an opening when told that it is
// recorded. The caller holds r.mu.
func (r *Relay) learn(replica string, latest reply) {
	latest.extension = r.verifyExtension(replica, latest.Extension)
	r.replies[replica] = latest
	agreed := func(known uint64, field func(*pb.Progress) uint64) uint64 {
		return r.agreed(known, func(a reply) uint64 { return field(a.Progress) })
	}
	s := &r.status
	s.Time = time.Duration(agreed(uint64(s.Time), func(p *pb.Progress) uint64 { return uint64(p.GetTime()) }))
	s.Sealed, s.Published = agreed(s.Sealed, (*pb.Progress).GetSealed), agreed(s.Published, (*pb.Progress).GetPublished)
	s.Drawn, s.Settled = agreed(s.Drawn, (*pb.Progress).GetDrawn), agreed(s.Settled, (*pb.Progress).GetSettled)
	s.Frozen, s.Released = agreed(s.Frozen, (*pb.Progress).GetFrozen), agreed(s.Released, (*pb.Progress).GetReleased)
	s.Upgraded = agreed(0, (*pb.Progress).GetUpgraded) // Honest replicas soon say the same.
	r.noteRollback()
	r.noteRoom()
	r.noteJudged()

	maps.DeleteFunc(r.draws, func(epoch uint64, _ *draw) bool { return epoch <= s.Settled })
	r.noteDuty()
	for epoch, d := range r.draws {
		var sets []wire.ChallengeSet
		for _, a := range r.replies {
			if set, listed := a.Revealed[epoch]; listed || a.Progress.GetSettled() < epoch {
				sets = append(sets, set)
			}
		}
		held := len(d.postings)
		d.confirm(sets, r.self.Accord().Majority())
		if len(d.postings) < held {
			r.recorded = time.Now()
		}
	}
}

// fetchDraws fetches and verifies each draw, oldest first, as soon as a majority has it and the tap is needed.
func (r *Relay) fetchDraws(ctx context.Context) {
	var epoch uint64
	for r.await(ctx, func() bool { epoch = r.offered() + 1; return epoch <= r.status.Drawn && !r.duty.excused }) {
		drawn, err := r.ledger.Challenges(ctx, epoch)
		if err != nil {
			r.ledger.AskAnother() // This replica may be lying or behind.
			sleep.For(ctx, wire.StandbyEvery)
			continue
		}
		d := newDraw(drawn)
		r.update(func() { r.draws[epoch] = d })
	}
}

// fetchPrunable fetches and verifies the seals that let the vaults prune, each time that a majority has signed that
// another epoch is settled.
func (r *Relay) fetchPrunable(ctx context.Context) {
	for r.await(ctx, func() bool { return r.Memory.Reminder().Reach().Settled > r.prunable.GetEpoch() }) {
		proof := r.Memory.Reminder()
		settled := proof.Reach().Settled
		reply, published, err := r.ledger.SealReply(ctx, settled)
		permit := &pb.SettledSeal{Epoch: settled, Seal: reply, Reminder: canon.Encode(proof.Code)}
		unheld := r.self.Accord().Unheld(settled)
		if err == nil && 0 < unheld && unheld < settled {
			permit.Unheld, published, err = r.ledger.SealReply(ctx, unheld)
		}
		if err != nil {
			r.ledger.AskAnother()
			sleep.For(ctx, wire.StandbyEvery)
			continue
		}
		if unheld > 0 {
			r.notes.forget(&published.Seal)
		}
		r.update(func() { r.prunable = permit })
	}
}

// watchVaults notes, once a second, whether a vault has asked about the oldest unsettled draw, and what the vaults have given up.
// The standbys say so, and that is the operator's choice, so it must not change more often.
//
// A vault that is over its quota counts as asking. It plainly reaches the tap. That alone makes no miss.
func (r *Relay) watchVaults(ctx context.Context) {
	for sleep.Beat(ctx, time.Second) {
		r.mu.Lock()
		if r.self.RPC.VaultThrottled() {
			r.hearing.asked = r.status.Settled + 1
		}
		r.heard, r.hearing = r.hearing, vaultCalls{}
		r.mu.Unlock()
	}
}

var errFailing = errors.New("the tap has long been unable to relay the audit: check that it reaches the replicas, and that they have room")

// ErrUnfetched is the reason for which a tap stops serving when it is the vaults that keep a deadline from running.
var ErrUnfetched = errors.New("no vault is fetching the audit's draw from any tap: check that the vaults run, have the current accord, and reach the taps' addresses; after a day the reveals count as missed")

// Err returns an error if the tap must not serve, because it has long failed to stand by, or the vaults have long stayed
// away. Deadlines do not run in either case. So if the tap went on serving, the operator could put them off at no cost.
func (r *Relay) Err() error { return *r.failure.Load() }

// watch keeps Err up to date. Time in which the tap fails to stand by, or a majority says that the draw goes unfetched,
// adds to a debt, and other time pays that off. The debt is cleared whenever no epoch is waiting for openings. The tap
// serves while the debt is within the policy's Overdue. So a moment's success now and then does not keep it serving: in
// the long run, deadlines run for a fixed share of the time that it serves.
//
// Openings that are slow to be recorded add nothing to the debt, since the audit is moving, and the replicas stop service if it
// is too slow (rule 4 of their deadlines). The tap stops only if none of those that it holds is recorded for a whole Overdue.
func (r *Relay) watch(ctx context.Context) {
	var debt time.Duration
	var reason error // for which the debt last grew
	for last := time.Now(); sleep.Beat(ctx, postEvery); last = time.Now() {
		step := min(time.Since(last), wire.StandbyWithin) // A tap that was paused was not serving.
		limit := r.self.Policy().Overdue.Duration
		r.mu.Lock()
		prompt := r.majority(func(a reply) bool { return a.Prompt && time.Since(a.asked) <= wire.StandbyWithin })
		if r.majority(r.extends) { // The replicas may be unable to record openings, and stop service themselves if they can.
			r.recorded = time.Now()
		}
		_, stuck := r.waiting(limit + r.timeToPost())
		stuck = stuck && time.Since(r.recorded) > limit
		switch {
		case !prompt || r.offered() < r.status.Drawn && !r.duty.excused || r.pruned() > r.status.Settled:
			debt, reason = min(debt+step, limit+wire.StandbyEvery), errFailing
		case r.majority(func(a reply) bool { return a.Unfetched }):
			debt, reason = min(debt+step, limit+wire.StandbyEvery), ErrUnfetched
		case r.status.Settled >= r.status.Drawn:
			debt = 0
		default:
			debt = max(debt-step, 0)
		}
		r.mu.Unlock()
		var failure error
		if debt > limit {
			failure = reason
		} else if stuck {
			failure = errFailing
		}
		r.failure.Store(&failure)
	}
}

// update calls change under r.mu, and wakes the callers of await.
func (r *Relay) update(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
	r.changed.Broadcast()
}

// await waits until done returns true, or returns false when ctx ends. It calls done under r.mu.
func (r *Relay) await(ctx context.Context, done func() bool) bool {
	for ctx.Err() == nil {
		r.mu.Lock()
		ok, changed := done(), r.changed.Next()
		r.mu.Unlock()
		if ok {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return false
}
