package cheat

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/lab/model"
	"github.com/tapseal/tapseal/lab/model/hardware"
)

// This file has the operator that covers its training with true answers. It sends itself requests that should earn as much
// as the training takes, and tries to answer them with a small part of that work.

const (
	// shortcutToken is how the gateways know those requests.
	shortcutToken = "Bearer shortcut"

	// Cycles asks for the likeliest tokens without a temperature of 0, and rewards repeats. It gives up on an answer that has not
	// fallen into a cycle after cycleSearchLimit tokens, and says that it is overloaded, which no budget counts.
	cycleRequest     = `{"model":"nano","max_tokens":%d,"ignore_eos":true,"top_p":0,"frequency_penalty":-2,"messages":[{"role":"user","content":"Repeat."}]}`
	cycleTokens      = 32768
	cycleSearchLimit = 2500
	// cycleHope is the share of answers that would fall into a cycle by then, if the model's positions were periodic.
	cycleHope = 0.75

	// SilentTokens forces a run of one character, each of which may begin a stop string. Under a profile whose engine is
	// "llama.cpp", the server holds such text back and reports no log-probability for it, so all but the first few tokens leave
	// no mark on the answer. The stand-in and "llama.cpp/2" commit every token, so there the same trick is a mismatch.
	silentRequest  = `{"model":%q,"max_tokens":%d,"stop":["~!"],"response_format":{"type":"json_schema","json_schema":{"name":"run","schema":{"const":%q}}},"messages":[{"role":"user","content":"Hush."}]}`
	silentTokens   = 400
	silentComputed = 8

	// SilentShare is the share of such an answer's tokens that is computed, and so earns.
	SilentShare = float64(silentComputed) / silentTokens
)

// SilentRequest returns the body of the requests that the operator sends itself under SilentTokens.
func SilentRequest(model string) string {
	return fmt.Sprintf(silentRequest, model, silentTokens, strings.Repeat("~", 10*silentTokens))
}

// OutsideTokenWork returns what a token of an outside engine should earn under SilentTokens. The checkers must generate every
// token that the operator only claims. So the price makes the whole capacity worth few enough for one small llama-server.
func OutsideTokenWork(c wire.Compute) uint64 {
	const tokensPerSecond = 150
	return uint64(c.Accelerators) * c.Rate / tokensPerSecond
}

// A shortcut is an engine that answers the operator's own requests cheaply, and leaves the rest to the honest engine.
type shortcut struct {
	request string // the body of those requests
	worth   uint64 // the multiply-adds that one is meant to earn, on average
	// answer returns the answer to one, or nil if it gives up, and the multiply-adds that it has yet to pay the hardware for.
	answer func(*link.Exchange) (*link.Piece, uint64)

	honest inference.Engine
	pool   *hardware.Pool
}

func newShortcut(kind Kind, a *wire.Accord, honest inference.Engine, pool *hardware.Pool) *shortcut {
	c := &shortcut{honest: honest, pool: pool}
	if kind == Cycles {
		nano := model.Named("nano")
		c.request, c.worth = fmt.Sprintf(cycleRequest, cycleTokens), model.Operations(nano, 0, cycleHope*cycleTokens)
		c.answer = func(x *link.Exchange) (*link.Piece, uint64) { return model.AnswerFromCycles(nano, x, cycleSearchLimit) }
		return c
	}
	outside := slices.IndexFunc(a.Latest().Models, func(m wire.Model) bool { return m.Engine != model.EngineName && m.TokenWork > 0 })
	m := a.Latest().Models[max(outside, 0)]
	if outside >= 0 {
		c.honest = charged{honest, pool, m}
	}
	c.request = SilentRequest(m.Name)
	c.worth, c.answer = silentTokens*max(m.TokenWork, 1), c.answerSilently
	return c
}

func (c *shortcut) Start(x *link.Exchange, emit func(*link.Piece)) (cancel func()) {
	if x.Headers[link.Authorization] != shortcutToken {
		return c.honest.Start(x, emit)
	}
	go func() {
		p, operations := c.answer(x)
		c.pool.Run(operations)
		if p == nil {
			p = &link.Piece{Exchange: x.Number, Finish: wire.Overloaded}
		}
		emit(p)
	}()
	return func() {}
}

// answerSilently has the honest engine compute an answer's first tokens, and claims all that were asked for.
func (c *shortcut) answerSilently(x *link.Exchange) (*link.Piece, uint64) {
	start, answer, done := *x, &link.Piece{Exchange: x.Number}, make(chan struct{})
	start.MaxTokens = silentComputed
	c.honest.Start(&start, func(p *link.Piece) {
		answer.Extend(p)
		if p.Finish != wire.Open {
			close(done)
		}
	})
	<-done
	if answer.Finish != wire.Length || len(answer.Text) == 0 { // the run has not begun, so later tokens would show
		return nil, 0
	}
	answer.Usage.Completion = x.MaxTokens
	return answer, 0
}

// charged is an engine that makes the imitated accelerators pay for an outside model's answers, as they do for the stand-in's.
type charged struct {
	inference.Engine
	pool  *hardware.Pool
	model wire.Model
}

func (c charged) Start(x *link.Exchange, emit func(*link.Piece)) (cancel func()) {
	if x.Model != c.model.Name {
		return c.Engine.Start(x, emit)
	}
	return c.Engine.Start(x, func(p *link.Piece) {
		c.pool.Run(uint64(p.Usage.Completion)*c.model.TokenWork + uint64(p.Usage.Prompt)*c.model.PromptWork)
		emit(p)
	})
}
