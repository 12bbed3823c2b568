package engine

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
)

// If this fails, a node with the new code would call honest answers of a declared model mismatches. Undo the change, and make it
// in a dialect with a new name.
func TestWhatADialectSendsAndRejectsNeverChanges(t *testing.T) {
	prompts := []string{
		plainPrompts[0], `{"stop":["a"],"messages":[` + question + `]}`, `{"response_format":{"type":"json_object"},"messages":[` + question + `]}`,
		`{` + oneTool + `"tool_choice":{"function":{"name":"f"}},"messages":[` + question + `]}`, `{` + oneTool + `"messages":[` + endToken + `]}`,
		withSchema(`{"allOf":[{"$ref":"#/allOf/0z"}]}`), withSchema(`{"a":{"properties":{"b":{"allOf":[{"$ref":"#/a"}]}}}}`),
		withSchema(`{"pattern":"a{2,1}"}`), withSchema(`{"pattern":"a{2,\u000b1}"}`), withSchema(`{"minItems":2,"maxItems":1}`),
	}
	for n := range 20 { // on both sides of each limit
		size := 1 << n
		aliases := `{"0":{}`
		for i := range 2 * n {
			aliases += fmt.Sprintf(`,"%d":{"$ref":"#/%d"}`, i+1, i)
		}
		prompts = append(prompts, withSchema(doubling(n)), withSchema(aliases+"}"))
		if size <= 2*maxObjects {
			prompts = append(prompts, afterCall(strings.Repeat("[", size)), withSchema(`{"`+strings.Repeat("a", size)+`":1}`),
				withSchema(`{"a":[`+strings.Repeat("{},", size)+`0]}`), withSchema(`{"anyOf":[`+strings.Repeat("{},", size)+`0]}`))
		}
	}
	want := map[string]string{
		firstLlamaCpp: "70f896107e116a95", secondLlamaCpp: "1624c40491ec5fd1", firstSGLang: "d3782bd103d003ef", firstVLLM: "4b18b438c5ad73b5",
		secondSGLang: "8480ddef90b23564", secondVLLM: "0e4b0496e1bcebab", fourthSGLang: "471b9d7211e7414c",
		thirdLlamaCpp: "87496ae96237d801", fourthVLLM: "0e4b0496e1bcebab",
		LlamaCpp: "0e18fd8d2e7d7a52", VLLM: "0e4b0496e1bcebab", SGLang: "471b9d7211e7414c",
		thirdVLLM: "0e4b0496e1bcebab", thirdSGLang: "471b9d7211e7414c",
	}
	for _, name := range slices.Sorted(maps.Keys(want)) {
		sent, x := sha256.New(), exchange(true)
		for _, prompt := range prompts {
			x.Prompt = []byte(prompt)
			body, err := dialects[name].request(x, "m", 1, 16)
			fmt.Fprintln(sent, string(body), err != nil)
		}
		if got := fmt.Sprintf("%.8x", sent.Sum(nil)); got != want[name] {
			t.Errorf("%s has the hash %s, want %s", name, got, want[name])
		}
	}
}

func TestLaterRulesProtectAnEarlierProfileButConvictNobodyUnderIt(t *testing.T) {
	s, m, x := scripted(t, Options{}, answering), declared(firstLlamaCpp), exchange(true)
	x.Prompt = []byte(fatalPrompts["a circle through allOf"])
	if got := serve(t, m, x, nil, s); got.Finish != wire.Rejected {
		t.Errorf("a gateway ends it as %v", got.Finish)
	}
	if err := replayError(t, s, m, x); err != nil {
		t.Errorf("a replay gives %v", err)
	}
}

func TestAGrammarThatIsNotParsedCountsOnlyIfItIsSmall(t *testing.T) {
	s, x := scripted(t, Options{}, respond(400, `{"error":{"code":400,"message":"`+unparsedGrammar+`"}}`)), exchange(true)
	for length, want := range map[int]bool{1: true, 8000: false} {
		x.Prompt = []byte(withSchema(`{"pattern":"^` + strings.Repeat("a", length) + `{1999}$"}`))
		if err := replayError(t, s, declared(secondLlamaCpp), x); err == nil || errors.Is(err, inference.ErrImpossible) != want {
			t.Errorf("with a pattern of %d bytes, got %v", length, err)
		}
	}
}

// How deeply Python can recurse depends on how its server was started.
func TestDeepArgumentsReachNoEngineAndItsOwnLimitConvictsNobody(t *testing.T) {
	s, x := scripted(t, Options{}, respond(500, `{"error":{"code":500,"message":"maximum recursion depth exceeded while decoding a JSON array"}}`)), exchange(true)
	x.Prompt = []byte(afterCall(strings.Repeat("[", 900) + strings.Repeat("]", 900)))
	for engine, impossible := range map[string]bool{VLLM: true, firstVLLM: false} {
		if got := serve(t, declared(engine), x, nil, scripted(t, Options{}, answering)); got.Finish != wire.Rejected {
			t.Errorf("%s: a gateway ends it as %v", engine, got.Finish)
		}
		if err := replayError(t, s, declared(engine), x); errors.Is(err, inference.ErrImpossible) != impossible {
			t.Errorf("%s: a replay gives %v", engine, err)
		}
	}
}

func TestARejectionIsUnderstoodHoweverMuchItQuotes(t *testing.T) {
	long := `{"error": {"message": "Failed to transform json schema into a grammar: ` + strings.Repeat(`\u0080`, maxMessage/5) + `", "code": 400}}`
	for status, body := range map[int]string{400: long, 200: "data: " + long + "\n\n"} {
		if err := replayError(t, scripted(t, Options{}, respond(status, body)), declared(VLLM), exchange(true)); !errors.Is(err, inference.ErrImpossible) {
			t.Errorf("with status %d, got %v", status, err)
		}
	}
}
