// Package replica is the role of the neutral parties, who hold the lanes, the blobs and the ledger.
//
// It guarantees that nothing enters the ledger unless the rules admit it; that every committed
// record is in exactly one seal; that each epoch has one root and one draw, made in that order;
// that every challenge is settled, and never by an outage of ours; and that every gap in a tap's
// coverage ends as a finding. It never sees plaintext.
//
// The rules are methods on [book], which do no I/O. The methods on [replica] feed them and commit
// what they return. An epoch's life runs through seal.go, draw.go, admit.go, deadline.go,
// verdict.go and archive.go; gaps.go and receipts.go tell a crash from hiding; clock.go keeps ledger time,
// and coverage.go relates it to real time; loss.go stops the replicas once a majority of their disks is lost.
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
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/node"
	"github.com/tapseal/tapseal/internal/replica/handover"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/replica/raftkv"
	"github.com/tapseal/tapseal/internal/rpc"
	"github.com/tapseal/tapseal/internal/sleep"
	"github.com/tapseal/tapseal/proto/replicapb"
)

// Create writes the genesis into self's folder. It is run once for each replica, when the cluster is made.
// Run never does this, so replicas that have all lost their disks cannot start the accord's history again.
func Create(self *node.Self) error {
	if err := raftkv.Create(self.Dir, self.Accord().ID(), kv.Entry{Key: formatKey, Value: []byte(format)}); err != nil {
		return err
	}
	return lanes.Create(self)
}

type replica struct {
	self   *node.Self
	ledger *raftkv.Store
	lanes  *lanes.Store

	sighting atomic.Pointer[sighting]
	hearing  atomic.Pointer[hearing]
	latest   atomic.Pointer[progress]
	stalled  atomic.Uint64 // the epoch whose late reveals have stopped service, or 0
	unproved atomic.Int64  // the ledger time when it last could not give out a draw's proofs
	counts   counts
	forks    sync.Map // audit.LaneID to the *audit.Fork not yet reported

	mayCosign      chan struct{} // closed by allowCosigning, once the office has had its chance to stop this replica
	allowCosigning func()

	turns   turns
	uploads uploads
}

// Run serves as a replica until ctx ends. It catches up first, however old or empty its folder is.
func Run(ctx context.Context, self *node.Self) error {
	r, srv := newReplica(self), self.RPC.Server(access, raftkv.Access, lanes.Access)
	r.ledger.Register(srv)
	err := r.run(ctx, srv)
	if ctx.Err() != nil {
		r.handOver(context.WithoutCancel(ctx))
	}
	return err
}

// handOver records a clean stop with other replicas, so that the next start can trust this
// disk even while some are down. It is called once this replica can no longer acknowledge anything.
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
	r := &replica{self: self, ledger: raftkv.New(self), counts: counts{byEpoch: map[uint64]*count{}}}
	r.mayCosign = make(chan struct{})
	r.allowCosigning = sync.OnceFunc(func() { close(r.mayCosign) })
	r.hearing.Store(new(hearing))
	r.latest.Store(new(progress))
	r.uploads.room = semaphore.NewWeighted(uploadBytes)
	r.lanes = lanes.NewStore(self, lanes.Hooks{
		Admit: r.admitAppend,
		Fork:  func(f *audit.Fork) { r.forks.LoadOrStore(f.Short.Lane, f) },
	})
	r.measure()
	self.SetReady(func() error {
		if err := r.lost(); err != nil {
			return err
		}
		return errors.Join(r.ledger.Err(), r.lanes.Err(), r.lanes.Full(), r.overdue(r.local()))
	})
	return r
}

func (r *replica) run(ctx context.Context, srv *rpc.Server) error {
	r.lanes.Register(srv)
	replicapb.RegisterReplicaServer(srv, service{replica: r})

	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return r.self.RPC.Serve(ctx, srv) })
	g.Go(func() error { return r.ledger.Run(ctx) })
	g.Go(func() error { return r.lanes.Run(ctx) })
	g.Go(func() error { return r.work(ctx) })
	g.Go(func() error { r.awaitReminder(ctx); return nil })
	g.Go(func() error { r.logLoss(ctx); return nil })
	return g.Wait()
}

// A duty is one round of work that nobody asks for.
type duty func(context.Context, book) error

// work does every duty, each at its own pace, from when the ledger is known until ctx ends.
func (r *replica) work(ctx context.Context) error {
	b, ok := r.await(ctx, r.local(), func(b book) bool { return b.has(formatKey) })
	if !ok {
		return nil
	}
	if e, _ := b.Get(formatKey); string(e.Value) != format {
		return fmt.Errorf("the ledger has format %s and this program knows %s: run a later one", e.Value, format)
	}
	var wg sync.WaitGroup
	repeat := func(name string, pause time.Duration, do duty) { wg.Go(func() { r.repeat(ctx, name, pause, do) }) }
	repeat("keeping time", 0, r.keepTime())
	repeat("sealing", 0, r.seal)
	repeat("cosigning", 0, r.cosign)
	repeat("watching lanes", tickEvery, r.watch)
	repeat("recording coverage", sampleEvery, r.recordCoverage())
	repeat("watching reveals", tickEvery, r.watchReveals)
	repeat("reporting forks", tickEvery, r.reportForks)
	repeat("reporting the predecessor", tickEvery, r.reportPredecessor)
	repeat("tidying", tickEvery, r.tidy())
	repeat("sweeping", sweepEvery, r.sweep)
	repeat("judging", tickEvery, r.asSteward(r.judge()))
	repeat("archiving", tickEvery, r.asSteward(r.archive))
	repeat("pursuing complaints", tickEvery, r.asSteward(r.pursue))
	wg.Wait()
	return nil
}

// roundLimit bounds one round of a duty, so that none waits for ever on a peer.
const roundLimit = time.Minute

// repeat runs a duty until ctx ends. It logs when the duty starts to fail and when it stops.
func (r *replica) repeat(ctx context.Context, name string, pause time.Duration, do duty) {
	for failing := false; ctx.Err() == nil; {
		round, cancel := context.WithTimeout(ctx, roundLimit)
		err := do(round, r.local())
		cancel()
		switch {
		case ctx.Err() != nil:
		case err != nil && !failing:
			r.self.Log.Warn(name+" is held up", "reason", err)
		case err == nil && failing:
			r.self.Log.Info(name + " goes on")
		}
		failing = err != nil
		if failing {
			sleep.For(ctx, tickEvery/2)
		}
		sleep.For(ctx, pause)
	}
}

func (r *replica) asSteward(do duty) duty {
	return func(ctx context.Context, b book) error {
		if !r.isSteward(b) {
			return nil
		}
		return do(ctx, b)
	}
}

// book brings the accord up to a view, so that no rule runs under terms older than its facts.
func (r *replica) book(v *kv.View) book {
	b := book{View: v, accord: r.self.Accord(), sign: r.self.Sign, wall: time.Now()}
	if b.last("amendment") > uint64(len(b.accord.Amendments())) {
		var err error
		b.accord, err = ledger.Adopt(r.self, b.values("amendment/"))
		intact("amendment/", err)
	}
	return b
}

// local returns a book that is true but may be old.
func (r *replica) local() book { return r.book(r.ledger.Local()) }

// read returns a book that holds everything committed so far.
func (r *replica) read(ctx context.Context) (book, error) {
	if err := cmp.Or(r.lost(), r.lanes.Err()); err != nil {
		return book{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, readLimit)
	defer cancel()
	v, err := r.ledger.Read(ctx)
	if err != nil {
		return book{}, err
	}
	b := r.book(v)
	return b, b.rolledBack()
}

// readLimit is long enough to wait out an election.
const readLimit = 3 * time.Second

// await returns the first book from b on that satisfies done, or the last one seen when ctx ends.
func (r *replica) await(ctx context.Context, b book, done func(book) bool) (book, bool) {
	for !done(b) {
		select {
		case <-b.Changed():
			b = r.local()
		case <-ctx.Done():
			return b, false
		}
	}
	return b, true
}

// commit applies a rule's transactions. One whose conditions fail was overtaken, which is no error.
func (r *replica) commit(ctx context.Context, txns ...kv.Txn) error {
	_, err := r.apply(ctx, txns...)
	return err
}

// apply is the one way into the ledger. It refuses once this replica's key is retired, since a fact that
// does not verify would stay for ever. The book that the facts came from has brought the accord up to date.
func (r *replica) apply(ctx context.Context, txns ...kv.Txn) ([]kv.Result, error) {
	if err := context.Cause(r.self.Current()); err != nil {
		return nil, err
	}
	if err := r.local().rolledBack(); err != nil {
		return nil, err
	}
	return r.ledger.Commit(ctx, txns...)
}

var errUnopened = errors.New("this replica has not seen the lane opened")

// admitAppend lets a tap append only to a lane that a timely seal will cut.
func (r *replica) admitAppend(id audit.LaneID) error {
	b := r.local()
	switch {
	case b.has(laneKey("open", id)):
		return r.overdue(b)
	case b.has(laneKey("closed", id)):
		return lanes.ErrFenced
	}
	return errUnopened
}

func (r *replica) overdue(b book) error {
	if err := b.rolledBack(); err != nil {
		return err
	}
	if r.age(b) > serviceLimit(b.openPolicy()) {
		return fmt.Errorf("the seal of epoch %d is overdue", b.sealed()+1)
	}
	if epoch := r.stalled.Load(); epoch > 0 {
		return fmt.Errorf("the reveals of epoch %d are overdue: see to the vaults", epoch)
	}
	return nil
}

// progress is the ledger's status at one revision.
type progress struct {
	ledger.Status
	revision uint64
}

// progress returns the status as of b or later. It goes on from the last that it worked out.
func (r *replica) progress(b book) ledger.Status {
	last := r.latest.Load()
	if b.Revision() <= last.revision {
		return last.Status
	}
	next := &progress{revision: b.Revision(), Status: ledger.Status{
		Time: b.now(), Sealed: b.sealed(), Published: b.published(), Drawn: b.drawn(),
		Settled: b.settled(last.Settled), Frozen: b.frozen(), Amendments: b.last("amendment"), Findings: last.Findings,
	}}
	for range b.findings(last.revision) {
		next.Findings++
	}
	r.latest.CompareAndSwap(last, next)
	return next.Status
}

// measure registers a gauge for each stage that an epoch passes.
func (r *replica) measure() {
	gauge := func(name, help string, read func(book) float64) {
		r.self.Gauge("replica_"+name, help, func() float64 { return read(r.local()) })
	}
	stage := func(name string, last func(book) uint64) {
		gauge(name+"_epoch", "The last epoch that is "+name+".", func(b book) float64 { return float64(last(b)) })
	}
	stage("sealed", book.sealed)
	stage("published", book.published)
	stage("drawn", book.drawn)
	stage("settled", func(b book) uint64 { return r.progress(b).Settled })
	stage("frozen", book.frozen)
	stage("archived", book.archived)
	stage("forgotten", book.forgotten)
	gauge("ledger_time_seconds", "Ledger time. If it stands still, so do deadlines.", func(b book) float64 { return b.now().Seconds() })
	gauge("epoch_age_seconds", "How long the unsealed epoch has lasted.", func(b book) float64 { return r.age(b).Seconds() })
	gauge("open_lanes", "Lanes that no seal has closed.", func(b book) float64 { return float64(b.Count("open/")) })
	gauge("findings", "Findings ever made.", func(b book) float64 { return float64(r.progress(b).Findings) })
	gauge("links_in_gap", "Taps that a majority does not hear.", func(b book) (n float64) {
		for _, l := range b.links(*r.hearing.Load()) {
			if l.Gap {
				n++
			}
		}
		return n
	})
}
