package openai

import "github.com/tapseal/tapseal/link"

// A dialect is one of OpenAI's APIs for asking a model, such as chat completions. It only translates: from
// its own JSON to a [link.Request], from an answer's events to its own JSON, and, for clients, back to the
// events. The backend never learns which dialect a client spoke.
type dialect interface {
	// readRequest reads the body of a request into q, whose sampling parameters start at their defaults. It
	// leaves any error in r.
	readRequest(r *reader, q *request)
	// newEncoder returns the encoder of the response to q. It must not keep q's prompt, or anything else
	// that shares the memory of the request's body.
	newEncoder(q *request) encoder

	// readBody adds the body of an unstreamed response to a.
	readBody(a *Answer, body []byte) error
	// readEvent adds the data of a stream's next server-sent event to a.
	readEvent(a *Answer, data []byte) error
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
