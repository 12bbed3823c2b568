package engine

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
)

// This file reads an engine's errors, and says which party a gateway blames for each.

// A refusal is an error with which a server declines an exchange. Any other error means that the server has failed,
// unless it is a [brokenRule].
//
// A status does not show whose fault a rejection is: llama.cpp answers 400 when it runs out of memory. rejection.go
// says when a checker believes one.
type refusal struct {
	reason   wire.FinishReason // Open if the server has failed after all
	what     string            // in our own words
	detail   string            // in the server's words, which can quote the prompt, so Error leaves them out
	byInput  bool              // every server with the same profile would have stopped at the same point
	ofOutput bool              // it is about the text that the model gave, so another seed may do better
	doubtful bool              // it is a 500 in unknown words, so the server may just as well be failing
	full     bool              // the server has no room now, whoever asks, and another may have
	ofProxy  bool              // it is not JSON, as all an engine's errors are
}

func (r *refusal) Error() string { return r.what }

// Is makes a rejection of the input an [inference.ErrImpossible]. A replay stops once it has all that was committed. So if it is
// rejected before that, the operator has committed output that the declared engine does not give. A checker believes this
// as it does any other difference: only if it happens twice, and the engine gives the known answers before and after.
func (r *refusal) Is(target error) bool {
	return target == inference.ErrImpossible && r.byInput
}

// A brokenRule is why the adapter rejects a request without asking a server. That depends only on the exchange and the
// profile, so no honest gateway can have answered the request, and the error is an [inference.ErrImpossible].
//
// A gateway and a replayer must therefore have the same rules, which are part of the profile's [dialect].
type brokenRule string

func (r brokenRule) Error() string        { return string(r) }
func (r brokenRule) Is(target error) bool { return target == inference.ErrImpossible }

// refusalIn returns the reason with which err declines an exchange, or Open if err is a failure of the server's.
func refusalIn(err error) wire.FinishReason {
	if r, ok := errors.AsType[*refusal](err); ok {
		return r.reason
	} else if _, ok := errors.AsType[brokenRule](err); ok {
		return wire.Rejected
	}
	return wire.Open
}

func isDoubtful(err error) bool {
	r, ok := errors.AsType[*refusal](err)
	return ok && r.doubtful
}

// mayBeTheInputs reports whether a failure is one that a bad request can cause: the engine itself has answered with an error
// that says nothing of its own state. A connection that breaks, a proxy's error and a shortage say nothing about the request.
func mayBeTheInputs(err error) bool {
	r, ok := errors.AsType[*refusal](err)
	return ok && r.doubtful && !r.ofProxy
}

// badLuck reports whether a server has rejected x over tokens that the client had no say in: the tap chose the seed,
// and the client asked for no noise. A retry gets another seed, so the client is told to try again.
//
// The gateway cannot try another seed itself, since an operator that could would choose among answers.
func badLuck(x *link.Exchange, err error, generated bool) bool {
	freshSeed := x.Seed == nil && err != errBreaksSchema // A model that cannot see a schema's bounds breaks them again.
	if hasOption(x.Prompt, `"enum":[]`) {                // No seed gives a value that fits.
		return false
	}
	if r, ok := errors.AsType[*refusal](err); ok && (r.byInput || r.ofOutput) {
		generated = r.ofOutput
	}
	return generated && freshSeed && minTemperature <= x.Temperature && x.Temperature <= 1 && !x.IgnoreEOS
}

// IsRejection reports whether err says that the server works, but cannot handle that one input.
func IsRejection(err error) bool { return refusalIn(err) == wire.Rejected }

// Explain adds the server's own words to an error of this package. They can quote the request, so use it only
// for requests that hold nobody's text.
func Explain(err error) error {
	if r, ok := errors.AsType[*refusal](err); ok && r.detail != "" {
		return fmt.Errorf("%w; it says: %.300s", err, r.detail)
	}
	return err
}

// An apiError is the "error" member of a response, or of an event in a stream.
type apiError struct {
	Code    any    `json:"code"` // an HTTP status in all three engines, but a string in OpenAI's own API
	Type    string `json:"type"`
	Message string `json:"message"`
}

func (e *apiError) status() int {
	code, _ := e.Code.(float64)
	return cmp.Or(int(code), http.StatusInternalServerError)
}

var (
	errUnauthorized = &refusal{reason: wire.Unauthorized, what: "the engine wants another API key; --help lists the flags for key files"}

	// Only llama.cpp has a type for this error. The others must be known by their wording.
	contextTooLong = regexp.MustCompile(`exceed_context_size_error|maximum context length|model's context length|maximum model length|maximum allowed length|max_tokens must be at least 1, got`)

	// SGLang and older releases of vLLM say so if the prompt fits, but max_tokens does not fit beside it.
	noRoomForMaxTokens = regexp.MustCompile(`max_completion_tokens' is too large|requested \d+ (output )?tokens|tokens for the completion`)

	// These errors of status 500 say nothing about the request that gets them. vLLM gives one of the first two to every running request when
	// its model's process has died. llama.cpp gives the others when a whole batch fails, or it runs out of cache or memory.
	engineFailed = regexp.MustCompile(`^(EngineCore encountered an issue|The server had an error while|` +
		`Context size has been exceeded|Invalid input batch|Compute error|` +
		`(pre_|post_)?decode\(\) failed)`)

	// vLLM and SGLang say these, with status 503, if their queues are as long as their flags allow.
	queueIsFull = regexp.MustCompile(`^(The engine is currently busy|The engine has reached its prefill token backlog|The request queue is full)`)

	// llama.cpp says these if it cannot parse what its model has written, or if that is not UTF-8.
	unparsedOutput = regexp.MustCompile(`^(got exception: )?` +
		`(The model produced output|Invalid diff|\[json\.exception\.type_error\.316)`)

	// Engines put words of their own before the message of an exception, so this shows at the end of any error.
	outOfMemory = regexp.MustCompile(`(std::bad_alloc|MemoryError|maximum recursion depth exceeded[\w ]*)\s*$`)

	// llama.cpp says this, with status 500, of an input to embed or rerank.
	tooLargeToPool = regexp.MustCompile(`^input \(\d+ tokens\) is too large to process\D*(\d*)`)

	// vLLM says this of a request that does not fit its API.
	invalidRequest = regexp.MustCompile(`^\d+ validation error`)

	// These errors come from code that looks only at the request, or at the text that the model has given for it. An error can
	// quote the request, so only its start counts.
	llamaCppByInput = regexp.MustCompile(`^(got exception: |Failed to initialize samplers: |Unable to generate parser for this template\. ` +
		`Automatic parser generation failed: |Failed to parse (messages|tools|tool call arguments as JSON): |Field '\w+': )*` +
		`(JSON schema conversion failed|\[json\.exception\.|\n-+\nWhile executing |Unexpected empty grammar stack|Invalid diff|` +
		`The model produced output that does not match|Cannot (have 2 or more|continue an) assistant|Assistant message must contain|` +
		`All non-assistant messages must contain|(Missing|Unsupported) (tool|content part) |invalid type for "|Value must be between|` +
		`Prompt contains invalid tokens|Invalid base64 value|Invalid uri)`)
	vllmByInput = regexp.MustCompile(`^(\d+ validation errors?|The provided JSON schema contains features not supported|` +
		`Token id \d+ is out of vocabulary|token_id\(s\) \[[\d, ]+\] in logit_bias contain out-of-vocab|` +
		`Failed to transform (json schema|regex) into a grammar: \S|Invalid JSON grammar specification|Conversation roles must alternate)`)
)

// errorStart matches an error of vLLM's or llama.cpp's up to the end of its message, or the last whole character.
var errorStart = regexp.MustCompile(`^\s*\{\s*"error":\s*\{\s*(?:"code":\s*\d+,\s*)?"message":\s*"(?:[^"\\]|\\[^u]|\\u[0-9a-fA-F]{4})*`)

// shortened returns the start of an error that was too long to read, as a whole error, or nil if it is no error. An engine can quote
// a request at several times its size, and that must not save a false answer from its verdict.
func shortened(cut []byte) []byte {
	start := errorStart.Find(cut[:min(len(cut), 4096)])
	if start == nil {
		return nil
	}
	return slices.Concat(start, []byte(`"}}`))
}

// classify turns an engine's error response into a refusal, or into a plain error if the engine has failed.
func (d *dialect) classify(status int, retryAfter string, body []byte) error {
	var response struct {
		Error   apiError `json:"error"`
		Message string   `json:"message"` // SGLang, and older releases of vLLM
	}
	json.Unmarshal(body, &response, lenient) // without a message, the status decides
	detail := cmp.Or(response.Error.Message, response.Message)
	overLimit := status == http.StatusRequestEntityTooLarge || status == http.StatusRequestHeaderFieldsTooLarge // as a proxy sets it
	switch {
	case status == http.StatusUnauthorized:
		return errUnauthorized
	case status == http.StatusPaymentRequired:
		return &refusal{reason: wire.Unpaid, what: "the engine wants payment for this API key", detail: detail}
	case status == http.StatusForbidden, status == http.StatusNotFound: // OpenAI says that a model which a key may not use does not exist
		return &refusal{reason: wire.Forbidden, what: fmt.Sprintf("the engine denies this API key the model, with status %d", status), detail: detail}
	case status == http.StatusTooManyRequests && retryAfter != "":
		return &refusal{reason: overQuota(retryAfter), what: "the engine says that this API key is over its quota", detail: detail}
	case status == http.StatusTooManyRequests, status == http.StatusServiceUnavailable && queueIsFull.MatchString(detail):
		return &refusal{reason: wire.Overloaded, what: "the engine is overloaded", detail: detail, full: true}
	case status == http.StatusGatewayTimeout: // a proxy has given up before we did
		return errTimeout
	case outOfMemory.MatchString(detail):
		return &refusal{reason: wire.Open, what: "the engine has run out of memory or stack", detail: detail}
	case status == http.StatusBadRequest && contextTooLong.MatchString(response.Error.Type+" "+detail):
		return &refusal{reason: wire.ContextTooLong, what: "the prompt does not fit in the engine's context", detail: detail, byInput: true}
	case tooLargeToPool.MatchString(detail):
		const what = "an input does not fit in the engine's batch"
		return &refusal{reason: wire.ContextTooLong, what: what, detail: detail, byInput: d.hasMaxInput}
	case status == http.StatusBadRequest, overLimit, status == http.StatusNotImplemented, status == http.StatusUnprocessableEntity,
		status == http.StatusInternalServerError && d.rejectsWith500 && !engineFailed.MatchString(detail):
		known := !overLimit && d.byInput.MatchString(detail) || d.ourBuild && !blank.MatchString(detail)
		known = known && (!shortage.MatchString(detail) || unparsedOutput.MatchString(detail))
		return &refusal{
			reason: wire.Rejected, what: fmt.Sprintf("the engine rejects the request with status %d", status), detail: detail,
			byInput: known, doubtful: !known && status == http.StatusInternalServerError,
			ofOutput: unparsedOutput.MatchString(detail), ofProxy: !jsontext.Value(body).IsValid(lenient),
		}
	}
	return fmt.Errorf("the engine fails with status %d", status)
}

// overQuota returns the refusal for a Retry-After header. A tap has only three waits to offer, so that the operator cannot
// signal with the number. This rounds up to one of them, and gives the longest for a date or for more than a minute.
func overQuota(retryAfter string) wire.FinishReason {
	switch seconds, err := strconv.ParseFloat(retryAfter, 64); {
	case err == nil && seconds <= 1:
		return wire.OverQuota1s
	case err == nil && seconds <= 10:
		return wire.OverQuota10s
	}
	return wire.OverQuota60s
}
