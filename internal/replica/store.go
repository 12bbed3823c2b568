package replica

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// This file changes the replica's store of facts. rules/facts.go says what goes in, and copy.go how facts spread.

// scrub is the task that finds damage to the store's file while memory can still repair it. It reads at most 10 MB a second.
func (r *replica) scrub(ctx context.Context, state rules.State) error {
	sleep.For(ctx, 5*time.Second+time.Duration(state.View.Bytes())*100)
	damaged, err := r.store.Scrub()
	if damaged {
		r.repairs.Add(1)
	}
	return err
}

// local returns what this replica has saved, without asking the others. It may be out of date.
func (r *replica) local() rules.State {
	view := r.store.View() // before the accord, which is amended before the store is
	now, running := r.clock.Running()
	return rules.State{
		View: view, Accord: r.self.Accord(), Sign: r.sign, ReadChapter: r.history.read,
		Wall: r.self.Machine.Now(), Time: now, TimeIsOld: !running,
	}
}

// await returns the first state that satisfies done. If ctx ends first, it returns the last state that it saw, and false.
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

// change applies rules to the store, in order, without syncing it. Nothing else changes the store meanwhile.
func (r *replica) change(rules ...func(rules.State) kv.Txn) {
	r.store.Update(func(draft *kv.View) {
		state := r.local()
		state.View = draft
		for _, rule := range rules {
			draft.Apply(rule(state))
		}
	})
}

// save adds verified facts to the store, in order, without syncing it. It skips nil.
func (r *replica) save(facts ...wire.Fact) {
	var changes []func(rules.State) kv.Txn
	for _, f := range facts {
		if f == nil || r.options.Forget != nil && r.options.Forget(f) || !r.adopt(f) {
			continue
		}
		changes = append(changes, func(state rules.State) kv.Txn {
			if state.Lacks(f) && state.OverQuota(f, r.self.Name) {
				return kv.Txn{}
			}
			return state.Save(f)
		})
		switch f.(type) {
		case *evidence.Certificate, *wire.Published:
			changes = append(changes, rules.State.Prune)
		}
	}
	if len(changes) > 0 {
		r.change(changes...)
		r.epochAge(r.local()) // This notes when a new epoch began.
	}
}

// adopt amends this node's accord if f is the certificate of an amendment. It reports false if that fails.
func (r *replica) adopt(f wire.Fact) bool {
	certificate, ok := f.(*evidence.Certificate)
	if !ok || !certificate.Decides(evidence.Chain) {
		return true
	}
	var m wire.Amendment
	err := wire.Unmarshal(certificate.Value, &m)
	if err == nil {
		_, err = r.self.Adopt([]wire.Amendment{m})
	}
	if err != nil {
		r.self.Log.Error("cannot adopt a certified amendment", "reason", err)
	}
	return err == nil
}

// saveOwn syncs facts that this replica has just signed, for the others to copy. They are there to copy even if the disk is full.
func (r *replica) saveOwn(facts ...wire.Fact) error {
	if err := context.Cause(r.self.Current()); err != nil || len(facts) == 0 { // An amendment may have retired the key.
		return err
	}
	r.save(facts...)
	_ = r.store.Sync() // The task copying logs the failure, and tries again.
	return nil
}

// verifyEach calls verify for each index below n, on half of the processors.
func verifyEach(n int, verify func(i int)) {
	var verifying errgroup.Group
	verifying.SetLimit((runtime.GOMAXPROCS(0) + 1) / 2)
	for i := range n {
		verifying.Go(func() error { verify(i); return nil })
	}
	verifying.Wait()
}

// revisionPause is how long a replica's next page waits, for each of its own facts that the last one revised. An honest replica revises
// about one a second. A liar that did so as fast as they can be verified would keep the others' listings from ever ending.
const revisionPause = 5 * time.Millisecond

// A pageTurn makes one replica's pages wait for each other.
type pageTurn struct {
	sleep.Mutex
	notBefore time.Time
}

// savePage saves those of a page of another replica's facts that are new and valid.
//
// A liar's pages may be costly to verify, and must not hold up the others'. So each replica's pages wait only for each other, and for
// r.adding, which is held just for the votes. Those come by the thousand and from several sides at once, and are thus verified once.
func (r *replica) savePage(ctx context.Context, from string, encoded [][]byte) error {
	if len(encoded) > quorum.MaxBatch {
		return errors.New("the page has too many facts")
	}
	if len(encoded) == 0 {
		return nil
	}
	stored, _ := r.pageTurns.LoadOrStore(from, new(pageTurn))
	turn := stored.(*pageTurn)
	turn.Lock()
	defer turn.Unlock()
	if pause := time.Until(turn.notBefore); pause > 0 && !sleep.For(ctx, pause) {
		return ctx.Err()
	}
	turn.notBefore = time.Now()
	valid := make([]wire.Fact, len(encoded))
	isVote := func(i int) bool { return wire.KindOf(encoded[i]) == new(evidence.Vote).Kind() }
	for i, data := range encoded {
		if err := ctx.Err(); err != nil {
			return err
		}
		if !isVote(i) {
			valid[i] = r.local().Wanted(data)
			if valid[i] != nil && !r.vouching.Offer(from, r.local().NeedsVouching(valid[i])) {
				valid[i] = nil
			}
			r.adopt(valid[i]) // An amendment may change the keys of the facts that follow it.
		}
		if r.local().Revises(valid[i], from) {
			turn.notBefore = turn.notBefore.Add(revisionPause)
		}
	}
	r.adding.Lock()
	defer r.adding.Unlock()
	state := r.local()
	verifyEach(len(encoded), func(i int) {
		if isVote(i) {
			valid[i] = state.Wanted(encoded[i])
		}
	})
	r.save(valid...)
	return nil
}

// admit saves those of a caller's facts that the rules admit, and returns a result for each.
func (r *replica) admit(caller string, encoded [][]byte) []error {
	r.adding.Lock()
	defer r.adding.Unlock()
	facts, results := make([]wire.Fact, len(encoded)), make([]error, len(encoded))
	// Votes come by the thousand. The other facts have limits, which each must meet after the ones before it.
	for from, to := 0, 1; from < len(encoded); from, to = to, to+1 {
		for to < len(encoded) && wire.KindOf(encoded[to]) == new(evidence.Vote).Kind() {
			to++
		}
		state := r.local()
		verifyEach(to-from, func(i int) { facts[from+i], results[from+i] = state.Admit(caller, encoded[from+i]) })
		r.save(facts[from:to]...)
	}
	state := r.local()
	for i, f := range facts {
		if probe, ok := f.(*evidence.Probe); ok {
			r.observer.Probed(probe)
		}
		results[i] = cmp.Or(results[i], state.CheckRivals(f))
	}
	return results
}

// Save catches up with a majority only before it refuses a fact as too early.
func (s service) Save(ctx context.Context, req *pb.Submission) (*pb.Results, error) {
	results, err := inQueue(ctx, &s.queue, rules.State{}, func(rules.State) (*pb.Results, error) {
		if len(req.Facts) > quorum.MaxBatch {
			return nil, errBatch
		}
		if err := s.checkReady(); err != nil {
			return nil, err
		}
		results := s.admit(rpc.Caller(ctx).Name, req.Facts)
		if slices.ContainsFunc(results, func(err error) bool { return errors.Is(err, rules.ErrNotYet) }) {
			if _, err := s.fresh(ctx); err != nil {
				return nil, err
			}
			results = s.admit(rpc.Caller(ctx).Name, req.Facts)
		}
		return s.resultsReply(results), s.store.Sync()
	})
	return results, toStatus(err)
}
