package engine

import (
	"context"
	"crypto/sha256"
	"encoding/base32"
	"regexp"
	"slices"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// This file is for chat templates, such as Mistral's, that refuse the ids which a tap gives to calls of tools.

// resultPrompt has such an id.
const resultPrompt = `{"messages":[{"role":"user","content":"What is the weather in Oslo?"},{"role":"assistant","content":"",` +
	`"tool_calls":[{"id":"call_5f0c1e7a9b3d2c4e6f8a0b1c0000","type":"function",` +
	`"function":{"name":"get_weather","arguments":"{\"city\":\"Oslo\"}"}}]},` +
	`{"role":"tool","content":"12 degrees","tool_call_id":"call_5f0c1e7a9b3d2c4e6f8a0b1c0000"}]}`

// callID matches an id in canonical messages. Within a string, the quotes would be escaped.
var callID = regexp.MustCompile(`(\{"id":"|,"tool_call_id":")((?:[^"\\]|\\.)*)`)

// withShortIDs returns x as a server of the profile must get it. Like a dialect, this is a format.
func withShortIDs(x *link.Exchange, p *wire.Profile) *link.Exchange {
	if !slices.Contains(p.Accepts, wire.ShortCallIDs) {
		return x
	}
	changed := *x
	options, messages := split(x.Prompt)
	changed.Prompt = append(options, callID.ReplaceAllFunc(messages, func(member []byte) []byte {
		parts := callID.FindSubmatch(member)
		sum := sha256.Sum256(parts[2])
		return append(slices.Clone(parts[1]), base32.StdEncoding.EncodeToString(sum[:])[:9]...)
	})...)
	return &changed
}

// addResult adds the known answer to a tool's result, with short ids if the server takes no others.
func (s *Server) addResult(ctx context.Context, m *wire.Model) error {
	err := s.addKnownAnswer(ctx, m, wire.KnownAnswer{Prompt: resultPrompt})
	if !IsRejection(err) {
		return err
	}
	short := *m
	short.Accepts = append(slices.Clip(m.Accepts), wire.ShortCallIDs)
	err = s.addKnownAnswer(ctx, &short, wire.KnownAnswer{Prompt: resultPrompt})
	if err == nil {
		*m = short
	}
	return err
}
