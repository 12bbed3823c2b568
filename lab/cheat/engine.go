package cheat

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/model"
	"github.com/tapseal/tapseal/link"
)

// Engine returns an engine that answers each cheat's share of the requests dishonestly, and leaves the rest
// to the honest engine. Dishonest answers come at pace tokens a second, or all at once if pace is 0.
func (s Set) Engine(honest link.Engine, pace float64) link.Engine {
	e := &engine{honest: honest, pace: pace}
	for _, kind := range Kinds {
		if s[kind] > 0 && answerers[kind] != nil {
			c := &scheme{share: s[kind], credit: rand.Float64(), answer: map[string]answerer{}}
			for _, m := range model.Declared() {
				c.answer[m.Name()] = answerers[kind](m)
			}
			e.schemes = append(e.schemes, c)
		}
	}
	if len(e.schemes) == 0 {
		return honest
	}
	return e
}

type engine struct {
	honest link.Engine
	pace   float64

	mu      sync.Mutex // guards each scheme's credit
	schemes []*scheme
}

// A scheme is one cheat in progress. It takes evenly spaced exchanges, and not random ones: with a share of
// 0.01, every hundredth. The audit samples uniformly, so that does not change the chance of being caught. But
// it lets a drill know how many bad answers each epoch holds.
type scheme struct {
	share  float64
	credit float64             // grows by share with each exchange; at 1, the scheme takes one
	answer map[string]answerer // by model name
}

func (e *engine) Start(x *link.Exchange, emit func(*link.Piece)) (cancel func()) {
	answer := e.next(x.Model)
	if answer == nil {
		return e.honest.Start(x, emit)
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		p := answer(x)
		p.Exchange, p.Model = x.Number, model.Named(x.Model).Digest()
		e.deliver(ctx, p, x.Stream, emit)
	}()
	return cancel
}

// next returns the cheat for the next exchange, or nil if that exchange is to be answered honestly.
func (e *engine) next(model string) (answer answerer) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, c := range e.schemes {
		c.credit += c.share
		if c.credit >= 1 && answer == nil {
			c.credit--
			answer = c.answer[model]
		}
	}
	return answer
}

// deliver emits a finished answer as if it were being generated. The argument rest starts as the whole
// answer, and deliver removes each token from it as that token is emitted.
func (e *engine) deliver(ctx context.Context, rest *link.Piece, streamed bool, emit func(*link.Piece)) {
	began := time.Now()
	for tokens, n := rest.Steps.Len(), 1; e.pace > 0 && n < tokens; n++ {
		if streamed {
			_, length := rest.Steps.At(0)
			emit(&link.Piece{Exchange: rest.Exchange, Model: rest.Model, Text: rest.Text[:length], Steps: rest.Steps[:link.StepSize]})
			rest.Model, rest.Text, rest.Steps = audit.Hash{}, rest.Text[length:], rest.Steps[link.StepSize:]
		}
		select {
		case <-time.After(time.Duration(float64(n)/e.pace*float64(time.Second)) - time.Since(began)):
		case <-ctx.Done():
			rest.Text, rest.Steps, rest.Finish = nil, nil, audit.Cancelled
			emit(rest)
			return
		}
	}
	emit(rest)
}
