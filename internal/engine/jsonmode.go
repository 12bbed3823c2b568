package engine

import (
	"context"
	"errors"
	"net/http"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/tapseal/tapseal/core/link"
)

// This file answers a request for either a call or a JSON object, on an engine that has no grammar for both. The model
// first answers freely, and nobody sees that. If it gives neither, it answers again under the grammar of an object.

// wantsObjectOrCall reports whether a prompt is such a request.
func wantsObjectOrCall(prompt []byte) bool {
	var options formatOptions
	return hasOption(prompt, anyObject) && readOptions(prompt, &options) == nil && string(options.Format) == anyObject &&
		options.Tools != nil && options.choice() == `"auto"`
}

// callsOrGivesObject reports whether the model's free answer will do.
func (t *target) callsOrGivesObject(ctx context.Context, d *dialect, x *link.Exchange, h http.Header) (bool, error) {
	streamed, text, called := *x, []byte(nil), false
	streamed.Stream = true
	var events link.Decoder
	err := t.ask(ctx, d, &streamed, h, newAnswer(&streamed, t.model, t.digest, func(p *link.Piece) bool {
		for event := range events.Events(p.Text) {
			called = called || event.Kind == link.ToolCall
			if event.Kind == link.Content {
				text = append(text, event.Text...)
			}
		}
		return !called
	}))
	if r, ok := errors.AsType[*refusal](err); ok && r.ofOutput {
		return false, nil
	}
	return called || jsontext.Value(text).Kind() == '{' && jsontext.Value(text).IsValid(lenient), err
}

// forObject returns the dialect that gives the schema of an object to a request with tools too.
func (d dialect) forObject() *dialect {
	d.schemaHidesTools = false
	return &d
}
