// Package openai translates the APIs that a link serves, which are mostly OpenAI's: from a request's JSON to a
// [link.Request], and from an answer's pieces to a response's JSON. It does no I/O.
//
// Read dialect.go first, and then request.go. prompt.go writes the canonical prompt for every dialect.
package openai

import (
	"strings"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// A Dialect is an API for asking a model, such as chat completions. It only translates: from its own JSON to a
// [link.Request], and from an answer's events to its own JSON. The backend never learns which dialect a client spoke.
type Dialect interface {
	// api returns the dialect's name in [wire.FieldRules].
	api() string
	// readRequest reads the body of a request into q, whose sampling parameters start at their defaults. It
	// leaves any error in r.
	readRequest(r *Reader, q *Request)
	// NewEncoder returns the encoder of the response to q. It must not keep q, its prompt, or anything else
	// that shares the memory of the request's body.
	NewEncoder(q *Request, salt wire.Salt) Encoder
}

// An Encoder writes the body of one response. Each method appends to b. An [api.Call] uses either Whole alone, or
// else Part for each piece, and at last Done or Failure. It writes the comments between them itself.
// Only embeddings may have both: Part for each piece but the last, and Whole for that.
//
// A receipt binds the bytes that an encoder writes, so no verifier knows their format. It needs only this much: a whole
// response is one JSON object, and an event is an optional "event: " line, one "data: " line, and a blank line.
type Encoder interface {
	// Whole appends an unstreamed response. The piece is the entire answer, which is complete and collated.
	Whole(b []byte, p link.Piece) []byte
	// Part appends at least one server-sent event for the next piece of a stream. If the piece is complete,
	// the events also say how the answer ended.
	Part(b []byte, p link.Piece) []byte
	// Done appends what ends the stream of a complete answer.
	Done(b []byte) []byte
	// Failure appends what ends any other stream, which may have had no Part. It must change nothing, and write the same
	// bytes for the same error in every response: a receipt lists in advance the failures that may follow it.
	Failure(b []byte, e *Error) []byte
}

// Chat is the dialect of /v1/chat/completions. Its methods are in the files named chat_*.go.
type Chat struct{}

// Responses is the dialect of /v1/responses. Its methods are in the files named responses_*.go.
type Responses struct {
	SendsReferences bool // the client will send back the ids of output items, in place of the items; see memoPrefix
	Codex           bool // the client offers hosted tools that its user has not asked for; see offered.go
}

// Messages is the dialect of Anthropic's /v1/messages. Its methods are in the files named messages_*.go.
type Messages struct {
	OnlyCounts bool // as at /v1/messages/count_tokens
	ClaudeCode bool // see blind.go
}

func (Chat) api() string        { return "chat" }
func (Responses) api() string   { return "responses" }
func (Messages) api() string    { return "messages" }
func (Completions) api() string { return "completions" }
func (Embeddings) api() string  { return "embeddings" }
func (Rerank) api() string      { return "rerank" }

// ResponsesFor returns the Responses dialect for a client with the given User-Agent.
func ResponsesFor(userAgent string) Responses {
	return Responses{
		SendsReferences: strings.Contains(" "+userAgent, " ai-sdk"),
		Codex:           strings.HasPrefix(userAgent, "codex") || strings.HasPrefix(userAgent, "Codex"),
	}
}

// DialectAt returns the dialect that is served at a request's path, or nil.
func DialectAt(path, userAgent string) Dialect {
	switch path {
	case CompletionsPath:
		return Chat{}
	case MessagesPath, MessagesPath + "/count_tokens":
		return Messages{OnlyCounts: path != MessagesPath, ClaudeCode: strings.HasPrefix(userAgent, "claude-cli/")}
	case ResponsesPath:
		return ResponsesFor(userAgent)
	case "/v1/completions":
		return Completions{}
	case "/v1/embeddings":
		return Embeddings{}
	case "/v1/rerank":
		return Rerank{}
	}
	return nil
}

// The paths at which the dialects are served.
const (
	CompletionsPath = "/v1/chat/completions"
	ResponsesPath   = "/v1/responses"
	MessagesPath    = "/v1/messages"
)
