package openai

import (
	"strings"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// A dialect is one of OpenAI's APIs for asking a model, such as chat completions. It only translates: from
// its own JSON to a [link.Request], from an answer's events to its own JSON, and, for clients, back to the
// events. The backend never learns which dialect a client spoke.
type dialect interface {
	// readRequest reads the body of a request into q, whose sampling parameters start at their defaults. It
	// leaves any error in r.
	readRequest(r *reader, q *request)
	// newEncoder returns the encoder of the response to q. It must not keep q's prompt, or anything else
	// that shares the memory of the request's body.
	newEncoder(q *request, salt wire.Salt) encoder
	// readAnswer reads the body of a response: a whole one, or a stream up to the end of any release.
	readAnswer(body []byte) (*Answer, error)
	// isAsTapWrites reports whether a body, which readAnswer has read as a, is byte for byte what a tap writes for that
	// answer, given the request and the receipt.
	isAsTapWrites(body []byte, a *Answer, q *request, r *wire.Receipt) bool
}

// An encoder writes the body of one response. Each method appends to b. A [Call] uses either whole alone, or
// else part for each release, and at last done or failure. It writes the receipts between them itself.
type encoder interface {
	// whole appends an unstreamed response. The piece is the entire answer, which is complete and collated.
	whole(b []byte, p link.Piece) []byte
	// part appends at least one server-sent event for the next piece of a stream. If the piece is complete,
	// the events also say how the answer ended.
	part(b []byte, p link.Piece) []byte
	// done appends what ends the stream of a complete answer.
	done(b []byte) []byte
	// failure appends the event that ends any other stream.
	failure(b []byte, e *Error) []byte
}

// chat is the dialect of /v1/chat/completions. Its methods are in the files named chat_*.go.
type chat struct{}

// responses is the dialect of /v1/responses. Its methods are in the files named responses_*.go.
type responses struct {
	sendsReferences bool // the client will send back the ids of output items, in place of the items; see memoPrefix
}

// responsesFor returns the Responses dialect for a client with the given User-Agent.
func responsesFor(userAgent string) responses {
	return responses{sendsReferences: strings.Contains(userAgent, "ai-sdk")}
}

// dialectAt returns the dialect that is served at a request's path, or nil.
func dialectAt(path, userAgent string) dialect {
	switch path {
	case completionsPath:
		return chat{}
	case responsesPath:
		return responsesFor(userAgent)
	}
	return nil
}

// dialectOf returns the dialect of a request's body, for a client that did not save the path. One dialect
// requires the member "input", and the other refuses it.
func dialectOf(request []byte) dialect {
	r := newReader(request)
	defer r.discard()
	for name := range r.members() {
		switch string(name) {
		case "messages":
			return chat{}
		case "input":
			return responses{}
		}
		r.value()
	}
	return chat{}
}
