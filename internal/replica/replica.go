// Package replica is the neutral role, which stores the lanes, the blobs and the ledger. It never sees plaintext.
//
// Together, the replicas guarantee that:
//
//   - nothing enters the ledger unless the rules admit it;
//   - every committed record is in exactly one epoch;
//   - each epoch has one root and one draw, made in that order;
//   - every challenge is settled, and no outage of the replicas makes a reveal late;
//   - every gap in a tap's recording is measured.
//
// The decisions are made in package [rules], which does no I/O. This package gathers each rule's inputs
// and commits the transactions that it returns. Package raftkv stores the ledger, and package lanes
// stores the lanes and blobs. A liar could erase the ledger, so each replica also keeps evidence in package saved.
//
// Read replica.go first, and then tasks.go, which lists the background tasks and says where each is.
// service.go and submit.go answer other nodes' calls.
package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/nodedisk"
	"github.com/tapseal/tapseal/internal/replica/handover"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/replica/raftkv"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// Create writes the genesis, which is a replica's first state, into self's data folder. It is called once for each
// replica, when the cluster is made. [Run] never creates state, so replicas that have all lost their disks cannot
// start the accord's history again.
func Create(self *node.Self) error {
	if err := raftkv.Create(nodedisk.Of(self), self.Accord().ID(), rules.Genesis()); err != nil {
		return err
	}
	return lanes.Create(self)
}

// A replica is one running process of the role. Everything durable is in the fields ledger, lanes and evidence. The other fields
// are caches and observations that a restart may lose. Each field is safe for concurrent use by itself, so the replica
// has no lock of its own.
type replica struct {
	self     *node.Self
	options  Options
	ledger   *raftkv.Store
	lanes    *lanes.Store
	evidence *savedEvidence

	started time.Time // the zero of the stopwatch's clock

	epochStart  atomic.Pointer[epochStart]      // when this process first saw the open epoch
	lastHeard   atomic.Pointer[rules.LastHeard] // replaced by watchLanes, and never modified
	latest      atomic.Pointer[progress]        // the last status that was computed
	stalled     atomic.Uint64                   // the epoch whose late reveals have stopped service, or 0
	cosigned    atomic.Pointer[rules.Cosigned]  // nil until its file has been read; replaced by cosign
	refusal     atomic.Pointer[error]           // why this replica will not cosign the next seal; it points to nil if it will
	halt        atomic.Pointer[error]           // why this replica has halted, or nil (see halt.go)
	proved      atomic.Pointer[lanes.Proved]    // replaced by cleanDisk, and never modified
	revealed    atomic.Pointer[audit.Revealed]  // what other nodes are told; replaced by watchReveals, and never modified
	unreadSince atomic.Pointer[time.Time]       // since when every barrier has failed, or nil (see reading.go)
	stopwatch   rules.Stopwatch
	observer    rules.Observer
	counts      rules.VoteCountCache // of the ledger
	savedCounts rules.VoteCountCache // of the saved evidence
	forks       sync.Map             // from audit.LaneID to an *audit.Fork that is not yet saved

	mayCosign      chan struct{} // closed by allowCosigning, once the office has had its chance to stop this replica
	allowCosigning func()

	checkersDraw atomic.Pointer[audit.Draw] // the checkers' half of the next draw, or of an earlier one, or nil

	queue   fairQueue
	uploads uploads

	verdicts verdictCache
}

// Options let a drill, which is a test with a deliberately dishonest party, make a replica lie. A deployed replica
// has the zero value.
type Options struct {
	// BeforeSigning may change any statement that the replica is about to sign.
	BeforeSigning func(audit.Statement)
	// Hurry makes the replica tick early, and so become the coordinator.
	Hurry bool
	// Tamper is called again and again with the ledger, and returns transactions that the replica commits unchecked.
	Tamper func(rules.State) []kv.Txn
	// Invent is called again and again, and returns signed facts that the replica saves unchecked.
	Invent func(rules.State) []audit.Fact
	// Forget picks the facts that the replica does not save for itself, and so tells nobody of.
	Forget func(audit.Fact) bool
}

// Run serves as a replica until ctx ends. It catches up first, however old or empty its folder is.
func Run(ctx context.Context, self *node.Self) error { return Options{}.Run(ctx, self) }

// Run is like the function [Run], with options.
func (o Options) Run(ctx context.Context, self *node.Self) error {
	r, srv := newReplica(self), self.RPC.Server(access, raftkv.Access, lanes.Access)
	r.options = o
	r.ledger.Register(srv)
	err := r.run(ctx, srv)
	if ctx.Err() != nil {
		r.handOver(context.WithoutCancel(ctx))
	}
	return err
}

// handOver has other replicas witness this one's clean stop, so that the next start can trust this disk even while
// some replicas are down. Package handover explains how. It must be called only once this replica can no longer
// acknowledge anything.
func (r *replica) handOver(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, handover.Timeout)
	defer cancel()
	var stores errgroup.Group
	stores.Go(func() error { return r.ledger.HandOver(ctx) })
	stores.Go(func() error { return r.lanes.HandOver(ctx) })
	if err := stores.Wait(); err != nil {
		r.self.Log.Warn("the stop was not witnessed, so the next start must catch up from the other replicas", "reason", err)
	} else {
		r.self.Log.Info("the stop was witnessed")
	}
}

func newReplica(self *node.Self) *replica {
	r := &replica{self: self, started: time.Now(), ledger: raftkv.New(self), evidence: newSavedEvidence()}
	r.observer.Name, r.observer.Stopwatch = self.Name, &r.stopwatch
	r.mayCosign = make(chan struct{})
	r.allowCosigning = sync.OnceFunc(func() { close(r.mayCosign) })
	r.lastHeard.Store(new(rules.LastHeard))
	r.latest.Store(new(progress))
	r.refusal.Store(new(error))
	r.proved.Store(new(lanes.Proved))
	r.revealed.Store(new(audit.Revealed))
	r.uploads.room = semaphore.NewWeighted(uploadBytes)
	r.lanes = lanes.NewStore(self, lanes.Hooks{
		Admit:  r.admitAppend,
		Fork:   func(f *audit.Fork) { r.forks.LoadOrStore(f.Short.Lane, f) },
		Report: r.beginReport, Sign: r.sign, Proved: r.proved.Load,
		Claimed: r.claimed, SilenceLimit: r.silenceLimit, TapLied: r.tapLied,
	})
	r.registerMetrics()
	self.SetReady(func() (err error) {
		defer r.haltOnPanic(&err)
		if err := cmp.Or(r.halted(), r.lost()); err != nil {
			return err
		}
		return errors.Join(r.ledger.Err(), r.lanes.Err(), r.lanes.Full(), r.checkServing(r.local()))
	})
	return r
}

// run serves and runs the stores and background tasks, until ctx ends or one of them fails.
func (r *replica) run(ctx context.Context, srv *rpc.Server) error {
	r.lanes.Register(srv)
	replicapb.RegisterReplicaServer(guardedRegistrar{srv, r}, service{replica: r})

	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return r.self.RPC.Serve(ctx, srv) })
	g.Go(func() error { return r.ledger.Run(ctx) })
	g.Go(func() error { return r.lanes.Run(ctx) })
	g.Go(func() error { return r.runTasks(ctx) })
	g.Go(func() error { r.awaitReminder(ctx); return nil })
	g.Go(func() error { r.logLoss(ctx); return nil })
	g.Go(func() error { r.holdSpare(ctx); return nil })
	return g.Wait()
}

// stateOf returns the state for a view of the ledger. It first adopts any amendments in
// the view that this node lacks, so that no rule runs under terms older than its facts.
func (r *replica) stateOf(v *kv.View) (state rules.State) {
	defer r.haltOnPanic(nil)
	state = rules.State{View: v, Saved: r.evidence.view(), Accord: r.self.Accord(), Sign: r.sign, Wall: r.self.Machine.Now()}
	if state.AmendmentCount() > state.Accord.AmendmentCount() {
		amended, err := ledger.Adopt(r.self, state.Amendments())
		if err != nil {
			// An honest replica verifies an amendment before it writes it.
			panic(fmt.Sprintf("the ledger's amendments: %v", err))
		}
		state.Accord = amended
	}
	return state
}

func (r *replica) sign(s audit.Statement) {
	if r.options.BeforeSigning != nil {
		r.options.BeforeSigning(s)
	}
	r.self.Sign(s)
}

// local returns the latest state that this replica has applied, without asking the others.
// Everything in it is committed, but it may be out of date.
func (r *replica) local() rules.State { return r.stateOf(r.ledger.Local()) }

// read returns a state that holds everything committed before the call. It needs a quorum.
func (r *replica) read(ctx context.Context) (rules.State, error) {
	if err := cmp.Or(r.halted(), r.lost(), r.lanes.Err()); err != nil {
		return rules.State{}, err
	}
	v, err := r.barrier(ctx)
	if err != nil {
		return rules.State{}, err
	}
	state := r.stateOf(v)
	return state, cmp.Or(r.halted(), checkNotRolledBack(state))
}

// readLimit is the timeout of a read. It is long enough to wait out a Raft election.
const readLimit = 3 * time.Second

// await watches the ledger, beginning with the given state, and returns the first state
// that satisfies done. If ctx ends first, it returns the last state that it saw, and false.
func (r *replica) await(ctx context.Context, state rules.State, done func(rules.State) bool) (rules.State, bool) {
	for !done(state) {
		select {
		case <-state.View.Changed():
			state = r.local()
		case <-ctx.Done():
			return state, false
		}
	}
	return state, true
}

// commit applies a rule's transactions. It is no error if a transaction's conditions fail:
// the ledger has changed since the rule ran, and the next round will decide again.
func (r *replica) commit(ctx context.Context, txns ...kv.Txn) error {
	_, err := r.apply(ctx, txns...)
	return err
}

// apply is the only way to write to the ledger. Unlike commit, it returns each transaction's result.
//
// It refuses once an amendment has retired this replica's key, because a fact signed with that key would not verify,
// and would stay in the ledger for ever. This node knows of any amendment that was in the state from which the
// transactions were made, since stateOf adopted it.
func (r *replica) apply(ctx context.Context, txns ...kv.Txn) ([]kv.Result, error) {
	if err := context.Cause(r.self.Current()); err != nil {
		return nil, err
	}
	if err := cmp.Or(checkNotRolledBack(r.local()), r.halted()); err != nil {
		return nil, err
	}
	return r.ledger.Commit(ctx, txns...)
}

var errUnopened = errors.New("this replica has not seen the lane opened")

// admitAppend lets a tap append only to an open lane, and only while the audit is keeping up.
func (r *replica) admitAppend(id audit.LaneID) (err error) {
	defer r.haltOnPanic(&err)
	state := r.local()
	if state.IsOpen(id) {
		return r.checkServing(state)
	}
	if _, closed := state.Closed(id); closed {
		return lanes.ErrFenced
	}
	return errUnopened
}

// checkServing returns an error if taps must not serve, because what they served would not be audited in time.
func (r *replica) checkServing(state rules.State) error {
	if err := cmp.Or(r.halted(), checkNotRolledBack(state)); err != nil {
		return err
	}
	if err := *r.refusal.Load(); err != nil {
		return fmt.Errorf("%w; see \"A lying replica\" in docs/operate/replicas.md", err)
	}
	if r.epochAge(state) > rules.ServiceLimit(state.OpenPolicy()) {
		return fmt.Errorf("the seal of epoch %d is overdue", state.LastSealed()+1)
	}
	if epoch := r.stalled.Load(); epoch > 0 {
		return fmt.Errorf("the reveals of epoch %d are overdue: see to the vaults", epoch)
	}
	return nil
}
