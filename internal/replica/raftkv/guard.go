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

	"github.com/tapseal/tapseal/internal/replica/handover"
	"github.com/tapseal/tapseal/internal/sleep"
	"github.com/tapseal/tapseal/proto/raftkvpb"
)

// Raft is safe only if a member remembers two kinds of promise: the entries it acknowledged and
// the votes it gave. A member on an old disk has forgotten some, and cannot tell. So before it takes
// any part in Raft, a starting member replaces its state with one that makes forgetting harmless.
// There are two ways to get one: fromAllOthers, which works even if every member is starting, and
// fromBarrier, which works while a majority is running, whatever has become of the rest.
//
// Either way, the member then records the term of that state as one in which it has voted, for itself.
// If neither way is open, a member that can prove that it has forgotten nothing keeps its state (handover.go).

const (
	guardRetry = 50 * time.Millisecond
	// stallTimeout is how long a peer may send nothing. A copy may take any time while it moves.
	stallTimeout = 3 * time.Second
)

// ErrDisksLost means that a majority of members have an empty or damaged file. Any committed entry
// may have been on those alone, so the guard lets nobody pass, whatever the other members hold.
var ErrDisksLost = errors.New("a majority of the replicas' disks have an empty or damaged ledger")

// guard returns true once the member's file and memory hold all that it may have promised, and
// false if ctx ends first.
func (m *Store) guard(ctx context.Context) bool {
	began := time.Now()
	for {
		err := m.recoverPromises(ctx)
		if err == nil {
			handover.Discard(m.folder())
			m.metrics.guardSeconds.Set(time.Since(began).Seconds())
			return true
		}
		m.setStatus(status{err: fmt.Errorf("%w: starting: %w", ErrUnavailable, err)})
		if !sleep.For(ctx, guardRetry) {
			return false
		}
	}
}

// recoverPromises makes one attempt to pass the guard.
func (m *Store) recoverPromises(ctx context.Context) error {
	first, absent := m.survey(ctx)
	if lost := m.namesOf(first, (*raftkvpb.PositionReply).GetLost); m.isMajority(len(lost)) {
		return fmt.Errorf("%w (%s)", ErrDisksLost, strings.Join(lost, ", "))
	}
	if absent == nil {
		return m.fromAllOthers(ctx, first)
	}
	running := m.namesOf(first, (*raftkvpb.PositionReply).GetVoting)
	if !m.isMajority(len(running)) {
		if err := m.fromCleanStop(ctx); err != nil {
			return handover.Explain(absent, err)
		}
		return nil
	}
	return m.fromBarrier(ctx, running[rand.IntN(len(running))]) // at random, since one may be cut off from the leader
}

// fromAllOthers recovers from the most advanced image that any member holds. Every promise was made
// to another member, which had stored the entry or the term before it asked. So that image holds every
// entry that was committed, or that a leader may yet commit on the strength of a forgotten acknowledgement.
//
// It needs every member's answer, since the only other holder of an entry may be the one left out.
// It asks them all a second time, and gives up if any has restarted since the first survey. Otherwise an
// entry could dodge the survey, by being copied to a member already asked and wiped from one not yet asked.
func (m *Store) fromAllOthers(ctx context.Context, first []*raftkvpb.PositionReply) error {
	second, err := m.survey(ctx)
	if err != nil {
		return err
	}
	state := *m.state.Load()
	donor, best, term := m.self.Name, state.last(), state.term
	for i, p := range second {
		name := m.names[i]
		if p.RunId != first[i].RunId {
			return fmt.Errorf("%s restarted", name)
		}
		term = max(term, p.Term)
		if last := (position{p.LastTerm, p.LastIndex}); last.compare(best) > 0 {
			donor, best = name, last
		}
	}
	if donor != m.self.Name {
		if state, err = m.fetchState(ctx, donor, &raftkvpb.StateRequest{}); err != nil {
			return fmt.Errorf("copying from %s: %w", donor, err)
		}
		if state.last().compare(best) < 0 {
			return fmt.Errorf("%s went backwards", donor)
		}
	}
	return m.adopt(ctx, donor, state, term)
}

// fromBarrier asks a running member to commit a barrier, which is an empty entry, and copies that
// member's image. The barrier is newer than this process, so the majority that commits it does not
// include this member. That disarms every forgotten promise, even one made to a member that is absent:
//
//   - An acknowledged entry is either before the barrier in the log, and so in the copy, or it is a
//     deposed leader's and can never be committed.
//   - A vote in a term above the barrier's went to a candidate whose log lacks the barrier, and whom a
//     majority therefore refuses. And this member will not vote in the barrier's term, or an earlier one.
//
// Copying from a majority without the barrier would not do. The absent member may be a leader or a
// candidate that holds this member's forgotten promise, and needs only one more to complete a majority.
func (m *Store) fromBarrier(ctx context.Context, donor string) error {
	state, err := m.fetchState(ctx, donor, &raftkvpb.StateRequest{Barrier: true})
	if err != nil {
		return fmt.Errorf("copying from %s, once it has committed a barrier: %w", donor, err)
	}
	return m.adopt(ctx, donor, state, m.state.Load().term)
}

// adopt makes im this member's state, in the given term or a later one. It commits when the file is
// renamed into place. A crash before that leaves the old file, which is still empty or damaged if it was.
func (m *Store) adopt(ctx context.Context, donor string, state persistentState, term uint64) error {
	state = state.applyTo(state.commit, nil)
	state.term, state.vote = max(term, state.term), m.id
	if err := m.disk.rewrite(state); err != nil {
		sleep.For(ctx, diskRetry) // do not copy the ledger twenty times a second onto a full disk
		return err
	}
	m.state.Store(&state)
	m.lost.Store(false)
	m.self.Log.Info("ledger guard passed", "from", donor, "term", state.term, "index", state.last().index)
	return nil
}

func (m *Store) isMajority(n int) bool { return n > len(m.names)/2 }

// namesOf returns the members whose replies to a survey satisfy is, which is given nil for an absent member.
func (m *Store) namesOf(replies []*raftkvpb.PositionReply, is func(*raftkvpb.PositionReply) bool) (names []string) {
	for i, p := range replies {
		if is(p) {
			names = append(names, m.names[i])
		}
	}
	return names
}

// survey returns every member's position, in the order of their names.
// The position of a member that did not answer is nil, and the error names that member.
func (m *Store) survey(ctx context.Context) ([]*raftkvpb.PositionReply, error) {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	replies := make([]*raftkvpb.PositionReply, len(m.names))
	errs := make([]error, len(m.names))
	var group sync.WaitGroup
	for i, name := range m.names {
		group.Go(func() {
			replies[i], errs[i] = m.askPosition(ctx, name)
			if errs[i] != nil {
				errs[i] = fmt.Errorf("waiting for %s (start it, with an empty folder if need be): %w", name, errs[i])
			}
		})
	}
	group.Wait()
	return replies, errors.Join(errs...)
}

func (m *Store) askPosition(ctx context.Context, name string) (*raftkvpb.PositionReply, error) {
	if name == m.self.Name {
		return service{m: m}.Position(ctx, nil)
	}
	p, err := m.peer(name).Position(ctx, &raftkvpb.PositionRequest{RunId: m.runID})
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(p.Cluster, m.cluster) {
		return nil, errors.New("it serves another accord")
	}
	m.tokens.Hear(int(m.idOf(name)), p.RunId)
	return p, nil
}

// fetchState copies a member's image.
func (m *Store) fetchState(ctx context.Context, name string, req *raftkvpb.StateRequest) (persistentState, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(stallTimeout, cancel)
	defer stalled.Stop()
	stream, err := m.peer(name).State(ctx, req)
	if err != nil {
		return persistentState{}, err
	}
	return readImage(&chunkReader{next: func() (*raftkvpb.Chunk, error) {
		stalled.Reset(stallTimeout)
		return stream.Recv()
	}})
}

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
