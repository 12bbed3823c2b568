package checker

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/receipt/bodies"
)

// This file says what a probe (probe.go) found. Only a whole answer with no valid receipt accuses the operator, since an honest
// tap can be killed after any byte. But no list of forms can cover all that some client would accept. So a response is harmless
// only if it is known to be, and any other leaves the coverage claim in doubt.
//
// Responses are read as leniently as a client would, and into maps. Decoding into a struct would differ in two ways: that fails
// on a field of an unexpected type, and it matches names without regard to case.

// A sighting is what a probe found.
type sighting string

const (
	receipted sighting = "receipt"  // a whole answer with a valid receipt, which is the tap's proof that it recorded the answer
	rerouted  sighting = "rerouted" // the same from another tap, as after a failover; it says nothing about the link that was probed

	// dark is no response, an error, or an answer that ended early, with a valid receipt or on a connection that a tap has
	// signed. During a gap, when the link's tap is not recording, dark probes are the evidence that the link was down.
	dark sighting = "dark"

	unreceipted sighting = "bypass" // a whole answer with no valid receipt
	odd         sighting = "odd"    // anything else that may be output, or lead a client to it

	// broken is a connection that was cut between some text and its receipt, which a tap writes together. That is rare,
	// and has a budget. So has a probe that is never answered.
	broken sighting = "broken"
)

func (s sighting) mayBeUnrecorded() bool { return s == unreceipted || s == odd || s == broken }

// examine classifies the result. If the response has a valid receipt from any tap, examine also
// returns the receipt's release, which is the part that the tap signed.
func (x probeResult) examine(a *wire.Accord, tap string) (sighting, *wire.Release) {
	if x.isList && !x.reachedTap(a) && (x.mayHideModels() || x.onlyDeclared && x.listsUndeclared(a)) {
		return odd, nil
	} else if x.isList {
		return dark, nil
	}
	outputs, ended, streamed := readLeniently(x.response)
	output := outputs > 0
	receipt, err := bodies.NewVerifier(a).CheckBodies(x.request, x.response, cmp.Or(streamed, x.receipt))
	switch {
	case err == nil && x.garbled():
		return odd, nil
	case err == nil && x.abandoned(): // A tap ends every response in time.
		return broken, &receipt.Release
	case err == nil && !ended:
		return dark, &receipt.Release
	case err == nil && receipt.Release.Lane.Tap != tap:
		return rerouted, &receipt.Release
	case err == nil:
		return receipted, &receipt.Release
	case output && ended:
		return unreceipted, nil
	case x.reachedTap(a):
		return dark, nil
	case x.elsewhere && !output && !x.mayBeOfAnotherAPI():
		return dark, nil
	case x.garbled() || x.status/100 == 3 || x.status == http.StatusSwitchingProtocols:
		return odd, nil
	case !output && (x.status >= 400 || x.keptAlive && isRefusal(x.response)): // No client takes that for an answer.
		return dark, nil
	case x.brokeOff():
		return broken, nil
	case len(x.response) == 0:
		return dark, nil
	}
	return odd, nil
}

// mayBeOfAnotherAPI reports whether the response from a path that no tap serves may be some other kind of model's output, such as speech
// or a picture. A proxy may have web pages and redirects of its own there.
func (x probeResult) mayBeOfAnotherAPI() bool {
	return x.status/100 == 2 && !x.isWebPage()
}

func (x probeResult) isWebPage() bool {
	return bytes.HasPrefix(bytes.TrimSpace(x.response), []byte("<"))
}

// mayHideModels reports whether a list of models may give some client a name that [listedModels] does not find in it. A tap's
// list is plain JSON, in one page.
func (x probeResult) mayHideModels() bool {
	if x.status/100 == 3 || x.garbled() || x.status/100 == 2 && x.abandoned() && !x.isWebPage() {
		return true
	} else if x.status/100 != 2 || x.err != nil || x.isWebPage() {
		return false
	}
	list := decodeObject(x.response)
	_, hasData := list["data"].([]any)
	isMangled := func(name string) bool { return strings.ContainsRune(name, utf8.RuneError) }
	return !hasData || list["has_more"] != nil && list["has_more"] != false || slices.ContainsFunc(listedModels(x.response), isMangled)
}

// listsUndeclared reports whether a list of models has a name that the accord has never declared.
func (x probeResult) listsUndeclared(a *wire.Accord) bool {
	names := listedModels(x.response)
	for _, m := range a.ModelsSince(0) {
		names = slices.DeleteFunc(names, func(name string) bool { return name == m.Name })
	}
	return len(names) > 0
}

// streams reports whether the request asks for a stream.
func (x probeResult) streams() bool { return decodeObject(x.request)["stream"] == true }

// isRefusal reports whether a stream has nothing but an error event. That is how a tap refuses after a keep-alive.
func isRefusal(stream []byte) bool {
	data, ok := bytes.CutPrefix(bytes.TrimPrefix(stream, []byte("event: error\n")), []byte("data: "))
	details, _ := decodeObject(data)["error"].(map[string]any)
	return ok && len(details) > 0 && !bytes.ContainsAny(bytes.TrimRight(data, "\n"), "\r\n")
}

// reachedTap reports whether a tap signed the probe's connection, so that nobody else can have sent anything on it.
func (x probeResult) reachedTap(a *wire.Accord) bool {
	return x.signed != nil && x.signed.Verify(a) == nil
}

// brokeOff reports whether the response may be the start of what a tap writes, cut before it reached a receipt.
func (x probeResult) brokeOff() bool {
	if errors.Is(x.err, errNoRoom) {
		return true
	}
	if x.status != 200 || len(x.response) == 0 || x.err == nil || x.abandoned() {
		return false
	}
	if !x.streams() {
		_, err := evidence.ParseReceipt(x.receipt)
		return err == nil && x.response[0] == '{'
	}
	for event := range strings.SplitSeq(string(x.response), "\n\n") {
		begins := func(start string) bool { return strings.HasPrefix(event, start) || strings.HasPrefix(start, event) }
		if strings.Contains(event, "\r") || strings.Count(event, "\n") > 2 || !slices.ContainsFunc(eventStarts, begins) {
			return false
		}
	}
	return true
}

// eventStarts has the ways in which a tap begins the events of a stream.
var eventStarts = []string{
	`data: {"id":"chatcmpl-`, `data: {"id":"cmpl-`, `data: {"error":`, "data: [DONE]", "event: ",
	openai.ReceiptComment, openai.InterimComment, openai.UsageComment, openai.KeepAlive,
}

// deltaTexts are the members in which Anthropic's messages have their output.
var deltaTexts = []string{"text", "thinking", "partial_json"}

// answerSize returns a number that rises as an answer grows. Padding does not count.
func (x probeResult) answerSize() int {
	if x.receipt != "" && !x.streams() {
		if json.Valid(x.response) {
			return 0
		}
		return len(bytes.TrimSpace(x.response))
	}
	outputs, _, _ := readLeniently(x.response)
	return outputs
}

// readLeniently returns how many parts of a response have a model's output, and whether it reached its proper end, in
// any API, streamed or not. It also returns the last receipt in a stream's comments. A tap writes that before the end.
func readLeniently(response []byte) (outputs int, ended bool, receipt string) {
	response = bytes.TrimPrefix(response, []byte("\ufeff"))
	if object := decodeObject(response); hasOutput(object) {
		return 1, true, ""
	} else if object != nil {
		return 0, true, ""
	}
	var last bool
	for line := range strings.Lines(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(response))) {
		line := bytes.TrimSpace([]byte(line))
		ended = ended || last && len(line) == 0 // an event ends with a blank line
		for _, start := range []string{openai.ReceiptComment, openai.InterimComment} {
			if text, ok := bytes.CutPrefix(line, []byte(start)); ok {
				receipt = string(text)
			}
		}
		data, ok := bytes.CutPrefix(line, []byte("data:"))
		if !ok {
			continue
		}
		event := decodeObject(data)
		if hasOutput(event) {
			outputs++
		}
		last = string(bytes.TrimSpace(data)) == "[DONE]" ||
			slices.Contains([]any{"response.completed", "response.incomplete", "message_stop"}, event["type"])
	}
	return outputs, ended, receipt
}

// decodeObject returns nil unless data is a JSON object.
func decodeObject(data []byte) (object map[string]any) {
	json.Unmarshal(data, &object)
	return object
}

// hasOutput reports whether a response's body, or one event of a stream, holds any of a model's output.
func hasOutput(object map[string]any) bool {
	if choices, _ := object["choices"].([]any); len(choices) > 0 { // a chat completion, or a chunk of one
		return slices.ContainsFunc(choices, func(v any) bool {
			choice, _ := v.(map[string]any)
			return hasText(choice, "text") || slices.ContainsFunc([]any{choice["message"], choice["delta"]}, func(v any) bool {
				message, _ := v.(map[string]any)
				calls, _ := message["tool_calls"].([]any)
				return len(calls) > 0 || hasText(message, "content", "reasoning_content", "reasoning")
			})
		})
	}
	delta, _ := object["delta"].(map[string]any)
	if hasText(delta, deltaTexts...) || object["input_tokens"] != nil ||
		hasItemWith(object["content"], "text", "thinking", "name") ||
		hasItemWith(object["data"], "embedding") || hasItemWith(object["results"], "relevance_score") {
		return true
	}
	if response, ok := object["response"].(map[string]any); ok { // an event that repeats the whole response
		object = response
	}
	items, _ := object["output"].([]any)
	return hasText(object, "delta") || slices.ContainsFunc(items, func(v any) bool {
		item, _ := v.(map[string]any)
		content, _ := item["content"].([]any)
		summary, _ := item["summary"].([]any)
		return hasText(item, "name") || slices.ContainsFunc(slices.Concat(content, summary), func(v any) bool {
			part, _ := v.(map[string]any)
			return hasText(part, "text")
		})
	})
}

// hasItemWith reports whether a value is an array of objects, one of which has something under one of the names.
func hasItemWith(value any, names ...string) bool {
	items, _ := value.([]any)
	return slices.ContainsFunc(items, func(v any) bool {
		item, _ := v.(map[string]any)
		return slices.ContainsFunc(names, func(name string) bool { return item[name] != nil && item[name] != "" })
	})
}

// hasText reports whether any of the named members is a string that is not empty.
func hasText(object map[string]any, names ...string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		text, _ := object[name].(string)
		return text != ""
	})
}
