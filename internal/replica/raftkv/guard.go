package raftkv

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/internal/replica/handover"
	"github.com/tapseal/tapseal/proto/raftkvpb"
)

// This file is the start-up guard. Raft relies on a store to keep two kinds of promise: the entries that it
// acknowledged, and the votes that it cast. A starting store may have forgotten some, because its disk may be empty or
// an old copy. So before it takes any part in Raft, it replaces its state with one that makes forgetting harmless, or
// proves that it has forgotten nothing (handover.go). The package's comment has the overview.
//
// A donor is the peer whose state is copied.

const (
	guardRetry = 50 * time.Millisecond
	// stallTimeout is how long a peer may send nothing. A copy may take any time, as long as it makes progress.
	stallTimeout = 3 * time.Second
)

// ErrDisksLost means that a majority of replicas have an empty or damaged file. A committed entry may have been
// in those files alone, so the guard lets no store pass, whatever the others hold. The refusal
// is not stored: it ends if the lost disks turn up again.
var ErrDisksLost = errors.New("a majority of the replicas' disks have an empty or damaged ledger")

// guard returns true once the store's file and memory hold all that it may have promised, and false if ctx ends first.
func (s *Store) guard(ctx context.Context) bool {
	began := time.Now()
	for {
		err := s.recoverPromises(ctx)
		if err == nil {
			handover.Discard(s.folder())
			s.metrics.guard.Store(int64(time.Since(began)))
			return true
		}
		s.setStatus(status{err: fmt.Errorf("%w: starting: %w", ErrUnavailable, err)})
		if !sleep.For(ctx, guardRetry) {
			return false
		}
	}
}

// recoverPromises makes one attempt to pass the guard. If every peer answers its survey, it uses fromAllOthers.
// Otherwise it tries fromBarrier, if a majority is running, and then fromCleanStop.
func (s *Store) recoverPromises(ctx context.Context) error {
	first, absent := s.survey(ctx)
	if lost := s.namesOf(first, (*raftkvpb.PositionReply).GetLost); s.isMajority(len(lost)) {
		return fmt.Errorf("%w (%s)", ErrDisksLost, strings.Join(lost, ", "))
	}
	if absent == nil {
		return s.fromAllOthers(ctx, first)
	}
	cannotCopy := absent
	if running := s.namesOf(first, (*raftkvpb.PositionReply).GetVoting); s.isMajority(len(running)) {
		// The donor is chosen at random, since any one peer may be partitioned from the leader.
		cannotCopy = s.fromBarrier(ctx, running[rand.IntN(len(running))])
		if cannotCopy == nil {
			return nil
		}
		// A running majority may be unable to commit without this store, for example if one of its disks is full.
	}
	if err := s.fromCleanStop(ctx); err != nil {
		return handover.Explain(cannotCopy, err)
	}
	return nil
}

// fromAllOthers recovers from the most advanced log that any store holds. first is a survey that all peers answered.
//
// Every promise was made to a peer, which had stored the entry or the term before it asked. So the most advanced log
// holds every entry that was committed, or that a leader may yet commit on the strength of a forgotten
// acknowledgement. And the highest term that any peer knows is at least that of any forgotten vote.
//
// It needs every peer's answer, since the only other holder of an entry may be the one left out. It also surveys the
// peers a second time, and gives up if any has restarted since the first survey. Peers do not all answer at the same
// moment, so one survey could miss an entry: B answers without it, then B copies it from C, then C restarts with an
// empty disk and answers without it too.
func (s *Store) fromAllOthers(ctx context.Context, first []*raftkvpb.PositionReply) error {
	second, err := s.survey(ctx)
	if err != nil {
		return err
	}
	state := *s.state.Load()
	donor, best, term := s.self.Name, state.last(), state.term
	for i, p := range second {
		name := s.names[i]
		if p.RunId != first[i].RunId {
			return fmt.Errorf("%s restarted", name)
		}
		term = max(term, p.Term)
		if last := (position{p.LastTerm, p.LastIndex}); last.compare(best) > 0 {
			donor, best = name, last
		}
	}
	if donor != s.self.Name {
		if state, err = s.fetchState(ctx, donor, &raftkvpb.StateRequest{}); err != nil {
			return fmt.Errorf("copying from %s: %w", donor, err)
		}
		if state.last().compare(best) < 0 {
			return fmt.Errorf("%s went backwards", donor)
		}
	}
	return s.adopt(ctx, donor, state, term)
}

// fromBarrier asks a running peer to commit a barrier, which is an empty entry, and copies that peer's state.
// The barrier is newer than this process, so the majority that commits it does not include this store.
// That makes every forgotten promise harmless, even one that was made to a peer which is now absent:
//
//   - An acknowledged entry is either before the barrier in the log, and so in the copy, or it is a
//     deposed leader's and can never be committed.
//   - A vote in a term above the barrier's went to a candidate whose log lacks the barrier, and whom a
//     majority therefore refuses. And this store will not vote in the barrier's term, or an earlier one.
//
// Copying from a majority without the barrier would not do. The absent peer may be a leader or a
// candidate that holds this store's forgotten promise, and needs only one more to complete a majority.
func (s *Store) fromBarrier(ctx context.Context, donor string) error {
	state, err := s.fetchState(ctx, donor, &raftkvpb.StateRequest{Barrier: true})
	if err != nil {
		return fmt.Errorf("copying from %s, once it has committed a barrier: %w", donor, err)
	}
	return s.adopt(ctx, donor, state, s.state.Load().term)
}

// adopt makes state this store's own, in the given term or in the state's, whichever is later. It records a vote for
// this store in that term, in place of any vote that was forgotten.
//
// The commit point is the rename of the new file. A crash before that leaves the old file, and if that counted as lost it still does.
func (s *Store) adopt(ctx context.Context, donor string, state persistentState, term uint64) error {
	state = state.applyTo(state.commit, nil)
	state.term, state.vote = max(term, state.term), s.id
	if err := s.disk.rewrite(state); err != nil {
		sleep.For(ctx, diskRetry) // do not copy the ledger twenty times a second onto a full disk
		return err
	}
	s.state.Store(&state)
	s.lost.Store(false)
	s.self.Log.Info("ledger guard passed", "from", donor, "term", state.term, "index", state.last().index)
	return nil
}

func (s *Store) isMajority(n int) bool { return n > len(s.names)/2 }

// namesOf returns the names of the replicas whose replies to a survey pass the test is. That function is called with
// nil for a peer that did not answer.
func (s *Store) namesOf(replies []*raftkvpb.PositionReply, is func(*raftkvpb.PositionReply) bool) (names []string) {
	for i, p := range replies {
		if is(p) {
			names = append(names, s.names[i])
		}
	}
	return names
}

// survey asks every store for its position, which is its term, the end of its log, and whether its file is lost and
// whether it has passed the guard. It returns the replies in the order of s.names, this store's included. The reply of
// a peer that did not answer is nil, and the error names that peer.
func (s *Store) survey(ctx context.Context) ([]*raftkvpb.PositionReply, error) {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	replies := make([]*raftkvpb.PositionReply, len(s.names))
	errs := make([]error, len(s.names))
	var group sync.WaitGroup
	for i, name := range s.names {
		group.Go(func() {
			replies[i], errs[i] = s.askPosition(ctx, name)
			if errs[i] != nil {
				errs[i] = fmt.Errorf("waiting for %s (start it, with an empty folder if need be): %w", name, errs[i])
			}
		})
	}
	group.Wait()
	return replies, errors.Join(errs...)
}

// askPosition asks one store for its position. Each side also notes the other's run id. That is how a peer which
// witnessed a clean stop knows whether the stopped replica has run since (see handover.go).
func (s *Store) askPosition(ctx context.Context, name string) (*raftkvpb.PositionReply, error) {
	if name == s.self.Name {
		return service{store: s}.Position(ctx, nil)
	}
	p, err := s.peer(name).Position(ctx, &raftkvpb.PositionRequest{RunId: s.runID})
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(p.Cluster, s.cluster) {
		return nil, errors.New("it serves another accord")
	}
	s.tokens.Hear(int(s.idOf(name)), p.RunId)
	return p, nil
}

// fetchState copies a peer's persistent state.
func (s *Store) fetchState(ctx context.Context, name string, req *raftkvpb.StateRequest) (persistentState, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(stallTimeout, cancel)
	defer stalled.Stop()
	stream, err := s.peer(name).State(ctx, req)
	if err != nil {
		return persistentState{}, err
	}
	return readState(&chunkReader{next: func() (*raftkvpb.Chunk, error) {
		stalled.Reset(stallTimeout)
		return stream.Recv()
	}})
}

// A chunkReader reads a stream of chunks as one sequence of bytes.
type chunkReader struct {
	next func() (*raftkvpb.Chunk, error)
	left []byte
}

func (r *chunkReader) Read(p []byte) (int, error) {
	for len(r.left) == 0 {
		c, err := r.next()
		if err != nil {
			return 0, err
		}
		r.left = c.Data
	}
	n := copy(p, r.left)
	r.left = r.left[n:]
	return n, nil
}
