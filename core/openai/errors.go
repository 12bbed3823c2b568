package openai

import (
	"errors"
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
}

func (e *Error) Error() string { return e.Message }

// These are the errors with which a Backend may refuse or fail a call.
var (
	ErrOverloaded   = &Error{Status: 429, Code: "overloaded", Message: "The server is at capacity. Try again shortly."}
	ErrUnavailable  = &Error{Status: 503, Code: "unavailable", Message: "The request cannot be served now. Try again shortly."}
	ErrUnknownModel = &Error{Status: 404, Code: "model_not_found", Message: "That model is not declared. GET /v1/models lists those that are.", Param: "model"}
)

var (
	errNotFound  = &Error{Status: 404, Code: "unknown_url", Message: "Unknown path. This server has POST /v1/chat/completions, POST /v1/responses and GET /v1/models."}
	errMethod    = &Error{Status: 405, Code: "method_not_allowed", Message: "Wrong method. This server has POST /v1/chat/completions, POST /v1/responses and GET /v1/models."}
	errNotStored = &Error{Status: 404, Code: "unknown_url", Message: "A link stores no responses or conversations. Keep each output, and send it in the input of the next POST /v1/responses."}
	errTooLarge  = &Error{Status: 413, Code: "request_too_large", Message: "The request body is larger than the accord allows, which is at most 8 MiB."}
	errStalled   = &Error{Status: 408, Code: "request_timeout", Message: "The request body did not arrive in time."}
	errBody      = &Error{Status: 400, Code: "invalid_body", Message: "The request body was truncated or badly framed."}
	errHeaders   = &Error{Status: 431, Code: "invalid_header", Message: "The request's headers are larger than 16 KiB."}
	errReceipts  = &Error{Status: 400, Code: "invalid_header", Message: "The header " + ReceiptsHeader + " must be " + EveryRelease + ", or absent."}
	errSlow      = &Error{Status: 408, Code: "slow_reader", Message: "The stream was aborted because it was read too slowly."}
	errOverAge   = &Error{Status: 503, Code: "over_age", Message: "The answer took longer than the accord allows."}

	errToolChoice = &Error{Status: 400, Code: "invalid_value", Message: "The field tool_choice demands a tool that the field tools does not define.", Param: "tool_choice"}
	errPromptSize = &Error{Status: 413, Code: "request_too_large", Message: "With its defaults filled in, the request is larger than the accord allows. Send fewer tools or messages."}
)

// tooManyTokens returns the error for a request that asks for a longer answer than the accord allows.
func tooManyTokens(limit int) *Error {
	return &Error{Status: 400, Code: "invalid_value", Param: "max_tokens", Message: fmt.Sprintf("The accord limits an answer to %d tokens. Ask for no more than that.", limit)}
}

// engineErrors has the errors for the finish reasons with which an engine blames the request. The engine's own
// words never reach the client, since no replay could check them.
var engineErrors = map[wire.FinishReason]*Error{
	wire.Unauthorized:   {Status: 401, Code: "invalid_api_key", Message: "The inference server did not accept the API key. Check the Authorization header."},
	wire.ContextTooLong: {Status: 400, Code: "context_length_exceeded", Message: "The request does not fit in the model's maximum context length. Shorten the messages or the tools.", Param: "messages"},
	wire.Rejected:       {Status: 400, Code: "rejected_by_engine", Message: "The inference server could not handle this request. Check its tools, schemas and images, and the order of its messages."},
}

// errorFor returns the error for an answer that ended without being complete.
func errorFor(reason wire.FinishReason) *Error {
	switch {
	case engineErrors[reason] != nil:
		return engineErrors[reason]
	case reason == wire.Overloaded:
		return ErrOverloaded
	case reason == wire.OverAge:
		return errOverAge
	}
	return ErrUnavailable
}

// streamError returns the error with the given code, if a tap can end a stream with it, or else nil.
func streamError(code string) *Error {
	for _, e := range []*Error{ErrUnavailable, errSlow, errOverAge, engineErrors[wire.Rejected]} {
		if e.Code == code {
			return e
		}
	}
	return nil
}

// clientError returns the error to show to a client. Anything but an [*Error] becomes [ErrUnavailable], so
// that its text does not leak.
func clientError(err error) *Error {
	if e, ok := errors.AsType[*Error](err); ok {
		return e
	}
	return ErrUnavailable
}

// temporary reports whether the client should retry.
func (e *Error) temporary() bool {
	return e.Status == http.StatusTooManyRequests || e.Status == http.StatusServiceUnavailable
}

// closesConnection reports whether the connection must be closed after this error, because the server did
// not read the whole body and cannot tell where the next request begins.
func (e *Error) closesConnection() bool { return e == errStalled || e == errBody || e == errTooLarge }

func (e *Error) appendJSON(b []byte) []byte {
	kind := "invalid_request_error"
	switch {
	case e.Status == http.StatusTooManyRequests:
		kind = "rate_limit_error"
	case e.Status >= 500:
		kind = "server_error"
	}
	b = AppendString(append(b, `{"error":{"message":`...), e.Message)
	b = AppendString(append(b, `,"type":`...), kind)
	b = append(b, `,"param":`...)
	if e.Param == "" {
		b = append(b, "null"...)
	} else {
		b = AppendString(b, e.Param)
	}
	b = AppendString(append(b, `,"code":`...), e.Code)
	return append(b, "}}"...)
}
