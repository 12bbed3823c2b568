package inference

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"sync"

	"github.com/go-json-experiment/json"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// This file answers an exchange that has several choices, for any engine. Each choice becomes an exchange of its own,
// and their answers are joined in order. So the text depends neither on which choice was faster, nor on an engine's
// own way of seeding them.

// choicesAtOnce is how many choices of one exchange an engine is given at a time.
const choicesAtOnce = 16

// split yields an exchange for each of the task's choices: all those for the first input, and so on.
func (t *Task) split(x *link.Exchange) iter.Seq[*link.Exchange] {
	return func(yield func(*link.Exchange) bool) {
		one, raw, rest, n := t.Task, t.RawPrompt, t.Rest, int(max(t.N, 1))
		one.N = 0
		var prompt []byte
		for i := range t.choices() {
			if i%n == 0 {
				if t.Kind == link.Complete {
					raw.Inputs = t.Inputs[i/n:][:1]
					rest, _ = json.Marshal(raw) // it came from JSON
				}
				prompt = one.Prompt(rest)
			}
			choice, offset := *x, i
			if x.Seed != nil { // an input gets the same answers in a list as alone
				offset = i % n
			}
			choice.Prompt, choice.Seed = prompt, new(SamplingSeed(x)+uint64(offset))
			if !yield(&choice) {
				return
			}
		}
	}
}

// A joiner makes one answer from the pieces of its choices.
type joiner struct {
	x      *link.Exchange
	task   *Task
	emit   func(*link.Piece) (more bool)
	next   link.Piece // what has not been emitted
	size   int        // of all the text so far
	runs   int        // likewise
	ended  int        // how many choices are complete
	usage  wire.Usage // of those
	cached uint32     // likewise
	state  wire.Hash  // a chain of the hashes with which their metadata ended, which ends that of the whole answer

	metadata       int // bytes that have been emitted
	begun, stopped bool
}

// add takes the next piece of the current choice, and reports whether any more is wanted.
func (j *joiner) add(p *link.Piece) (more bool) {
	next := &j.next
	next.Extend(p)
	next.PromptTokens = j.usage.Prompt
	if j.ended%int(max(j.task.N, 1)) == 0 { // An input counts once, however many choices it has.
		next.PromptTokens += max(p.PromptTokens, p.Usage.Prompt)
	}
	next.Usage, next.Cached, j.size = wire.Usage{}, 0, j.size+len(p.Text)
	j.runs += bytes.Count(p.Text, []byte{link.Reasoning.Marker()}) + bytes.Count(p.Text, []byte{link.ToolCall.Marker()})
	if p.Finish.Complete() {
		j.endChoice(p)
	}
	if j.size > wire.MaxOutput(j.x.MaxTokens) || j.runs+j.ended > link.MaxRuns {
		*next = link.Piece{Finish: wire.Rejected}
	}
	switch {
	case !j.x.Stream && next.Finish == wire.Open:
		return true
	case !j.x.Stream && !next.Finish.Complete():
		*next = link.Piece{Finish: next.Finish}
	case j.begun && next.Finish.Refusal(): // which cannot follow output
		next.Finish = lateReason(next.Finish)
	}
	if j.begun {
		next.Profile = wire.Hash{}
	}
	next.Exchange, j.begun, j.metadata = j.x.Number, true, j.metadata+len(next.Metadata)
	j.stopped = !j.emit(next) || next.Finish != wire.Open
	*next = link.Piece{Text: next.Text[:0], Metadata: next.Metadata[:0]}
	return !j.stopped
}

// lateReason returns the reason for cutting an answer short that is nearest to a refusal, and blames the same party.
func lateReason(refusal wire.FinishReason) wire.FinishReason {
	switch refusal {
	case wire.Unavailable:
		return wire.Aborted
	case wire.OverQuota1s, wire.OverQuota10s, wire.OverQuota60s:
		return wire.Overloaded
	}
	return wire.Rejected
}

func (j *joiner) endChoice(last *link.Piece) {
	next := &j.next
	tokens := max(0, len(next.Metadata)-len(j.state))
	j.state, next.Metadata = sha256.Sum256(append(j.state[:], next.Metadata[tokens:]...)), next.Metadata[:tokens]
	if j.ended%int(max(j.task.N, 1)) == 0 {
		j.usage.Prompt += last.Usage.Prompt
		j.cached += last.Cached
	}
	j.usage.Completion += last.Usage.Completion
	j.usage.Reasoning += last.Usage.Reasoning
	j.ended++
	if j.ended == j.task.choices() {
		next.Metadata, next.Usage, next.Cached = append(next.Metadata, j.state[:]...), j.usage, j.cached
		return
	}
	end := link.AppendNote(nil, link.EndNote(last.Finish))
	next.Text, next.Finish, j.size = append(next.Text, end...), wire.Open, j.size+len(end)
}

// StartTask is [Engine.Start] for an exchange that has a task. start is the same, but is never given several choices.
func StartTask(x *link.Exchange, emit func(*link.Piece), start func(*link.Exchange, func(*link.Piece)) func()) func() {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		task, err := ReadTask(x)
		if err != nil || task.choices() == 1 {
			context.AfterFunc(ctx, start(x, emit))
			return
		}
		defer cancel()
		j := joiner{x: x, task: &task, emit: func(p *link.Piece) bool { emit(p); return true }}
		var running []*backlog
		for choice := range task.split(x) {
			b := &backlog{grown: make(chan struct{}, 1)}
			choice.Retrace = x.Retrace[min(j.metadata+len(j.next.Metadata), len(x.Retrace)):]
			alone := len(choice.Retrace) > 0 // Only its end shows where the next choice's part begins.
			context.AfterFunc(ctx, start(choice, b.add))
			running = append(running, b)
			if alone || len(running) == choicesAtOnce {
				running[0].feed(&j)
				running = running[1:]
			}
			if j.stopped {
				return
			}
		}
		for _, b := range running {
			b.feed(&j)
		}
	}()
	return cancel
}

// A backlog holds a choice's pieces until it is that choice's turn.
type backlog struct {
	mu    sync.Mutex
	piece link.Piece
	grown chan struct{}
}

func (b *backlog) add(p *link.Piece) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.piece.Extend(p)
	sleep.Wake(b.grown)
}

// feed passes the choice to j as it comes, until either has ended.
func (b *backlog) feed(j *joiner) {
	for p := (link.Piece{}); p.Finish == wire.Open && !j.stopped; {
		<-b.grown
		b.mu.Lock()
		p, b.piece = b.piece, link.Piece{}
		b.mu.Unlock()
		if len(p.Text) > 0 || p.Finish != wire.Open {
			j.add(&p)
		}
	}
}

// A ReplayFunc is [Replayer.Replay] for an exchange with one choice.
type ReplayFunc func(context.Context, *link.Exchange, []byte, func(*link.Piece) bool) (wire.Hash, error)

// Replay implements [Replayer] for any number of choices.
func (replay ReplayFunc) Replay(
	ctx context.Context, x *link.Exchange, metadata []byte, emit func(*link.Piece) bool,
) (trace wire.Hash, err error) {
	task, err := ReadTask(x)
	if err != nil || task.choices() == 1 {
		return replay(ctx, x, metadata, emit)
	}
	tooLong := false
	j := joiner{x: x, task: &task, emit: func(p *link.Piece) bool {
		tooLong = p.Finish == wire.Rejected
		return !tooLong && emit(p)
	}}
	for choice := range task.split(x) {
		used, before := -len(trace), j.ended
		own, err := replay(ctx, choice, metadata, func(p *link.Piece) bool {
			used += len(p.Metadata)
			return j.add(p)
		})
		if err != nil {
			return trace, err
		} else if tooLong {
			return trace, fmt.Errorf("%w: the choices do not fit in one answer", ErrImpossible)
		}
		trace = sha256.Sum256(append(trace[:], own[:]...))
		if j.stopped || j.ended == before {
			break
		}
		metadata = metadata[min(max(used, 0), len(metadata)):]
	}
	return trace, nil
}

// SamplingSeed returns the seed with which the model picks the answer's tokens: the client's if it gave
// one, and otherwise one derived from the tap's random salt. The operator can therefore never choose it.
func SamplingSeed(x *link.Exchange) uint64 {
	if x.Seed != nil {
		return *x.Seed
	}
	return binary.BigEndian.Uint64(x.TextSalt[:])
}
