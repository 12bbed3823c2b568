package engine

import (
	"bytes"

	"github.com/go-json-experiment/json"

	"github.com/tapseal/tapseal/core/link"
)

// This file refuses the requests that are known to stop a whole llama-server. There are surely others, so nothing
// else relies on it: see [Pool]. Each rule is a [brokenRule].

// maxArgumentDepth is how deeply the arguments of an earlier tool call may nest. The server parses them by recursion.
const maxArgumentDepth = 256

const (
	// The server continues such a message, and first feeds it to the answer's grammar. It aborts if the text has an end token.
	errContinuation  = brokenRule("a request with tools or a response format ends with a message from the assistant")
	errDeepArguments = brokenRule("the arguments of a tool call nest too deeply")
)

// guard returns an error if llama.cpp must not be given a prompt. It takes time in proportion to the prompt's size.
func guard(prompt []byte) error {
	if link.PlainPrompt(prompt) && !bytes.Contains(prompt, []byte(`"tool_calls"`)) {
		return nil
	}
	var members struct {
		Tools []struct {
			Function struct {
				Parameters any `json:"parameters"`
			} `json:"function"`
		} `json:"tools"`
		Format *struct {
			JSONSchema struct {
				Schema any `json:"schema"`
			} `json:"json_schema"`
		} `json:"response_format"`
		Messages []struct {
			Role      string     `json:"role"`
			ToolCalls []toolCall `json:"tool_calls"`
		} `json:"messages"`
	}
	if json.Unmarshal(prompt, &members, lenient) != nil {
		return errBadPrompt
	}
	hasGrammar := len(members.Tools) > 0 || members.Format != nil
	for i, m := range members.Messages {
		if hasGrammar && m.Role == "assistant" && i == len(members.Messages)-1 {
			return errContinuation
		}
		for _, call := range m.ToolCalls {
			if depth(call.Function.Arguments) > maxArgumentDepth {
				return errDeepArguments
			}
		}
	}
	for _, tool := range members.Tools {
		if err := checkSchema(tool.Function.Parameters); err != nil {
			return err
		}
	}
	if members.Format == nil {
		return nil
	}
	return checkSchema(members.Format.JSONSchema.Schema)
}

// depth returns how deeply brackets nest in a text that may be JSON.
func depth(text string) (deepest int) {
	open, inString := 0, false
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case c == '\\':
			i++
		case c == '"':
			inString = !inString
		case inString:
		case c == '[' || c == '{':
			open++
			deepest = max(deepest, open)
		case c == ']' || c == '}':
			open = max(open-1, 0)
		}
	}
	return deepest
}
