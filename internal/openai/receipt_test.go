package openai_test

import (
	"encoding/json"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/tapseal/tapseal/internal/node/nodetest"
	"github.com/tapseal/tapseal/internal/openai"
	"github.com/tapseal/tapseal/internal/openai/openaitest"
)

func chunk(text, finish string) string {
	return `data: {"object":"chat.completion.chunk","choices":[{"index":0,"delta":{"content":"` + text + `"},"finish_reason":` + finish + "}]}\n\n"
}

const completion = `{"object":"chat.completion","choices":[{"message":{"content":"one two"},"finish_reason":"stop"}]}`

func TestAReceiptCoversOnlyItsOwnExchange(t *testing.T) {
	c, other := nodetest.New(t, nil), nodetest.New(t, nil)
	q, _, _ := openai.ParseRequest([]byte(streamed), openai.MaxTokens)
	receipt := string(openaitest.Receipt(c, "tap-0", &q, []byte("one two")))
	whole := chunk("one", "null") + chunk(" two", `"stop"`) + "data: [DONE]\n\n"
	forger := *other
	forger.Accord = c.Accord
	verifier := openai.NewVerifier(c.Accord) // one for all cases, so that its memory is tested too

	for _, test := range []struct {
		name, request, response, receipt string
		valid                            bool
	}{
		{"whole", streamed, whole, receipt, true},
		{"truncated, with comments", streamed, ": hello\n\n" + chunk("one two", "null"), receipt, true},
		{"another prompt", strings.Replace(streamed, "hi", "ho", 1), whole, receipt, false},
		{"other settings", unstreamed, completion, receipt, false},
		{"less text", streamed, chunk("one", "null"), receipt, false},
		{"more text", streamed, chunk("one two", "null") + chunk("!", "null"), receipt, false},
		{"text after the end", streamed, whole + chunk("", "null"), receipt, false},
		{"a tool call", streamed, strings.Replace(whole, `"delta":{`, `"delta":{"tool_calls":[1],`, 1), receipt, false},
		{"another key", streamed, whole, string(openaitest.Receipt(&forger, "tap-0", &q, []byte("one two"))), false},
		{"not a tap", streamed, whole, string(openaitest.Receipt(c, "gateway-0", &q, []byte("one two"))), false},
		{"a name too long for any model", strings.Replace(streamed, "nano", strings.Repeat("n", 256), 1), whole, receipt, false},
		{"no receipt", streamed, whole, "", false},
	} {
		for range 2 {
			if _, err := verifier.CheckBodies([]byte(test.request), []byte(test.response), test.receipt); (err == nil) != test.valid {
				t.Errorf("%s: %v", test.name, err)
			}
		}
	}
}

func FuzzReadAnswer(f *testing.F) {
	f.Add([]byte(completion))
	f.Add([]byte(chunk(`a\n`, "null") + ": tapseal-receipt x\n\n" + chunk("", `"length"`) + "data: [DONE]\n\n"))
	f.Add([]byte(chunk("a", "null") + `data: {"error":{"code":"unavailable"}}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		a, err := openai.ReadAnswer(body)
		if err != nil {
			return
		}
		if !utf8.Valid(a.Text) || a.Done && a.Finish == "" {
			t.Fatalf("read as %+v", a)
		}
		var twin map[string]any
		if json.Unmarshal(body, &twin) == nil && len(a.Text) > 0 {
			if want := twin["choices"].([]any)[0].(map[string]any)["message"].(map[string]any)["content"]; want != string(a.Text) {
				t.Fatalf("read %q, not %q", a.Text, want)
			}
		}
	})
}

// An Answer skips parsing a chunk that has the same prefix as the previous one. An Answer that is built
// from its exported fields knows no previous chunk, so it parses each one and serves as the reference.
func FuzzChunksReadTheSameAloneAndInAStream(f *testing.F) {
	for _, text := range []string{"b", "é", `\n`, `\`, "\xff", "\t", `","role":"`, `","content":"`} {
		f.Add(chunk("a", "null") + chunk(text, "null") + chunk("c", "null"))
	}
	f.Add(chunk("a", "null") + chunk("b", `"stop"`) + chunk("c", "null"))
	f.Add(chunk("a", "null") + strings.Replace(chunk("b", "null"), "chunk", "chank", 1))
	f.Fuzz(func(t *testing.T, body string) {
		var a openai.Answer
		for line := range strings.Lines(body) {
			twin := openai.Answer{Text: []byte(string(a.Text)), Finish: a.Finish, Tokens: a.Tokens, Done: a.Done, ErrorCode: a.ErrorCode}
			err, want := a.ReadLine([]byte(line)), twin.ReadLine([]byte(line))
			if err != want || string(a.Text) != string(twin.Text) || a.Finish != twin.Finish || a.Tokens != twin.Tokens {
				t.Fatalf("%q is read as %+v (%v), but alone as %+v (%v)", line, a, err, twin, want)
			}
			if err != nil {
				return
			}
		}
	})
}
