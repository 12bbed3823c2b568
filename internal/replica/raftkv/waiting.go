package raftkv

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/proto/memberpb"
)

// A proposal is a batch of transactions on its way through Raft.
//
// Raft may lose it when the leader changes, and a blind retry could apply it twice. So it is
// valid only in the term in which it was submitted. Once an entry of a later term has been
// applied without it, it never will be, and it is submitted again.
type proposal struct {
	ctx  context.Context
	txns []*memberpb.Txn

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

// waiting holds the callers that the Raft loop owes an answer.
type waiting struct {
	node      *raft.RawNode
	life      uint64
	counter   uint64
	proposals []*proposal // by number
	reads     []*read

	question []byte // names the one request for a read index that is in flight, if any
	askedOf  uint64 // the leader that was last sent it
	ticks    int    // since then
}

// askAgainTicks is how soon a question is taken for lost.
const askAgainTicks = 4

func (w *waiting) addProposal(p *proposal) {
	w.counter++
	p.number = w.counter
	w.proposals = append(w.proposals, p)
}

func (w *waiting) addRead(r *read) { w.reads = append(w.reads, r) }

// tick forgets the callers that have given up.
func (w *waiting) tick() {
	w.ticks++
	w.proposals = slices.DeleteFunc(w.proposals, func(p *proposal) bool { return p.ctx.Err() != nil })
	w.reads = slices.DeleteFunc(w.reads, func(r *read) bool { return r.ctx.Err() != nil })
}

// submit hands Raft whatever it does not have yet.
func (w *waiting) submit() {
	s := w.node.BasicStatus()
	if s.Lead == raft.None {
		return
	}
	for _, p := range w.proposals {
		if p.term == 0 && p.ctx.Err() == nil {
			data, err := proto.Marshal(&memberpb.Command{Life: w.life, Number: p.number, Term: s.GetTerm(), Txns: p.txns})
			if err != nil || w.node.Propose(data) != nil {
				break // the leader has too much uncommitted
			}
			p.term = s.GetTerm()
		}
	}
	// A read may share only a question that is first asked after it began.
	if w.question == nil && slices.ContainsFunc(w.reads, func(r *read) bool { return !r.asked }) {
		for _, r := range w.reads {
			r.asked = true
		}
		w.counter++
		w.question = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, w.life), w.counter)
		w.askedOf = raft.None
	}
	if w.question != nil && (w.askedOf != s.Lead || w.ticks >= askAgainTicks) {
		w.askedOf, w.ticks = s.Lead, 0
		w.node.ReadIndex(w.question)
	}
}

// applied notes a command's results, if it is this member's.
func (w *waiting) applied(c *memberpb.Command, results []Result) {
	if c.Life != w.life {
		return
	}
	if i := slices.IndexFunc(w.proposals, func(p *proposal) bool { return p.number == c.Number }); i >= 0 {
		w.proposals[i].results = results
	}
}

// lostTrack fails the submitted proposals: a snapshot does not say whether it includes them.
func (w *waiting) lostTrack() {
	for _, p := range w.proposals {
		if p.term != 0 {
			p.err = fmt.Errorf("%w: this member fell behind", ErrUnavailable)
		}
	}
}

// answer releases the callers that a published view, applied up to at, satisfies.
func (w *waiting) answer(at position, states []raft.ReadState) {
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
		if w.question == nil || !bytes.Equal(s.RequestCtx, w.question) {
			continue
		}
		w.question = nil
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
