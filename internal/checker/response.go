package checker

import (
	"bytes"
	"encoding/json"
	"slices"

	"github.com/tapseal/tapseal/core/openai"
)

// This file reads the response to a probe (probe.go) as leniently as a client would, so that a bypass cannot hide behind an odd
// field. It decodes into maps, because decoding into a struct would differ in two ways: that fails on a field of an unexpected
// type, and it matches names without regard to case.

// wholeAnswer reports whether a response is a model's whole answer, in either API dialect, streamed or not. It also returns the
// last receipt in a stream's comments.
//
// A stream counts only if it reached its proper end. A tap writes the receipt before that, but an honest tap that is killed
// leaves a stream with output and no receipt.
func wholeAnswer(response []byte) (whole bool, receipt string) {
	if object := decodeObject(response); object != nil {
		return hasOutput(object), ""
	}
	var output, last, ended bool
	for line := range bytes.Lines(response) {
		line = bytes.TrimSpace(line)
		ended = ended || last && len(line) == 0 // an event ends with a blank line
		if text, ok := bytes.CutPrefix(line, []byte(openai.ReceiptComment)); ok {
			receipt = string(text)
		}
		data, ok := bytes.CutPrefix(line, []byte("data:"))
		if !ok {
			continue
		}
		event := decodeObject(data)
		output = output || hasOutput(event)
		last = string(bytes.TrimSpace(data)) == "[DONE]" || event["type"] == "response.completed" || event["type"] == "response.incomplete"
	}
	return output && ended, receipt
}

// decodeObject returns nil unless data is a JSON object.
func decodeObject(data []byte) (object map[string]any) {
	json.Unmarshal(data, &object)
	return object
}

// hasOutput reports whether a response's body, or one event of a stream, holds any of a model's output.
func hasOutput(object map[string]any) bool {
	if choices, _ := object["choices"].([]any); len(choices) > 0 { // a chat completion, or a chunk of one
		choice, _ := choices[0].(map[string]any)
		return slices.ContainsFunc([]any{choice["message"], choice["delta"]}, func(v any) bool {
			message, _ := v.(map[string]any)
			calls, _ := message["tool_calls"].([]any)
			return len(calls) > 0 || hasText(message, "content", "reasoning_content", "reasoning")
		})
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

// hasText reports whether any of the named members is a string that is not empty.
func hasText(object map[string]any, names ...string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		text, _ := object[name].(string)
		return text != ""
	})
}
