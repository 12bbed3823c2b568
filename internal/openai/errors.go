package openai

import (
	"errors"
	"net/http"
)

// An Error is what a client is told. Its text is ours alone: it never quotes a
// prompt, an answer or anything that the operator wrote.
type Error struct {
	Status  int
	Code    string
	Message string
	Param   string // the field at fault, if any
}

func (e *Error) Error() string { return e.Message }

// What a Backend may refuse or fail a call with.
var (
	ErrOverloaded   = &Error{Status: 429, Code: "overloaded", Message: "The server is at capacity. Try again shortly."}
	ErrUnavailable  = &Error{Status: 503, Code: "unavailable", Message: "The request cannot be served now. Try again shortly."}
	ErrUnknownModel = &Error{Status: 404, Code: "model_not_found", Message: "That model is not declared. GET /v1/models lists those that are.", Param: "model"}
)

var (
	errNotFound = &Error{Status: 404, Code: "unknown_url", Message: "Unknown path. This server has POST /v1/chat/completions and GET /v1/models."}
	errMethod   = &Error{Status: 405, Code: "method_not_allowed", Message: "Wrong method. This server has POST /v1/chat/completions and GET /v1/models."}
	errTooLarge = &Error{Status: 413, Code: "request_too_large", Message: "The request body is larger than the accord allows, which is at most 8 MiB."}
	errTooLong  = &Error{Status: 400, Code: "invalid_value", Message: "The field max_tokens is above the accord's limit.", Param: "max_tokens"}
	errStalled  = &Error{Status: 408, Code: "request_timeout", Message: "The request body did not arrive in time."}
	errBody     = &Error{Status: 400, Code: "invalid_body", Message: "The request body was cut short or badly framed."}
	errReceipts = &Error{Status: 400, Code: "invalid_header", Message: "The header " + ReceiptsHeader + " must be " + EveryRelease + ", or absent."}
	errSlow     = &Error{Status: 408, Code: "slow_reader", Message: "The stream was cut because it was read too slowly."}
	errOverAge  = &Error{Status: 503, Code: "over_age", Message: "The answer took longer than the accord allows."}
)

// public returns what a client may know of err.
func public(err error) *Error {
	if e, ok := errors.AsType[*Error](err); ok {
		return e
	}
	return ErrUnavailable
}

func (e *Error) temporary() bool {
	return e.Status == http.StatusTooManyRequests || e.Status == http.StatusServiceUnavailable
}

// closing reports whether the error leaves it unknown where the next request would begin.
func (e *Error) closing() bool { return e == errStalled || e == errBody || e == errTooLarge }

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
