//go:build linux

package promises

import (
	"encoding/json"
	"maps"
	"math/rand/v2"

	"github.com/tapseal/tapseal/test/promises/verify"
)

type object = map[string]any

// schema has its members out of alphabetical order, and a number with a needless digit. Both must reach the model.
var schema = json.RawMessage(`{"type": "object", "properties": {"quince": {"type": "string", "description": "` + marker + `"},
	"damson": {"type": "number", "maximum": 10.0}}, "required": ["quince", "damson"]}`)

// addFeatures gives about half of all requests some of the optional parts of the API. It draws from a generator of
// their own, so that a seed's requests have the same sizes and times whatever features there are.
func (x *exchange) addFeatures(q map[string]any, rng *rand.Rand) {
	sometimes := func() bool { return rng.IntN(8) == 0 }
	if sometimes() {
		q["tools"] = []object{
			{"type": "function", "function": object{"name": "weigh_fruit", "description": marker, "parameters": schema}},
			{"type": "function", "function": object{"name": "ring_the_orchard"}},
		}
		q["tool_choice"] = []any{nil, "required", object{"type": "function", "function": object{"name": "weigh_fruit"}}}[rng.IntN(3)]
		if rng.IntN(3) == 0 {
			q["messages"] = append(q["messages"].([]object),
				object{"role": "assistant", "tool_calls": []object{{"id": "c1", "type": "function", "function": object{"name": "weigh_fruit", "arguments": "{}"}}}},
				object{"role": "tool", "tool_call_id": "c1", "content": marker})
		}
	} else if sometimes() {
		q["response_format"] = object{"type": "json_schema", "json_schema": object{"name": "fruit", "schema": schema, "strict": true}}
	}
	if sometimes() {
		q["reasoning_effort"] = []string{"low", "medium", "high"}[rng.IntN(3)]
	}
	if sometimes() {
		q["stop"] = []any{".", []string{marker, "e t", "\n"}}[rng.IntN(2)]
	}
	if sometimes() {
		q["top_p"], q["frequency_penalty"], q["presence_penalty"] = rng.Float64(), 4*rng.Float64()-2, 4*rng.Float64()-2
	}
	if rng.IntN(4) == 0 && q["stop"] == nil {
		x.path, x.showsUsage = verify.ResponsesPath, true
		toResponses(q)
		return
	}
	x.showsUsage = !x.stream || rng.IntN(2) == 0
	if x.stream && x.showsUsage {
		q["stream_options"] = object{"include_usage": true}
	}
}

// toResponses rewrites one of the soak's chat completion requests as a request of the Responses API.
func toResponses(q object) {
	flatten := func(v any, inner string) any {
		if o, ok := v.(object); ok {
			maps.Copy(o, o[inner].(object))
			delete(o, inner)
		}
		return v
	}
	input := q["messages"].([]object)
	if len(input) > 2 {
		input[2] = object{"type": "function_call", "call_id": "c1", "name": "weigh_fruit", "arguments": "{}"}
		input[3] = object{"type": "function_call_output", "call_id": "c1", "output": marker}
	}
	tools, _ := q["tools"].([]object)
	for _, tool := range tools {
		flatten(tool, "function")
	}
	flatten(q["tool_choice"], "function")
	q["instructions"], q["input"], q["max_output_tokens"] = input[0]["content"], input[1:], q["max_tokens"]
	q["reasoning"], q["text"] = object{"effort": q["reasoning_effort"]}, object{"format": flatten(q["response_format"], "json_schema")}
	for _, name := range []string{"messages", "max_tokens", "reasoning_effort", "response_format"} {
		delete(q, name)
	}
}
