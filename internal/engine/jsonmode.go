package engine

import (
	"context"
	"errors"
	"net/http"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/tapseal/tapseal/core/link"
)

// This file answers a request for either a call or JSON, on an engine that has no grammar for both. The model first answers
// freely, and nobody sees that. If it calls a tool, or gives an object where any will do, it is asked for the same answer again.
// Otherwise it answers under the format's grammar.

// wantsObjectOrCall reports whether a prompt is such a request.
func (d *dialect) wantsObjectOrCall(prompt []byte) bool {
	var options formatOptions
	return d.schemaHidesTools && hasOption(prompt, `"response_format":`) && readOptions(prompt, &options) == nil &&
		options.Tools != nil && options.choice() == `"auto"` && (string(options.Format) == anyObject || d.asksFreelyFirst && options.Format != nil)
}

// callsOrGivesObject reports whether the model's free answer will do.
func (t *target) callsOrGivesObject(ctx context.Context, d *dialect, x *link.Exchange, h http.Header) (bool, error) {
	streamed, text, called := *x, []byte(nil), false
	streamed.Stream = true
	var events link.Decoder
	free := newAnswer(&streamed, t.model, t.digest, func(p *link.Piece) bool {
		for event := range events.Events(p.Text) {
			called = called || event.Kind == link.ToolCall
			if event.Kind == link.Content {
				text = append(text, event.Text...)
			}
		}
		return !called
	})
	free.awaitsTokens = d.tokensFollowText
	err := t.ask(ctx, d, &streamed, h, free)
	if r, ok := errors.AsType[*refusal](err); ok && r.ofOutput {
		return false, nil
	}
	var options formatOptions
	readOptions(x.Prompt, &options) // wantsObjectOrCall has read them
	return called || string(options.Format) == anyObject && jsontext.Value(text).Kind() == '{' && jsontext.Value(text).IsValid(lenient), err
}

// forObject returns the dialect that gives the format to a request with tools too.
func (d dialect) forObject() *dialect {
	d.schemaHidesTools = false
	return &d
}
