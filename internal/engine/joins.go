package engine

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
)

// This file keeps out a server that sends several tokens in one event, as vLLM and SGLang do when their HTTP process falls behind
// the model. What such a server says depends on its load. Its parser of calls gives other text, an error swallows the tokens
// before it, and SGLang reports a token without text only if that was joined to a neighbour.
//
// So under every dialect a joined event ends the answer before any of its text is emitted. A vLLM is then used no more, since it lacks
// our plugin. SGLang has no remedy, so there a join only says that the server is too busy, and the answer goes on at another.
// SGLang may send a step's text first, and its tokens in the next event. A gateway holds that text until it has seen them.

// JoinsTokens reports whether the server has sent several tokens in one event since it was last seen down.
func (s *Server) JoinsTokens() bool { return s.joinsTokens.Load() }

// errJoins ends the answer in which a server joins tokens. The server then counts as having another profile.
var errJoins = fmt.Errorf("%w: it joins tokens into one event, so its text can depend on its load; "+
	"restart it as docs/engines.md says, and without speculative decoding", inference.ErrWrongAnswer)

var errBehind = &refusal{
	reason: wire.Overloaded, full: true, what: "the engine is so busy that it joins tokens into one event; give it fewer requests at once",
}

// errorOfJoin returns the error of an answer in which a server has joined tokens. d may be nil.
func (d *dialect) errorOfJoin() error {
	if d != nil && d.owner == "sglang" {
		return errBehind
	}
	return errJoins
}

const (
	// joinTokens is the length of the answer in which a join is provoked.
	joinTokens = 64
	// slowBodies is how many requests hold up the server at once. Each has about a megabyte, which proxies admit by default.
	slowBodies, slowBodyLists = 8, 300_000
)

// ProvokeJoin has a server that can join tokens do so, after which [Server.JoinsTokens] is true. Load alone may not be enough:
// with a slow model, the HTTP process seldom falls behind. So it holds that process up during one answer, with bodies that take long
// to parse. They end too soon to be JSON, so they reach no model. Use it only on a server that has no other traffic.
func (s *Server) ProvokeJoin(ctx context.Context, m *wire.Model) {
	if slices.Contains(m.Accepts, wire.NoChat) {
		return
	}
	body := append([]byte(`{"messages":[`), bytes.Repeat([]byte("[],"), slowBodyLists)...)
	answering, answered := context.WithCancel(ctx)
	var sending sync.WaitGroup
	holdUp := sync.OnceFunc(func() {
		for range slowBodies {
			sending.Go(func() {
				for more := true; more; more = sleep.For(answering, pollInterval) {
					if response, err := s.send(answering, http.MethodPost, chatPath, s.ownHeader(), body); err == nil {
						response.Body.Close()
					}
				}
			})
		}
	})
	x := &link.Exchange{Request: link.Request{
		Model: m.Name, MaxTokens: joinTokens, TopP: 1, Stream: true, Prompt: []byte(plainPrompts[0]), IgnoreEOS: slices.Contains(m.Accepts, wire.IgnoreEOS),
	}}
	s.Replayer(m).Replay(ctx, x, nil, func(*link.Piece) bool { holdUp(); return true }) // Any other error is for the rest of a check to find.
	answered()
	sending.Wait()
}
