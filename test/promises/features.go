//go:build linux

package promises

import (
	"encoding/json"
	"math/rand/v2"
)

// schema has its members out of alphabetical order, and a number with a needless digit. Both must reach the model.
var schema = json.RawMessage(`{"type": "object", "properties": {"quince": {"type": "string", "description": "` + marker + `"},
	"damson": {"type": "number", "maximum": 10.0}}, "required": ["quince", "damson"]}`)

// addFeatures gives about half of all requests some of the optional parts of the API. It draws from a generator of
// their own, so that a seed's requests have the same sizes and times whatever features there are.
func (x *exchange) addFeatures(q map[string]any, rng *rand.Rand) {
	type object = map[string]any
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
	x.showsUsage = !x.stream || rng.IntN(2) == 0
	if x.stream && x.showsUsage {
		q["stream_options"] = object{"include_usage": true}
	}
}
