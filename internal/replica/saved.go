package replica

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/audit"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/nodedisk"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/internal/replica/saved"
)

// A lying replica can erase the ledger, so each replica saves evidence on its own disk as well. rules/saved.go says which.
//
// A fact counts as saved once a majority has it there. Checkers and the office send theirs to every
// replica for that reason, and the rest spread because replicas copy from each other. Before a replica answers a reader, it
// copies from a majority. Two majorities of four or six share an honest replica, so every honest answer has all that was
// saved. That is also how a replica with an old or empty disk catches up.
//
// This file fills the store. safeguard.go has the task that acts on it.

// savedEvidence is a replica's store of evidence, and how far it has copied from each source.
type savedEvidence struct {
	run uint32 // random; the high half of each cursor, since the store's revisions start again with the process

	opening sleep.Mutex // held while the file is read
	store   atomic.Pointer[saved.Store]

	copying  sleep.Mutex // held while the ledger is copied from; guards revision
	revision uint64      // of the ledger

	cursors sync.Map // from another replica's name to the cursor of its last reply

	verifying sleep.Mutex // held while an archived bundle is verified
	verified  sync.Map    // from an epoch to its verified *rules.Archive, until that is kept

	failures savedFailures
}

func newSavedEvidence() *savedEvidence { return &savedEvidence{run: rand.Uint32()} }

// view returns the store's content, or nil until its file has been read.
func (e *savedEvidence) view() *kv.View {
	if store := e.store.Load(); store != nil {
		return store.View()
	}
	return nil
}

// page answers a call for a listing of the store. A cursor from another process starts the listing again.
func (e *savedEvidence) page(state rules.State, after uint64, list func(rules.State, uint64, int) ([][]byte, uint64)) *pb.Facts {
	if uint32(after>>32) != e.run {
		after = 0
	}
	facts, revision := list(state, uint64(uint32(after)), ledger.MaxBatch)
	return factsReply(state, uint64(e.run)<<32|revision, facts...)
}

// openEvidence returns the store, and reads its file if that has not been done.
func (r *replica) openEvidence() (*saved.Store, error) {
	r.evidence.opening.Lock()
	defer r.evidence.opening.Unlock()
	if store := r.evidence.store.Load(); store != nil {
		return store, nil
	}
	store, damaged, err := saved.Open(nodedisk.Of(r.self), r.self.Accord().Domain(saved.FileName))
	if err != nil {
		return nil, err
	}
	if damaged {
		r.self.Log.Warn("the saved evidence is damaged; copying the rest from the other replicas", "file", saved.FileName)
	}
	for epoch := range (rules.State{Saved: store.View()}).SavedEpochs() {
		r.evidence.failures.due.Store(epoch, new(byte)) // The last process may have died before it wrote the file.
	}
	r.evidence.store.Store(store)
	return store, nil
}

// changeEvidence applies a transaction to the store, without syncing it. Nothing changes the store between the state
// that change gets and its transaction.
func (r *replica) changeEvidence(change func(rules.State) kv.Txn) error {
	store, err := r.openEvidence()
	if err != nil {
		return err
	}
	state := r.local()
	store.Update(func(draft *kv.View) {
		state.Saved = draft
		draft.Apply(change(state))
	})
	return nil
}

// syncEvidence makes all that is in the store durable.
func (r *replica) syncEvidence() error {
	store, err := r.openEvidence()
	if err != nil {
		return err
	}
	return store.Sync()
}

// addEvidence adds the encoded facts that the store lacks, without syncing it. It skips any that are not valid evidence.
func (r *replica) addEvidence(encoded [][]byte) error {
	if _, err := r.openEvidence(); err != nil {
		return err
	}
	state, valid := r.local(), make([]audit.Fact, len(encoded))
	var verifying errgroup.Group
	verifying.SetLimit((runtime.GOMAXPROCS(0) + 1) / 2)
	for i, data := range encoded {
		verifying.Go(func() error {
			valid[i] = state.Wanted(data)
			return nil
		})
	}
	verifying.Wait()
	return r.addVerified(valid...)
}

// addVerified is like addEvidence, for facts that have been verified. It skips nil.
func (r *replica) addVerified(facts ...audit.Fact) error {
	store, err := r.openEvidence()
	if err != nil {
		return err
	}
	state := r.forListing()
	var added []audit.Fact
	store.Update(func(draft *kv.View) {
		state.Saved = draft
		for _, f := range facts {
			if f == nil || !state.Lacks(f) || state.OverQuota(f, r.self.Name) || r.options.Forget != nil && r.options.Forget(f) {
				continue
			}
			draft.Apply(state.Save(f))
			added = append(added, f)
		}
	})
	for _, f := range added {
		r.evidence.failures.note(f)
	}
	return nil
}

// copyLedger adds the evidence that is new in this replica's copy of the ledger.
func (r *replica) copyLedger() error {
	r.evidence.copying.Lock()
	defer r.evidence.copying.Unlock()
	if _, err := r.openEvidence(); err != nil {
		return err
	}
	state := r.local()
	if err := r.addEvidence(state.NewEvidence(r.evidence.revision)); err != nil {
		return err
	}
	r.evidence.revision = state.View.Revision()
	return nil
}

// followLedger is the task that saves the ledger's evidence as soon as it comes, before a liar can erase it.
func (r *replica) followLedger(ctx context.Context, state rules.State) error {
	if err := r.copyLedger(); err != nil {
		return err
	}
	r.await(ctx, state, func(later rules.State) bool { return later.View.Revision() != state.View.Revision() })
	return nil
}

// copyPeer adds the evidence that another replica has saved since it was last asked. With stranded set,
// it is an error unless that replica is stranded (see reading.go).
func (r *replica) copyPeer(ctx context.Context, name string, stranded bool) error {
	peer := pb.NewReplicaClient(r.self.RPC.Dial(name))
	stored, _ := r.evidence.cursors.Load(name)
	cursor, _ := stored.(uint64)
	for {
		reply, err := peer.Saved(ctx, &pb.Cursor{After: cursor})
		if err == nil && stranded && !reply.Stranded {
			return errors.New("it can read the ledger")
		}
		if err != nil || len(reply.Facts) == 0 {
			return err
		}
		if reply.Amendments > uint64(len(r.local().Accord.Amendments())) {
			return errors.New("it has evidence under an amendment that this replica lacks")
		}
		if err := r.addEvidence(reply.Facts); err != nil {
			return err
		}
		cursor = reply.Cursor
		r.evidence.cursors.Store(name, cursor)
		if ledger.IsLastPage(reply.Facts) {
			return nil
		}
	}
}

// copyPeers copies from all the other replicas at once. It returns when those that are done make a majority with this one.
// The other calls go on in the background, for up to readLimit.
func (r *replica) copyPeers(ctx context.Context, stranded bool) error {
	a := r.self.Accord()
	names := a.Names(audit.Replica)
	results := make(chan error, len(names))
	for _, name := range names {
		go func() {
			if name == r.self.Name {
				results <- nil
				return
			}
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), readLimit)
			defer cancel()
			results <- r.guard(func() error { return r.copyPeer(ctx, name, stranded) })
		}()
	}
	var errs []error
	for copied := 0; copied < a.Majority(); {
		select {
		case err := <-results:
			if err == nil {
				copied++
				continue
			}
			errs = append(errs, err)
			if len(errs) > len(names)-a.Majority() {
				// The codes of the peers' errors mean nothing to this replica's caller, so they are not wrapped.
				return fmt.Errorf("cannot copy the evidence of a majority of replicas: %v", errors.Join(errs...))
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// copyEvidence adds all that the ledger holds, and all that a majority has saved.
func (r *replica) copyEvidence(ctx context.Context) error {
	if err := r.copyLedger(); err != nil {
		return err
	}
	return r.copyPeers(ctx, false)
}

// saveSubmitted syncs the votes among a caller's facts that the ledger has taken, or would have taken if a liar had not filled
// their keys. A fact whose result is nil or a conflict has been verified.
func (r *replica) saveSubmitted(ctx context.Context, facts []audit.Fact, results []error) error {
	state := r.local()
	var taken []audit.Fact
	for i, f := range facts {
		if _, isVote := f.(*audit.Vote); isVote && (results[i] == nil || errors.Is(results[i], rules.ErrConflict) && state.IsSquatted(f.Key())) {
			taken = append(taken, f)
		}
	}
	if len(taken) == 0 {
		return nil
	}
	if err := errors.Join(r.addVerified(taken...), r.copyLedger()); err != nil { // The ledger has the votes' reveals.
		return err
	}
	return errors.Join(r.syncEvidence(), r.saveProof(ctx, taken))
}

// Saved answers from memory, and without a quorum, since the caller asks every replica.
func (s service) Saved(_ context.Context, req *pb.Cursor) (*pb.Facts, error) {
	if _, err := s.openEvidence(); err != nil {
		return nil, toStatus(err)
	}
	page := s.evidence.page(s.forListing(), req.After, rules.State.SavedPage)
	page.Stranded = s.isStranded()
	return page, nil
}
