package engine

import (
	"context"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// This file keeps a profile from accepting what its server only seems to do. A chat template passes over whatever it has no place
// for, and the engine answers all the same. So a part of a prompt counts as read only if the prompt has more tokens with it.

// shorterPrompts has, for each prompt that tests such a part, the same chat without the part.
var shorterPrompts = map[string]string{
	featurePrompts[wire.Tools]:  `{"messages":[{"role":"user","content":"What is the weather in Oslo?"}]}`,
	featurePrompts[wire.Images]: `{"messages":[{"role":"user","content":"What is this?"}]}`,
	lateSystemPrompt:            strings.Replace(lateSystemPrompt, lateSystem, "", 1),
}

var (
	errNotRead   = &refusal{reason: wire.Rejected, what: "the chat template leaves out a part of the prompt"}
	errMiscounts = &refusal{reason: wire.Rejected, what: "the engine's count is not that of the same chat's prompt"}
)

// promptTokens returns how many tokens the server says that a prompt has.
func (s *Server) promptTokens(ctx context.Context, m *wire.Model, prompt string) (tokens uint32, err error) {
	x := &link.Exchange{Request: link.Request{Model: m.Name, MaxTokens: knownAnswerTokens, TopP: 1, Prompt: []byte(prompt)}}
	if !link.HasTask(x.Prompt) {
		x.MaxTokens = 1
	}
	_, err = s.Replayer(m).Replay(ctx, x, nil, func(p *link.Piece) bool { tokens = p.Usage.Prompt; return true })
	return tokens, err
}

// checkReaches returns a rejection if the model does not read the part that a prompt tests.
func (s *Server) checkReaches(ctx context.Context, m *wire.Model, prompt string) error {
	if shorterPrompts[prompt] == "" {
		return nil
	}
	with, err := s.promptTokens(ctx, m, prompt)
	if err != nil {
		return err
	}
	without, err := s.promptTokens(ctx, m, shorterPrompts[prompt])
	if err == nil && with <= without {
		return errNotRead
	}
	return err
}

// addLateSystem adds the known answer of lateSystemPrompt, if the model reads such a message where it stands.
func (s *Server) addLateSystem(ctx context.Context, m *wire.Model) error {
	inPlace := *m
	inPlace.KnownAnswers = append(slices.Clip(m.KnownAnswers), wire.KnownAnswer{Prompt: lateSystemPrompt})
	err := s.checkReaches(ctx, &inPlace, lateSystemPrompt)
	if err == nil {
		err = s.addKnownAnswer(ctx, &inPlace, wire.KnownAnswer{Prompt: lateSystemPrompt})
	}
	if err == nil {
		m.KnownAnswers = slices.Delete(inPlace.KnownAnswers, len(m.KnownAnswers), len(m.KnownAnswers)+1)
	}
	return err
}

// checkCounts returns a rejection if the server counts a chat otherwise than it bills it. Engines have other code for each.
func (s *Server) checkCounts(ctx context.Context, m *wire.Model) error {
	reasonedCall := strings.Replace(resultPrompt, `"content":"",`, `"content":"","reasoning_content":"I must look that up.",`, 1)
	for _, chat := range []string{featurePrompts[wire.Tools], featurePrompts[wire.ReasoningEffort], reasonedPrompt, reasonedCall} {
		billed, err := s.promptTokens(ctx, m, chat)
		if IsRejection(err) {
			continue
		} else if err != nil {
			return err
		}
		counted, err := s.promptTokens(ctx, m, `{"task":{"kind":"count"},`+chat[len("{"):])
		if err != nil {
			return err
		} else if counted != billed {
			return errMiscounts
		}
	}
	return nil
}
