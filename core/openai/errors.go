package openai

import (
	"cmp"
	"fmt"
	"net/http"

	"github.com/tapseal/tapseal/core/wire"
)

// An Error is a refusal or a failure, as the client is told of it. Its text comes from this package, apart
// from the name of a field in the request. It never quotes a prompt, an answer, or anything that the
// operator wrote.
type Error struct {
	Status  int
	Code    string
	Message string
	Param   string // the field at fault, if any
	Detail  string // a finer code, if any, which clients get in place of Code, and also as details.error_code

	RetryAfter string    // the header of that name, in seconds, if the client should try again
	Header     [2]string // the name and value of any other header that HTTP demands with the status
}

func (e *Error) Error() string { return e.Message }

// ErrorCodes has every Code that the tap gives, in order.
var ErrorCodes = []string{
	"context_length_exceeded", "invalid_api_key", "invalid_body", "invalid_header", "invalid_json", "invalid_value",
	"method_not_allowed", "missing_required_parameter", "model_not_attested", "model_not_found", "over_age",
	"overloaded", "payment_required", "permission_denied", "rate_limit_exceeded", "rejected_by_engine",
	"request_timeout", "request_too_large", "slow_reader", "unavailable", "unknown_parameter", "unknown_url",
	"unsupported_by_model", "unsupported_parameter", "unsupported_value",
}

// These are the errors with which a Backend may refuse or fail a call.
var (
	ErrOverloaded   = &Error{Status: 429, Code: "overloaded", Message: "The server is at capacity, or could not finish this answer. Try again shortly.", RetryAfter: "1"}
	ErrUnavailable  = &Error{Status: 503, Code: "unavailable", Message: "The request cannot be served now. Try again shortly.", RetryAfter: "1"}
	ErrUnknownModel = &Error{Status: 404, Code: "model_not_found", Message: "That model is not declared. GET /v1/models lists those that are.", Param: "model"}

	ErrSlow    = &Error{Status: 408, Code: "slow_reader", Message: "The stream was aborted because it was read too slowly."}
	ErrOverAge = &Error{Status: 503, Code: "over_age", Message: "The answer took longer than the accord allows.", RetryAfter: "1"}

	errToolChoice = &Error{Status: 400, Code: "invalid_value", Message: "The field tool_choice demands a tool that the field tools does not define.", Param: "tool_choice"}
	ErrPromptSize = &Error{Status: 413, Code: "request_too_large", Message: "With its defaults filled in, the request is larger than the accord allows. Send fewer tools or messages."}
)

// EngineErrors has the errors for the finish reasons with which an engine blames the request. The engine's own
// words never reach the client, since no replay could check them.
//
// The operator chooses among these, so each one more lets it signal more. See [wire.ErrorKindBits].
var EngineErrors = map[wire.FinishReason]*Error{
	wire.Unauthorized:   {Status: 401, Code: "invalid_api_key", Message: "The inference server did not accept the API key. Check the Authorization header."},
	wire.Unpaid:         {Status: 402, Code: "payment_required", Message: "The operator wants payment before it serves this API key. Check your account."},
	wire.Forbidden:      {Status: 403, Code: "permission_denied", Message: "The operator does not allow this API key to use this model. Check your account."},
	wire.OverQuota1s:    overQuota("1"),
	wire.OverQuota10s:   overQuota("10"),
	wire.OverQuota60s:   overQuota("60"),
	wire.ContextTooLong: ContextTooLong(0), // a call puts in its own model's
	wire.Rejected:       {Status: 400, Code: "rejected_by_engine", Message: "The inference server could not handle this request. Perhaps the cause is its tools or schemas, or the order of its messages."},
}

// ErrRejectedWithImages replaces the error for [wire.Rejected] if the request has images, and none of its answer was sent.
// Claude Code tries again without its pictures if it reads "could not process image", and gives up if it had none.
var ErrRejectedWithImages = &Error{Status: 400, Code: "rejected_by_engine", Message: "The inference server could not handle this request. " +
	"Perhaps it could not process images, tools or schemas, or the order of the messages. In Codex, /compact leaves the images out."}

// HasImages reports whether the prompt has any.
func (q *Request) HasImages() bool { return q.prompt.images > 0 }

// ContextTooLong returns that error for a model with the given context. Agents shorten a conversation, and routers
// turn to a larger model, only if they know its words. So it has both OpenAI's and Anthropic's.
func ContextTooLong(context uint32) *Error {
	return &Error{Status: 400, Code: "context_length_exceeded", Param: "messages", Message: fmt.Sprintf(
		"This model's maximum context length is %d tokens, and the prompt is too long. Shorten the messages or the tools.",
		context)}
}

func overQuota(seconds string) *Error {
	return &Error{Status: 429, Code: "rate_limit_exceeded", Message: "This API key is over its quota. Try again later.", RetryAfter: seconds}
}

// AppendJSON appends the error as OpenAI's API has it.
func (e *Error) AppendJSON(b []byte) []byte {
	kind := "invalid_request_error"
	switch {
	case e.Status == http.StatusTooManyRequests:
		kind = "rate_limit_error"
	case e.Status >= 500:
		kind = "server_error"
	}
	return append(e.appendAs(append(b, '{'), kind), '}')
}

// appendAs appends the member named error, with the given type.
func (e *Error) appendAs(b []byte, kind string) []byte {
	b = AppendString(append(b, `"error":{"message":`...), e.Message)
	b = AppendString(append(b, `,"type":`...), kind)
	b = append(b, `,"param":`...)
	if e.Param == "" {
		b = append(b, "null"...)
	} else {
		b = AppendString(b, e.Param)
	}
	b = AppendString(append(b, `,"code":`...), cmp.Or(e.Detail, e.Code))
	if e.Detail != "" {
		b = append(AppendString(append(b, `,"details":{"error_code":`...), e.Detail), '}')
	}
	return append(b, '}')
}
