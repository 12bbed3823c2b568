package engine

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
)

// This file lets an outside server's answers earn credit. The tap's nonce must then enter all of their arithmetic, and
// the only way into such a server is the prompt. So the nonce becomes a line of it. Every later token attends to that
// line, so none of their states can come from a cache. The line ends the prompt, which keeps the prefix cache and earns
// nothing for the prompt, or else it begins the prompt. See journal/late-nonce.md.
//
// Like a dialect, each line and its place are a format: a replayer must put it just where the gateway did.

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
	changed := *x
	var err error
	if at := link.LastInput(x.Prompt); at >= 0 && slices.Contains(p.Accepts, wire.LateNonce) {
		changed.Prompt, err = appendLine(x.Prompt, at, nonce)
	} else {
		changed.Prompt, err = prependLine(x.Prompt, nonce)
	}
	return &changed, err
}

// lettersOf returns the ten letters of a late line, which have 47 bits.
func lettersOf(nonce wire.Salt) []byte {
	letters := make([]byte, 10)
	n := binary.BigEndian.Uint64(nonce[8:]) // the first eight bytes are the sampling seed
	for i := range letters {
		letters[i], n = 'a'+byte(n%26), n/26
	}
	return letters
}

const errDroppedLine = brokenRule("its chat template drops the tap's line")

// checkLine returns an error if x would earn credit, though the model would not read its line. No list of chats reaches
// every branch of a template, so the server is asked what it makes of this one.
func (t *target) checkLine(ctx context.Context, d dialect, x *link.Exchange, h http.Header) error {
	if t.model.TokenWork == 0 || !slices.Contains(t.model.Accepts, wire.CheckedNonce) || !x.Earns() {
		return nil
	}
	d.path = d.renderPath
	body, err := t.prepare(ctx, &d, x, 1, 1)
	if err != nil {
		return err
	}
	body = slices.Insert(body, len("{"), []byte(`"return_token_strs":true,`)...)
	return t.complete(ctx, &d, body, h, &answer{readWhole: func(response io.Reader) error {
		var rendered struct {
			Prompt string   `json:"prompt"`     // llama.cpp
			Tokens []string `json:"token_strs"` // vLLM
		}
		err := json.UnmarshalRead(io.LimitReader(response, maxTokenList), &rendered, lenient)
		nonce, text := x.TextSalt, rendered.Prompt+strings.Join(rendered.Tokens, "")
		if err != nil || rendered.Prompt == "" && rendered.Tokens == nil {
			return errors.New("the engine does not show what its chat template makes of a request")
		} else if !strings.Contains(text, string(lettersOf(nonce))) && !strings.Contains(text, fmt.Sprintf("%x", nonce[8:16])) {
			return errDroppedLine
		}
		return nil
	}})
}

// appendLine adds a line to the content of the message that begins at the given offset. An engine must compute the
// line for every call, so it is short. It is a comment, so that models pass over it.
func appendLine(prompt []byte, at int, nonce wire.Salt) ([]byte, error) {
	line := fmt.Appendf(nil, `\n<!--%s-->`, lettersOf(nonce))

	message := jsontext.NewDecoder(bytes.NewBuffer(prompt[at:]), lenient)
	message.ReadToken() // the brace that LastInput found
	for {
		name, nameErr := message.ReadValue()
		isContent := string(name) == `"content"`
		value, err := message.ReadValue()
		switch {
		case nameErr != nil || err != nil:
			return nil, errBadPrompt
		case !isContent:
			continue
		case bytes.HasSuffix(value, []byte("}]")):
			line = fmt.Appendf(nil, `,{"type":"text","text":"%s"}`, line)
		case value.Kind() != '"':
			return prependLine(prompt, nonce)
		}
		end := at + int(message.InputOffset()) - 1
		return slices.Concat(prompt[:end], line, prompt[end:]), nil
	}
}

// prependLine makes the nonce the first line of the system message.
func prependLine(prompt []byte, nonce wire.Salt) ([]byte, error) {
	before, messages := split(prompt)
	if len(messages) == 0 {
		return nil, errBadPrompt
	}

	// Many chat templates take only one system message, so the line joins the client's if there is one.
	const system = `[{"role":"system","content":"`
	line := fmt.Appendf(nil, "Request %x", nonce[8:16])
	rest, hasSystem := bytes.CutPrefix(messages, []byte(system))
	join := `\n`
	if !hasSystem {
		rest, join = messages[1:], `"},`
	}
	return slices.Concat(before, []byte(system), line, []byte(join), rest), nil
}

// DeclareWork sets what a model's tokens earn, and adds a known answer that has a nonce. m must come from
// [Server.Describe]. Unless promptWork is 0, the nonce must begin the prompt, which defeats the prefix cache.
// With 0, prompts earn nothing, and get no price: only the parties can know how slowly their engines read.
func (s *Server) DeclareWork(ctx context.Context, m *wire.Model, tokenWork, promptWork uint64) error {
	m.TokenWork, m.PromptWork = tokenWork, promptWork
	if promptWork == 0 {
		m.Accepts = append(slices.Clip(m.Accepts), wire.LateNonce)
	}
	checked := *m
	checked.Accepts = append(slices.Clip(m.Accepts), wire.CheckedNonce)
	if dialects[m.Engine].renderPath != "" && !s.cannotRender(ctx, &checked) {
		m.Accepts = checked.Accepts
	}
	err := s.checkNonceEnters(ctx, m)
	if err == nil {
		err = s.addKnownAnswer(ctx, m, wire.KnownAnswer{Prompt: plainPrompts[0], Salted: true})
	}
	if err != nil {
		return fmt.Errorf("the answers of the engine at %s cannot earn credit: %w", s, Explain(err))
	}
	return nil
}

// cannotRender reports whether the server lacks what [wire.CheckedNonce] needs, as a router may.
func (s *Server) cannotRender(ctx context.Context, m *wire.Model) bool {
	k := wire.KnownAnswer{Prompt: plainPrompts[0], MaxTokens: 1, Temperature: 1, Salted: true}
	_, err := inference.HashKnownAnswer(ctx, s.Replayer(m), m.Name, &k)
	return err != errDroppedLine && lacksTask(err)
}

// checkNonceEnters returns an error if the chat template leaves out the line, for some way in which a chat can end. An
// operator could send itself such chats, and earn for answers from a cache.
func (s *Server) checkNonceEnters(ctx context.Context, m *wire.Model) error {
	const (
		system    = `{"role":"system","content":"Be brief."}`
		user      = `{"role":"user","content":"What is a river?"}`
		assistant = `{"role":"assistant","content":"It is"}`
		parts     = `{"role":"user","content":[{"type":"text","text":"What is a river?"}]}`
		result    = `{"role":"tool","tool_call_id":"call00000","content":"water"}`
		call      = `{"role":"assistant","content":"","tool_calls":[` +
			`{"id":"call00000","type":"function","function":{"name":"define","arguments":"{}"}}]}`
		resultInParts = `{"role":"tool","tool_call_id":"call00000","content":[{"type":"text","text":"water"}]}`
		tools         = `"tools":[{"type":"function","function":{"name":"define","parameters":{"type":"object"}}}],`
	)
	for _, chat := range []struct{ ending, messages string }{
		{"a user's message", user},
		{"a second turn", system + "," + user + "," + assistant + "," + user},
		{"a message in parts", parts},
		{"two messages from the user", user + "," + user},
		{"a tool's result", user + "," + call + "," + result},
		{"a tool's result in parts", user + "," + call + "," + resultInParts},
		{"two tools' results", user + "," + call + "," + result + "," + result},
		{"a user's message after a result", user + "," + call + "," + result + "," + user},
		{"a user's message after a call", user + "," + call + "," + user},
		{"a result of no call", user + "," + result},
		{"the assistant's message", user + "," + assistant},
		{"a late system message", user + "," + system},
		{"a user's message after two system messages", system + "," + system + "," + user},
		{"a result in JSON", user + "," + call + "," + `{"role":"tool","tool_call_id":"call00000","content":"{}"}`},
	} {
		for _, with := range []struct{ words, members string }{{}, {" and offers a tool", tools}} {
			if err := s.tryNonces(ctx, m, "{"+with.members+`"messages":[`+chat.messages+"]}"); err != nil {
				return fmt.Errorf("%w, given a chat that ends in %s%s", err, chat.ending, with.words)
			}
		}
	}
	return nil
}

// tryNonces returns an error if the line changes nothing in the answer to a prompt, or makes the engine refuse it.
func (s *Server) tryNonces(ctx context.Context, m *wire.Model, prompt string) error {
	state := func(nonce byte, seed *uint64) (state []byte, err error) {
		x := &link.Exchange{Request: link.Request{MaxTokens: 4, Temperature: 1, TopP: 1, IgnoreEOS: true, Seed: seed}}
		x.Prompt, x.TextSalt[8] = []byte(prompt), nonce
		_, err = s.Replayer(m).Replay(ctx, x, nil, func(p *link.Piece) bool {
			state = append(state, p.Metadata...)
			return true
		})
		if reason := refusalIn(err); reason != wire.Open && !slices.Contains(busy, reason) && err != errDroppedLine {
			return state, nil
		}
		return state, err
	}
	first, firstErr := state(0, nil)
	second, secondErr := state(1, nil)
	if err := cmp.Or(firstErr, secondErr); err != nil || !bytes.Equal(first, second) {
		return err
	} else if len(first) > len(wire.Hash{}) { // A chat that is refused, or whose answer commits no token, earns nothing.
		return errDroppedLine
	}
	withoutLine, err := state(0, new(uint64))
	if len(first) == 0 && len(withoutLine) > 0 && slices.Contains(m.Accepts, wire.LateNonce) {
		return errors.New("its chat template refuses the tap's line, which --prompt-work would move to the start")
	}
	return err
}
