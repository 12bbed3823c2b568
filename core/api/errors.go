package api

import (
	"errors"
	"strconv"

	"github.com/tapseal/tapseal/core/openai"
)

// These are the errors that the server itself gives.
var (
	errNotFound = &openai.Error{Status: 404, Code: "unknown_url", Message: "This server offers only what its audit " +
		"can replay: under /v1, chat/completions, responses, messages, completions, embeddings, rerank and models. " +
		"Other APIs, such as audio and images, are not audited, and so are not served for any model."}
	errNotStored = &openai.Error{Status: 404, Code: "unknown_url", Message: openai.NoState +
		". Keep each output, and send it in the input of the next POST /v1/responses. To have a summary made, end that input with a compaction_trigger."}
	errNoBatches = &openai.Error{Status: 404, Code: "unknown_url", Message: openai.NoState +
		". So batches and files stay outside the site. Send each request by itself, with its files' contents."}
	errCompressed = &openai.Error{
		Status: 415, Code: "invalid_header", Header: [2]string{"Accept-Encoding", "identity"},
		Message: "The header Content-Encoding is not supported. Send the body without compression.",
	}
	errNoWebSocket = &openai.Error{ // Codex falls back on HTTP at once for this status, and only for this.
		Status: 426, Code: "method_not_allowed", Header: [2]string{"Upgrade", "HTTP/1.1"},
		Message: "This server has no WebSockets. Send each request by POST.",
	}
	errCoding = &openai.Error{Status: 501, Code: "invalid_header", Message: "Transfer-Encoding may only be chunked."}

	errStalled   = &openai.Error{Status: 408, Code: "request_timeout", Message: "The request body did not arrive in time."}
	errWeStalled = new(*openai.ErrUnavailable) // a copy, since it closes the connection
	errBody      = &openai.Error{Status: 400, Code: "invalid_body", Message: "The request body was truncated or badly framed."}
	errMalformed = &openai.Error{Status: 400, Code: "invalid_header", Message: "The request is not strict HTTP/1.1. It needs one Host, at most one length, no folded lines, and CRLF after each line."}
	errCleartext = &openai.Error{Status: 400, Code: "invalid_header", Message: "This server speaks only HTTPS."}
	errHeaders   = &openai.Error{Status: 431, Code: "invalid_header", Message: "The request's headers are larger than 16 KiB."}
	errUsage     = &openai.Error{Status: 400, Code: "invalid_header",
		Message: "The header " + openai.UsageHeader + " must be " + openai.RunningUsage + ", or absent."}
	errReceipts = &openai.Error{Status: 400, Code: "invalid_header", Message: "The header " + openai.ReceiptsHeader + " must be " + openai.EveryRelease + ", or absent."}
)

// tooLarge returns the error for a body that is over the limit.
func (s *server) tooLarge(h *head) *openai.Error {
	e := &openai.Error{Status: 413, Code: "request_too_large", Message: "The request body is larger than the " + strconv.Itoa(s.MaxBody()) +
		" bytes that the accord allows. Send fewer or smaller pictures and messages."}
	if openai.ResponsesFor(h.agent).Codex { // To compact a thread it sends all of it, and leaves some out only after this code.
		e.Status, e.Detail = 400, "context_length_exceeded"
	}
	return e
}

// wrongMethod returns the error for a path that takes only the given methods.
func wrongMethod(allowed string) *openai.Error {
	return &openai.Error{
		Status: 405, Code: "method_not_allowed", Header: [2]string{"Allow", allowed},
		Message: "Wrong method. This path takes " + allowed + ".",
	}
}

// clientError returns the error to show to a client. Anything but an [*openai.Error] becomes [openai.ErrUnavailable], so
// that its text does not leak.
func clientError(err error) *openai.Error {
	if e, ok := errors.AsType[*openai.Error](err); ok {
		return e
	}
	return openai.ErrUnavailable
}

// closesConnection reports whether the connection must be closed after this error, because the server did
// not read the whole body and cannot tell where the next request begins.
func closesConnection(e *openai.Error) bool {
	return e == errStalled || e == errWeStalled || e == errBody || e == errHeaders || e == errMalformed || e == errCleartext ||
		e == errCoding || e != nil && e.Code == "request_too_large" && e != openai.ErrPromptSize
}
