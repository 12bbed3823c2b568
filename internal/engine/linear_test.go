package engine

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/lineartest"
)

// Between them, these prompts have every part that the adapter looks at.
var promptExamples = []string{
	`{"tools":[{"function":{"name":"f"}}],"tool_choice":{"function":{"name":"f"}},"messages":[{"role":"user"}]}`,
	`{"response_format":{"type":"json_object"},"messages":[{"role":"system","content":"a"}]}`,
	`{"stop":["a"],"messages":[]}`,
	`{"messages":[{"tool_calls":[{"function":{"arguments":"[]"}}]}]}`,
}

// Between them, these schemas have every part that checkSchema looks at.
var schemaExamples = []string{
	`{"a":{"anyOf":[{"$ref":"#/b/c"}]},"b":{"c":{"$ref":"#/a"}}}`,
	`{"a":[{"$ref":"#/b"}],"b":{"type":["null"],"pattern":"a{1,2}"}}`,
	`{"allOf":[{"$ref":"#/b"}],"b":{"properties":{"c":{}}}}`,
}

// writeRequest does all that the adapter does with a prompt before it has a server's answer.
func writeRequest(prompt []byte) {
	x := exchange(true)
	x.Prompt = prompt
	if x, err := withNonce(x, &wire.Profile{TokenWork: 1}); err == nil {
		_, _ = dialects[LlamaCpp].request(x, "m", 1, 16)
	} else {
		_, _ = guard(prompt, latestRules)
	}
}

func writeWithSchema(schema []byte) { writeRequest([]byte(withSchema(string(schema)))) }

func readAnswer(stream []byte) {
	for _, streamed := range []bool{false, true} {
		x := exchange(streamed)
		x.MaxTokens = 32768
		a := newAnswer(x, declared(LlamaCpp), wire.Hash{1}, func(*link.Piece) bool { return true })
		_ = readStream(bytes.NewReader(stream), dialects[LlamaCpp], a, func() {})
	}
}

func TestPromptsAndAnswersCostAFixedTimeForEachByte(t *testing.T) {
	for _, example := range promptExamples {
		lineartest.Check(t, []byte(example), writeRequest)
	}
	for _, example := range schemaExamples {
		lineartest.Check(t, []byte(example), writeWithSchema)
	}
	lineartest.Check(t, []byte(hello+call(0, "f", "{")+"data: [DONE]\n"), readAnswer)
}

// Pumping copies a part as it is, so it would not find a schema whose references all differ, and yet name one object.
func TestManyNamesForOneObjectCostAFixedTimeForEachByte(t *testing.T) {
	lineartest.Check(t, []byte(`[0]`), func(size []byte) {
		var names strings.Builder
		for i := 0; names.Len() < len(size)/2; i++ {
			fmt.Fprintf(&names, `{"$ref":"%d/a"},`, i)
		}
		writeWithSchema([]byte(`{"a":{"anyOf":[{"$ref":"` + strings.Repeat("/", len(size)/2) + `"}]},"b":[` + names.String() + `0]}`))
	})
}

func FuzzTimeOfAPrompt(f *testing.F) {
	var seeds [][]byte
	for _, prompt := range promptExamples {
		seeds = append(seeds, []byte(prompt))
	}
	for _, schema := range schemaExamples {
		seeds = append(seeds, []byte(withSchema(schema)))
	}
	lineartest.Fuzz(f, writeRequest, seeds...)
}

func FuzzTimeOfAStream(f *testing.F) {
	var seeds [][]byte
	for _, r := range responses {
		seeds = append(seeds, []byte(r.body))
	}
	lineartest.Fuzz(f, readAnswer, seeds...)
}
