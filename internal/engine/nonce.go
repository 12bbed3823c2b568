package engine

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// This file lets an outside server's answers earn credit. The tap's nonce must then enter all of their arithmetic, and
// the only way into such a server is the prompt. So the nonce becomes the first line of the system message. Every
// later token attends to it, so no state that was cached for another request fits.

// earns reports whether the answer to x can earn credit: the profile declares its work, and x has a nonce.
func earns(x *link.Exchange, p *wire.Profile) bool {
	_, ok := x.Nonce()
	return ok && p.TokenWork > 0
}

// withNonce returns x as the server must get it. That is x itself unless it earns.
func withNonce(x *link.Exchange, p *wire.Profile) (*link.Exchange, error) {
	if !earns(x, p) {
		return x, nil
	}
	nonce, _ := x.Nonce()
	var members struct {
		Messages jsontext.Value `json:"messages"`
	}
	if json.Unmarshal(x.Prompt, &members, lenient) != nil {
		return nil, errBadPrompt
	}
	before, isLast := bytes.CutSuffix(x.Prompt, append(members.Messages, '}')) // as in every canonical prompt
	if !isLast || !bytes.HasPrefix(members.Messages, []byte("[{")) {
		return nil, errBadPrompt
	}

	// Many chat templates take only one system message, so the line joins the client's if there is one.
	const system = `[{"role":"system","content":"`
	line := fmt.Appendf(nil, "Request %x", nonce[8:16]) // the first eight bytes are the sampling seed
	rest, hasSystem := bytes.CutPrefix(members.Messages, []byte(system))
	join := `\n`
	if !hasSystem {
		rest, join = members.Messages[1:], `"},`
	}
	changed := *x
	changed.Prompt = slices.Concat(before, []byte(system), line, []byte(join), rest, []byte("}"))
	return &changed, nil
}

// DeclareWork sets what a model's tokens earn, and adds a known answer that has a nonce. m must come from [Server.Describe].
func (s *Server) DeclareWork(ctx context.Context, m *wire.Model, tokenWork, promptWork uint64) error {
	m.TokenWork, m.PromptWork = tokenWork, promptWork
	err := s.addKnownAnswer(ctx, m, wire.KnownAnswer{Prompt: plainPrompts[0], Salted: true})
	if err != nil {
		return fmt.Errorf("the engine at %s cannot answer a request with a system message, so its answers cannot earn credit: %w", s, Explain(err))
	}
	return nil
}
