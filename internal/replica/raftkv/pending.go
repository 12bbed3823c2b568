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

// A proposal is a batch of transactions on its way through Raft.
//
// Raft may lose it when the leader changes, and a blind retry could apply it twice. So it is
// valid only in the term in which it was submitted. Once an entry of a later term has been
// applied without it, it never will be, and it is submitted again.
type proposal struct {
	ctx  context.Context
	txns []*raftkvpb.Txn

	number  uint64
	term    uint64 // 0 while it is not submitted
	results []Result
	err     error
	done    chan struct{} // closed after results or err is set
}

// A read waits until this member has applied all that was committed when it began.
type read struct {
	ctx   context.Context
	index uint64 // 0 until the leader has said what that was
	asked bool
	done  chan struct{}
}

// pending holds the callers that the Raft loop owes an answer.
type pending struct {
	node      *raft.RawNode
	runID     uint64
	counter   uint64
	proposals []*proposal // by number
	reads     []*read

	readRequest []byte // names the one request for a read index that is in flight, if any
	readSentTo  uint64 // the leader that was last sent it
	ticks       int    // since then
}

// readRetryTicks is how soon a question is taken for lost.
const readRetryTicks = 4

func (w *pending) addProposal(p *proposal) {
	w.counter++
	p.number = w.counter
	w.proposals = append(w.proposals, p)
}

func (w *pending) addRead(r *read) { w.reads = append(w.reads, r) }

// tick forgets the callers that have given up.
func (w *pending) tick() {
	w.ticks++
	w.proposals = slices.DeleteFunc(w.proposals, func(p *proposal) bool { return p.ctx.Err() != nil })
	w.reads = slices.DeleteFunc(w.reads, func(r *read) bool { return r.ctx.Err() != nil })
}

// submit hands Raft whatever it does not have yet.
func (w *pending) submit() {
	s := w.node.BasicStatus()
	if s.Lead == raft.None {
		return
	}
	for _, p := range w.proposals {
		if p.term == 0 && p.ctx.Err() == nil {
			data, err := proto.Marshal(&raftkvpb.Command{RunId: w.runID, Number: p.number, Term: s.GetTerm(), Txns: p.txns})
			if err != nil || w.node.Propose(data) != nil {
				break // the leader has too much uncommitted
			}
			p.term = s.GetTerm()
		}
	}
	// A read may share only a question that is first asked after it began.
	if w.readRequest == nil && slices.ContainsFunc(w.reads, func(r *read) bool { return !r.asked }) {
		for _, r := range w.reads {
			r.asked = true
		}
		w.counter++
		w.readRequest = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, w.runID), w.counter)
		w.readSentTo = raft.None
	}
	if w.readRequest != nil && (w.readSentTo != s.Lead || w.ticks >= readRetryTicks) {
		w.readSentTo, w.ticks = s.Lead, 0
		w.node.ReadIndex(w.readRequest)
	}
}

// applied notes a command's results, if it is this member's.
func (w *pending) applied(c *raftkvpb.Command, results []Result) {
	if c.RunId != w.runID {
		return
	}
	if i := slices.IndexFunc(w.proposals, func(p *proposal) bool { return p.number == c.Number }); i >= 0 {
		w.proposals[i].results = results
	}
}

// failSubmitted fails the submitted proposals: a snapshot does not say whether it includes them.
func (w *pending) failSubmitted() {
	for _, p := range w.proposals {
		if p.term != 0 {
			p.err = fmt.Errorf("%w: this member fell behind", ErrUnavailable)
		}
	}
}

// release releases the callers that a published view, applied up to at, satisfies.
func (w *pending) release(at position, states []raft.ReadState) {
	w.proposals = slices.DeleteFunc(w.proposals, func(p *proposal) bool {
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
		if w.readRequest == nil || !bytes.Equal(s.RequestCtx, w.readRequest) {
			continue
		}
		w.readRequest = nil
		for _, r := range w.reads {
			if r.asked && r.index == 0 {
				r.index = s.Index
			}
		}
	}
	w.reads = slices.DeleteFunc(w.reads, func(r *read) bool {
		ready := r.index != 0 && r.index <= at.index
		if ready {
			close(r.done)
		}
		return ready
	})
}
