package model

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/test/support/lineartest"
)

// answerBriefly reads a prompt, and makes the first few tokens of its answer.
func answerBriefly(prompt []byte) {
	x := exchange("nano", 1, 8)
	x.Prompt = prompt
	Answer(Named("nano"), x, 1)
}

func outlineSchema(schema []byte) { answerBriefly(asking(format(string(schema)), 1).Prompt) }

var promptExamples = [][]byte{
	link.UserPrompt("a"),
	[]byte(`{"tools":[{"function":{"name":"f"}}],"tool_choice":{"function":{"name":"f"}},"stop":["a"],"messages":[{"role":"tool"}]}`),
}

// search allows for the search for a value that fits a schema, which has a fixed limit that takes about 40 ms to reach.
const search = lineartest.Allowance(200 * time.Millisecond)

var schemaExamples = []string{
	`{"anyOf":[false],"properties":{"a":1}}`,
	`{"allOf":[{"required":["a"]}],"properties":{"a":{"enum":[1]}}}`,
	`{"minItems":9999,"items":{"$ref":"#/a"},"a":{"format":"a"}}`,
}

func TestAPromptCostsAFixedTimeForEachByte(t *testing.T) {
	for _, example := range promptExamples {
		lineartest.Check(t, example, answerBriefly)
	}
	for _, example := range schemaExamples {
		search.Check(t, []byte(example), outlineSchema)
	}
}

func FuzzTimeOfAPrompt(f *testing.F) { lineartest.Fuzz(f, answerBriefly, promptExamples...) }

func FuzzTimeOfASchema(f *testing.F) {
	var seeds [][]byte
	for _, schema := range append(schemaExamples, schemas...) {
		seeds = append(seeds, []byte(schema))
	}
	search.Fuzz(f, outlineSchema, seeds...)
}
