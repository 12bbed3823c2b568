package raftkv

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/proto/raftkvpb"
)

// This file drives etcd's Raft library, once the store has passed the start-up guard (guard.go). runRaft feeds the
// library ticks, peers' messages and callers' requests. After each of those, advance does what the library asks: it
// writes to the disk, sends messages and applies committed entries, in that order. The same loop also scrubs the file,
// which means reading it back to find damage, and compacts it.

const (
	heartbeat     = 50 * time.Millisecond
	electionTicks = 10 // so a dead leader is replaced after 0.5 to 1 s
	scrubEvery    = 5 * time.Second
	scrubPerByte  = 100 * time.Nanosecond // so scrubbing reads at most 10 MB a second
	diskRetry     = 250 * time.Millisecond
	// The file is rewritten when it exceeds twice the size of the ledger by this much.
	compactionSlack = 2 << 20
	// Between one and two times this much of the log stays in memory, so that a peer that is a little behind needs no snapshot.
	logBytes = 4 << 20
)

// A loop drives the Raft library. Run's goroutine owns all of it.
type loop struct {
	*Store
	node    *raft.RawNode
	storage storage
	latest  persistentState                 // runs ahead of Store.state while it is being made durable
	queues  map[uint64]chan *raftpb.Message // messages to send, by the peer's id
	pending pending

	candidateRuns map[uint64]uint64 // for each peer, the run that last asked for a vote

	leader       uint64    // or raft.None
	caughtUp     bool      // the first read since the start has completed
	trimmedAt    uint64    // the applied index when the log in memory was last trimmed
	untrimmed    int       // bytes added to the log since then
	compactAfter time.Time // delays the next compaction after one has failed
}

// storage is the library's view of the log. It makes a snapshot only when a lagging peer needs one.
type storage struct {
	*raft.MemoryStorage
	store *Store
}

// Snapshot encodes the applied part of the state, in the format of the file.
func (st storage) Snapshot() (*raftpb.Snapshot, error) {
	state := *st.store.state.Load()
	state.log, state.commit = nil, state.applied.index
	var data bytes.Buffer
	w := recordWriter{w: &data}
	err := w.writeState(state)
	return &raftpb.Snapshot{Data: data.Bytes(), Metadata: st.metadata(state.applied)}, err
}

// metadata describes a snapshot at a position. The voters are always all the replicas.
func (st storage) metadata(at position) *raftpb.SnapshotMetadata {
	conf := new(raftpb.ConfState)
	for _, name := range st.store.names {
		conf.Voters = append(conf.Voters, st.store.idOf(name))
	}
	return &raftpb.SnapshotMetadata{Term: &at.term, Index: &at.index, ConfState: conf}
}

// newLoop starts the library from the state with which the store passed the guard.
func newLoop(s *Store) (*loop, error) {
	state := *s.state.Load()
	l := &loop{Store: s, latest: state, storage: storage{raft.NewMemoryStorage(), s}, queues: map[uint64]chan *raftpb.Message{}}
	if err := l.storage.ApplySnapshot(&raftpb.Snapshot{Metadata: l.storage.metadata(state.applied)}); err != nil {
		return nil, err
	}
	if err := l.storage.Append(state.log); err != nil {
		return nil, err
	}
	if err := l.storage.SetHardState(&raftpb.HardState{Term: &state.term, Vote: &state.vote, Commit: &state.commit}); err != nil {
		return nil, err
	}
	var err error
	l.node, err = raft.NewRawNode(&raft.Config{
		ID: s.id, Storage: l.storage, Applied: state.applied.index,
		HeartbeatTick: 1, ElectionTick: electionTicks, CheckQuorum: true, PreVote: true,
		MaxSizePerMsg: chunkBytes, MaxInflightMsgs: 128, MaxInflightBytes: 16 << 20, MaxUncommittedEntriesSize: 64 << 20,
		Logger: &raft.DefaultLogger{Logger: slog.NewLogLogger(s.self.Log.Handler(), slog.LevelDebug)},
	})
	l.candidateRuns = map[uint64]uint64{}
	l.pending = pending{node: l.node, runID: s.runID}
	return l, err
}

// runRaft takes part in Raft until ctx ends.
//
// The library trusts its peers, and panics at a message that no honest one sends. That must not end the process, which also
// holds the lanes and the evidence. So the library starts again from what is on the disk, as after a pause. Callers that
// were waiting for it time out.
func (s *Store) runRaft(ctx context.Context) {
	var requests uint64
	for ; ctx.Err() == nil; sleep.For(ctx, diskRetry) {
		if err := s.runLoop(ctx, &requests); err != nil {
			s.setStatus(status{err: fmt.Errorf("%w: Raft failed, as it does if another replica lies to it: %w", ErrUnavailable, err)})
		}
	}
}

// runLoop runs the library until it fails or ctx ends. requests counts the proposals and reads of all the loops, so that an
// answer to one of the last loop's is not taken for another's.
func (s *Store) runLoop(ctx context.Context, requests *uint64) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v", cause)
		}
	}()
	l, err := newLoop(s)
	if err != nil {
		return err
	}
	l.pending.counter = *requests
	defer func() { *requests = l.pending.counter }()
	var helpers sync.WaitGroup
	defer helpers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	deliveries := make(chan sendReport)
	for _, name := range s.names {
		if name != s.self.Name {
			queue := make(chan *raftpb.Message, 512)
			l.queues[s.idOf(name)] = queue
			helpers.Go(func() { s.sendLoop(ctx, name, queue, deliveries) })
		}
	}
	// The store reports that it is catching up until one linearizable read has completed.
	first := &read{ctx: ctx, done: make(chan struct{})}
	l.pending.addRead(first)
	caughtUp := first.done
	l.publish()
	if !s.isVoting() {
		close(s.voting)
	}

	tick := time.NewTicker(heartbeat)
	defer tick.Stop()
	type scrubbed struct {
		generation int // of the file that was read, which may have been rewritten since
		err        error
	}
	scrubDue, scrubs := time.After(scrubEvery), make(chan scrubbed, 1)
	for {
		l.reportStatus()
		select {
		case <-ctx.Done():
			return nil
		case <-tick.C:
			l.node.Tick()
			l.pending.tick()
		case msg := <-s.inbox:
			l.step(msg)
		case p := <-s.proposals:
			l.pending.addProposal(p)
		case r := <-s.reads:
			l.pending.addRead(r)
		case d := <-deliveries:
			l.report(d)
		case <-caughtUp:
			l.caughtUp, caughtUp = true, nil
		case <-scrubDue:
			generation, want := s.disk.generation, s.disk.w.recordBoundary
			helpers.Go(func() { scrubs <- scrubbed{generation, s.disk.scrub(want)} })
		case result := <-scrubs:
			scrubDue = time.After(scrubEvery + time.Duration(s.disk.w.size)*scrubPerByte)
			if result.generation == s.disk.generation && s.needsRewrite(result.err) {
				l.repair(ctx)
			}
		}
		if err := l.advance(ctx); err != nil && ctx.Err() == nil {
			return err
		}
		if ctx.Err() != nil {
			return nil
		}
	}
}

// advance takes everything that is queued, and does all the work that Raft then has
// ready. So the requests that arrived during one fsync share the next.
func (l *loop) advance(ctx context.Context) error {
	for range len(l.inbox) {
		l.step(<-l.inbox)
	}
	for range len(l.proposals) {
		l.pending.addProposal(<-l.proposals)
	}
	for range len(l.reads) {
		l.pending.addRead(<-l.reads)
	}
	for l.pending.submit(); l.node.HasReady(); l.pending.submit() {
		rd := l.node.Ready()
		// Raft would let a leader send entries before it has stored them, but here nothing is sent first. The
		// guard depends on that: a store that has forgotten an entry can get it back from the leader that sent it.
		if err := l.persist(ctx, rd); err != nil {
			return err
		}
		l.send(rd.Messages)
		if rd.SoftState != nil {
			l.leader = rd.Lead
		}
		if n := len(rd.CommittedEntries); n > 0 {
			l.latest = l.latest.applyTo(rd.CommittedEntries[n-1].GetIndex(), l.pending.applied)
		}
		l.publish()
		l.pending.release(l.latest.applied, rd.ReadStates)
		l.node.Advance(rd)
		if err := l.trim(rd.Entries); err != nil {
			return err
		}
	}
	l.compact()
	return nil
}

// persist makes rd's snapshot, entries and hard state durable, however long that takes. This is the commit point of
// every acknowledgement and vote: after a crash before it, no peer has been told anything. Usually it appends to the
// file. It rewrites the whole file if rd has a snapshot, or if the append fails.
func (l *loop) persist(ctx context.Context, rd raft.Ready) error {
	hasSnapshot, hasState := !raft.IsEmptySnap(rd.Snapshot), !raft.IsEmptyHardState(rd.HardState)
	if !hasSnapshot && !hasState && len(rd.Entries) == 0 {
		return nil
	}
	a := l.latest.appendOf(rd.Entries)
	if hasState {
		a.Term, a.Vote, a.Commit = rd.GetTerm(), rd.GetVote(), rd.GetCommit()
	}
	before := l.latest
	var err error
	if hasSnapshot {
		if before, err = readState(bytes.NewReader(rd.Snapshot.Data)); err != nil {
			return err
		}
		if err = l.storage.ApplySnapshot(&raftpb.Snapshot{Metadata: rd.Snapshot.Metadata}); err != nil {
			return err
		}
		l.pending.failSubmitted()
	}
	if l.latest, err = before.extend(a); err != nil {
		return err
	}
	if hasSnapshot || l.disk.append(a, before.commit, rd.MustSync) != nil {
		if !l.repair(ctx) {
			return ctx.Err()
		}
	}
	l.state.Store(new(l.latest))
	return l.storage.Append(rd.Entries)
}

// repair writes the file again from memory, and reports whether it succeeded before ctx ended.
// Until then the store sends no Raft messages, which to its peers is just a pause.
func (l *loop) repair(ctx context.Context) bool {
	for {
		err := l.disk.rewrite(l.latest)
		if err == nil {
			return true
		}
		l.setStatus(status{err: fmt.Errorf("%w: waiting for the disk: %w", ErrUnavailable, err)})
		if !sleep.For(ctx, diskRetry) {
			return false
		}
	}
}

// compact rewrites the file if it has grown out of proportion to the ledger.
func (l *loop) compact() {
	const perEntry = 24 // at most, besides its key and value
	live := l.latest.view.Bytes() + perEntry*int64(l.latest.view.Len())
	for _, e := range l.latest.log {
		live += int64(len(e.Data)) + perEntry
	}
	l.metrics.fileBytes.Store(int64(l.disk.w.size))
	if l.disk.w.size < 2*live+compactionSlack || time.Now().Before(l.compactAfter) {
		return
	}
	if err := l.disk.rewrite(l.latest); err != nil {
		l.self.Log.Warn("ledger file could not be compacted", "err", err)
		l.compactAfter = time.Now().Add(scrubEvery)
	}
}

// trim keeps the library's log in memory short. Each time that logBytes have been added, it notes the applied index,
// and drops the entries up to the index that it noted the time before.
func (l *loop) trim(added []*raftpb.Entry) error {
	const perEntry = 128 // of memory, besides its data
	for _, e := range added {
		l.untrimmed += len(e.Data) + perEntry
	}
	if l.untrimmed < logBytes {
		return nil
	}
	upTo := l.trimmedAt
	l.trimmedAt, l.untrimmed = l.latest.applied.index, 0
	if err := l.storage.Compact(upTo); err != raft.ErrCompacted {
		return err
	}
	return nil
}

// step hands Raft a message from a peer, unless it is a vote that an earlier run of this store asked for.
//
// A store on an old disk may stand for election twice in one term. Suppose that a voter votes for the first candidacy,
// and then restarts and forgets its vote. The guard makes the forgotten vote harmless, but only for that first
// candidacy. So if the vote is delayed, it must not count for the second.
//
// A request for a vote therefore carries the candidate's run id, which is new at each start, and the response repeats
// it. Both use the Vote field, which the library leaves unused in messages between peers.
func (l *loop) step(msg *raftpb.Message) {
	switch msg.GetType() {
	case raftpb.MsgVote:
		l.candidateRuns[msg.GetFrom()] = msg.GetVote()
	case raftpb.MsgVoteResp:
		if msg.GetVote() != l.runID {
			return
		}
	}
	l.node.Step(msg) // an error concerns only this message, and Raft tolerates losing it
}

// send queues messages for the peers, without blocking. It adds run ids to votes, as step explains.
func (l *loop) send(msgs []*raftpb.Message) {
	for _, msg := range msgs {
		switch msg.GetType() {
		case raftpb.MsgVote:
			msg.Vote = new(l.runID)
		case raftpb.MsgVoteResp:
			msg.Vote = new(l.candidateRuns[msg.GetTo()])
		}
		select {
		case l.queues[msg.GetTo()] <- msg:
		default:
			l.report(sendReport{to: msg.GetTo(), snapshot: msg.GetType() == raftpb.MsgSnap, lost: true})
		}
	}
}

// report tells Raft what became of a message.
func (l *loop) report(d sendReport) {
	outcome := raft.SnapshotFinish
	if d.lost {
		outcome = raft.SnapshotFailure
		l.node.ReportUnreachable(d.to)
	}
	if d.snapshot {
		l.node.ReportSnapshot(d.to, outcome)
	}
}

// publish makes the latest state visible to other goroutines, and wakes those that wait for a new view.
func (l *loop) publish() {
	l.state.Store(new(l.latest))
	if old := l.view.Swap(l.latest.view); old != l.latest.view {
		old.Supersede()
	}
}

func (l *loop) reportStatus() {
	switch {
	case !l.caughtUp:
		l.setStatus(status{err: errCatchingUp})
	case l.leader == raft.None:
		l.setStatus(status{err: errNoLeader})
	default:
		l.setStatus(status{leader: l.leader == l.id})
	}
}

// applyTo returns the state with its log applied up to index, which must be committed.
// If applied is not nil, it is called with each command's results.
func (state persistentState) applyTo(index uint64, applied func(*raftkvpb.Command, []Result)) persistentState {
	n := int(index - state.applied.index)
	v := state.view.Draft()
	for _, e := range state.log[:n] {
		var c raftkvpb.Command
		if proto.Unmarshal(e.Data, &c) != nil || c.Term != e.GetTerm() {
			// Every store skips the same entries: a new leader's empty one, and a
			// command that reached the log in another term than it was submitted in.
			continue
		}
		results := make([]Result, len(c.Txns))
		for i, t := range c.Txns {
			results[i] = v.Apply(txnFromProto(t))
		}
		if applied != nil {
			applied(&c, results)
		}
	}
	if v.Revision() != state.view.Revision() {
		state.view = v
	}
	state.applied, state.log = state.at(n), state.log[n:]
	return state
}
