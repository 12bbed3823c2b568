package openai_test

import (
	"strings"
	"testing"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/node/nodetest"
	"github.com/tapseal/tapseal/internal/openai"
	"github.com/tapseal/tapseal/internal/openai/openaitest"
	"github.com/tapseal/tapseal/link"
)

func chunk(text, finish string) string {
	return `data: {"object":"chat.completion.chunk","choices":[{"index":0,"delta":{"content":"` + text + `"},"finish_reason":` + finish + "}]}\n\n"
}

const completion = `{"object":"chat.completion","choices":[{"message":{"content":"one two"},"finish_reason":"stop"}]}`

func TestAReceiptCoversOnlyItsOwnExchange(t *testing.T) {
	c, other := nodetest.New(t, nil), nodetest.New(t, nil)
	q, _, _ := openai.ParseRequest([]byte(streamed), openai.MaxTokens)
	answer := &link.Piece{Text: []byte("one two"), Finish: audit.Stop}
	receipt := string(openaitest.Receipt(c, "tap-0", &q, answer))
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
		{"another key", streamed, whole, string(openaitest.Receipt(&forger, "tap-0", &q, answer)), false},
		{"not a tap", streamed, whole, string(openaitest.Receipt(c, "gateway-0", &q, answer)), false},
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

func TestNothingThatTheOperatorSentEscapesTheReceipt(t *testing.T) {
	c := nodetest.New(t, nil)
	q, _, _ := openai.ParseRequest([]byte(streamed), openai.MaxTokens)
	delta := func(members, finish string) string {
		return strings.Replace(chunk("", finish), `"content":""`, members, 1)
	}
	const text = "\xf9hm\xf8so\xfaf\xfb{}\xfag\xfb"
	events := delta(`"reasoning_content":"hm"`, "null") + chunk("so", "null") +
		delta(`"tool_calls":[{"index":0,"id":"c","function":{"name":"f"}}]`, "null") +
		delta(`"tool_calls":[{"index":0,"function":{"arguments":"{}"}}]`, "null") +
		delta(`"tool_calls":[{"index":1,"id":"d","function":{"name":"g"}}]`, "null")
	whole := events + delta("", `"tool_calls"`) + `data: {"object":"chat.completion.chunk","choices":[],` +
		`"usage":{"prompt_tokens":1,"completion_tokens":5,"total_tokens":6,"completion_tokens_details":{"reasoning_tokens":2}}}` + "\n\n"
	check := func(response string, finish audit.FinishReason) error {
		answer := &link.Piece{Text: []byte(text), Finish: finish}
		if finish.Complete() {
			answer.Usage = audit.Usage{Prompt: 1, Completion: 5, Reasoning: 2}
		}
		_, err := openai.NewVerifier(c.Accord).CheckBodies([]byte(streamed), []byte(response), string(openaitest.Receipt(c, "tap-0", &q, answer)))
		return err
	}
	if err := check(whole, audit.Stop); err != nil {
		t.Fatal(err)
	}
	for _, change := range [][2]string{
		{`"reasoning_content"`, `"content"`},
		{`"name":"f"`, `"name":"F"`},
		{`{}"`, `{ }"`},
		{`"index":0,"function"`, `"index":1,"function"`},
		{`"index":0,"function"`, `"function"`},
		{`"index":1`, `"index":0`},
		{`:"tool_calls"`, `:"stop"`},
		{`:"tool_calls"`, `:"length"`},
		{`:"tool_calls"`, `:"content_filter"`},
		{`"prompt_tokens":1,"completion_tokens":5`, `"prompt_tokens":2,"completion_tokens":4`},
		{`"total_tokens":6`, `"total_tokens":7`},
		{`"reasoning_tokens":2`, `"reasoning_tokens":3`},
		{`"usage":{`, `"usage":{"cached_tokens":1,`},
		{`"choices":[]`, `"model":"small","choices":[]`},
		{`"choices":[{`, `"model":"small","choices":[{`},
		{`"choices":[]`, `"choices":[],"system_fingerprint":"x"`},
		{`"delta":{`, `"logprobs":{},"delta":{`},
		{`"delta":{`, `"delta":{"role":"system",`},
		{`"id":"c"`, `"id":"c","extra":1`},
		{"data: ", ": a comment\r" + strings.TrimSpace(chunk("hidden", "null")) + "\r\r\ndata: "},
	} {
		if check(strings.Replace(whole, change[0], change[1], 1), audit.Stop) == nil {
			t.Errorf("the receipt still holds with %s in place of %s", change[1], change[0])
		}
	}
	rejected := events + `data: {"error":{"code":"rejected_by_engine"}}`
	if check(whole, audit.Length) == nil || check(whole, audit.Open) == nil || check(rejected, audit.Aborted) == nil || check(rejected, audit.Rejected) != nil {
		t.Error("the ending is not compared with the receipt's")
	}
}
