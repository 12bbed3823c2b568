package openaiclient

import (
	"bytes"
	"encoding/json"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
)

// ParseRequest reads the body of a request in either dialect, which it does not keep. A field whose value is
// null counts as absent. Any error is an [*openai.Error].
//
// policyTokens is the accord's limit on an answer. A request that sets no lower one gets that.
//
// includeUsage reports whether the client wants token counts at the end of a stream.
func ParseRequest(body []byte, policyTokens int) (q link.Request, includeUsage bool, err error) {
	parsed, err := openai.Parse(DialectOf(body), body, policyTokens)
	if err != nil {
		return link.Request{}, false, err
	}
	return parsed.Request, parsed.IncludeUsage, nil
}

// PathOf returns the path to which a client posts the given request body.
func PathOf(request []byte) string {
	if _, ok := DialectOf(request).(openai.Responses); ok {
		return openai.ResponsesPath
	}
	return openai.CompletionsPath
}

// DialectOf returns the dialect of a request's body, for a client that did not save the path. One dialect
// requires the member "input", and the other refuses it.
func DialectOf(request []byte) openai.Dialect {
	d := json.NewDecoder(bytes.NewReader(request))
	for _, err := d.Token(); err == nil && d.More(); err = d.Decode(new(json.RawMessage)) {
		switch name, _ := d.Token(); name {
		case "messages":
			return openai.Chat{}
		case "input":
			return openai.Responses{}
		}
	}
	return openai.Chat{}
}
