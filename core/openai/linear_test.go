package openai

import (
	"slices"
	"testing"

	"github.com/tapseal/tapseal/test/support/lineartest"
)

// Between them, these requests have every kind of list, string and object that a dialect reads. They are short, and so
// are not complete, because the check of an example takes the square of its size.
var (
	chatExamples = []string{
		`{"messages":[{"role":"user","content":[{"text":"","type":"text"}]}],"model":"m"}`,
		`{"messages":[{"role":"user","content":[{"image_url":{"url":"data:image/png;base64,AAAA"},"type":"image_url"}]}]}`,
		`{"messages":[{"role":"assistant","content":"\u0041\n","tool_calls":[{"id":"a","function":{"name":"f","arguments":"{}"}}]}]}`,
		`{"tools":[{"function":{"name":"f","parameters":{"a":{"b":["c",1]}}}}],"tool_choice":{"function":{"name":"f"}}}`,
		`{"metadata":{"a":{"b":[1]}},"stop":["a"],"top_p":0.5,"seed":1,"user":null,"logit_bias":{"a":1}}`,
	}
	responsesExamples = []string{
		`{"input":[{"role":"user","content":[{"text":"","type":"input_text"}]}],"instructions":"a","model":"m"}`,
		`{"input":[{"role":"assistant","content":"a"},{"summary":[{"text":"b","type":"summary_text"}],"type":"reasoning"}]}`,
		`{"input":[{"call_id":"a","name":"f","type":"function_call"},{"call_id":"a","output":"b","type":"function_call_output"}]}`,
		`{"input":[{"id":"rs_0","type":"item_reference"},{"id":"rs_memo.rs_0.AAAA","type":"item_reference"}]}`,
		`{"tools":[{"name":"f","parameters":{"a":{"b":[1]}},"type":"function"}],"include":["reasoning.encrypted_content"]}`,
		`{"tools":[{"name":"n","description":"d","tools":[{"name":"f","type":"custom"}],"type":"namespace"}]}`,
		`{"input":[{"call_id":"a","tools":[{"name":"f","type":"custom"}],"type":"tool_search_output"}]}`,
		`{"tools":[{"parameters":{"a":[1]},"execution":"client","type":"tool_search"},{"a":[1],"type":"tool_search"}]}`,
	}
)

func parserOf(d Dialect) func([]byte) {
	return func(body []byte) { _, _ = Parse(d, body, MaxTokens) }
}

func TestARequestCostsAFixedTimeForEachByte(t *testing.T) {
	for _, example := range chatExamples {
		lineartest.Check(t, []byte(example), parserOf(Chat{}))
	}
	for _, example := range responsesExamples {
		lineartest.Check(t, []byte(example), parserOf(Responses{}))
	}
}

func FuzzTimeOfARequest(f *testing.F) {
	var seeds [][]byte
	for _, body := range slices.Concat(chatExamples, responsesExamples, accepted) {
		seeds = append(seeds, []byte(body))
	}
	for _, c := range prompts {
		seeds = append(seeds, []byte(c.body))
	}
	for _, pair := range translations {
		seeds = append(seeds, []byte(pair[0]))
	}
	lineartest.Fuzz(f, func(body []byte) { _, _, _ = parseAny(body, MaxTokens) }, seeds...)
}
