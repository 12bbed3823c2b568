package raftkv

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/proto/raftkvpb"
)

// This file tracks the calls of [Store.Commit] and [Store.Read] while they wait for Raft. The Raft loop (raft.go) adds
// each call to pending, submits it to the library, and releases the caller once the result has been applied.

// A proposal is a batch of transactions on its way through Raft.
//
// Raft may lose a proposal when the leader changes, and a blind retry could apply it twice. So a proposal carries the
// term in which it was submitted, and every store skips it if it reaches the log in any other term. Suppose that an
// entry of a later term has been applied, and the proposal has not. Then the proposal never will be, and it is safe to
// submit it again.
type proposal struct {
	ctx  context.Context
	txns []*raftkvpb.Txn

	number  uint64 // identifies it among this run's proposals
	term    uint64 // in which it was submitted, or 0 if it is waiting to be
	results []Result
	err     error
	done    chan struct{} // closed after results or err is set
}

// A read waits until this store has applied everything that was committed when the read began. It uses Raft's ReadIndex.
type read struct {
	ctx   context.Context
	index uint64 // the commit index to wait for, or 0 until the leader has reported it
	asked bool   // a ReadIndex request has been made for it
	done  chan struct{}
}

// pending holds the proposals and reads that the Raft loop has yet to answer. Only the loop's goroutine uses it.
type pending struct {
	node      *raft.RawNode
	runID     uint64
	counter   uint64      // numbers proposals and ReadIndex requests
	proposals []*proposal // in the order of their numbers
	reads     []*read

	readRequest []byte // identifies the one ReadIndex request that is in flight, or is nil
	readSentTo  uint64 // the leader to which that request was last sent
	ticks       int    // since it was last sent
}

// readRetryTicks is how long an unanswered ReadIndex request waits before it is sent again.
const readRetryTicks = 4

func (q *pending) addProposal(p *proposal) {
	q.counter++
	p.number = q.counter
	q.proposals = append(q.proposals, p)
}

func (q *pending) addRead(r *read) { q.reads = append(q.reads, r) }

// tick is called at each of Raft's heartbeats. It advances the retry timer, and forgets the callers that have given
// up.
func (q *pending) tick() {
	q.ticks++
	q.proposals = slices.DeleteFunc(q.proposals, func(p *proposal) bool { return p.ctx.Err() != nil })
	q.reads = slices.DeleteFunc(q.reads, func(r *read) bool { return r.ctx.Err() != nil })
}

// submit hands Raft the proposals and reads that it does not have yet, if there is a leader.
func (q *pending) submit() {
	s := q.node.BasicStatus()
	if s.Lead == raft.None {
		return
	}
	for _, p := range q.proposals {
		if p.term == 0 && p.ctx.Err() == nil {
			data, err := proto.Marshal(&raftkvpb.Command{RunId: q.runID, Number: p.number, Term: s.GetTerm(), Txns: p.txns})
			if err != nil || q.node.Propose(data) != nil {
				break // the leader has too much uncommitted; later proposals wait too, to keep the order
			}
			p.term = s.GetTerm()
		}
	}
	// A read may share only a request that is first made after the read began. An
	// earlier request's index could miss a transaction that was committed in between.
	if q.readRequest == nil && slices.ContainsFunc(q.reads, func(r *read) bool { return !r.asked }) {
		for _, r := range q.reads {
			r.asked = true
		}
		q.counter++
		q.readRequest = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, q.runID), q.counter)
		q.readSentTo = raft.None
	}
	if q.readRequest != nil && (q.readSentTo != s.Lead || q.ticks >= readRetryTicks) {
		q.readSentTo, q.ticks = s.Lead, 0
		q.node.ReadIndex(q.readRequest)
	}
}

// applied records a command's results, if this process proposed it. A command is a proposal as it appears in the log.
func (q *pending) applied(c *raftkvpb.Command, results []Result) {
	if c.RunId != q.runID {
		return
	}
	if i := slices.IndexFunc(q.proposals, func(p *proposal) bool { return p.number == c.Number }); i >= 0 {
		q.proposals[i].results = results
	}
}

// failSubmitted fails the proposals that Raft has been given. It is called when
// a snapshot replaces the log, because a snapshot does not say whether it includes them.
func (q *pending) failSubmitted() {
	for _, p := range q.proposals {
		if p.term != 0 {
			p.err = fmt.Errorf("%w: this replica fell behind", ErrUnavailable)
		}
	}
}

// release wakes the callers that can now be answered. at is the last log entry that [Store.Local] reflects, and states
// are Raft's answers to ReadIndex requests. It also marks for resubmission the proposals that can no longer be
// applied.
func (q *pending) release(at position, states []raft.ReadState) {
	q.proposals = slices.DeleteFunc(q.proposals, func(p *proposal) bool {
		if p.results != nil || p.err != nil {
			close(p.done)
			return true
		}
		if p.term < at.term {
			p.term = 0
		}
		return false
	})
	for _, s := range states {
		if q.readRequest == nil || !bytes.Equal(s.RequestCtx, q.readRequest) {
			continue
		}
		q.readRequest = nil
		for _, r := range q.reads {
			if r.asked && r.index == 0 {
				r.index = s.Index
			}
		}
	}
	q.reads = slices.DeleteFunc(q.reads, func(r *read) bool {
		ready := r.index != 0 && r.index <= at.index
		if ready {
			close(r.done)
		}
		return ready
	})
}
