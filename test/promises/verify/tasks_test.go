package verify

import "testing"

func TestEachAPIsResponseGivesItsText(t *testing.T) {
	const (
		one, half     = "\xfcAACAPw==\n", "\xfcAAAAPw==\n"
		a, b          = `{"index":0,"text":"a","finish_reason":"length"}`, `{"index":1,"text":"b"}`
		worse, better = `{"index":0,"relevance_score":0.5}`, `{"index":1,"relevance_score":1}`
		stopped       = `{"type":"message","content":[{"text":"a"}],"stop_reason":"stop_sequence","stop_sequence":"y"}`
		noInput       = `{"type":"message","content":[{"type":"tool_use","name":"f","input":{}}],
			"stop_reason":"max_tokens"}`
	)
	for _, test := range []struct{ path, request, response, text string }{ // With no text, it must be refused.
		{CompletionsPath, `{"prompt":["x","y"]}`, `{"choices":[` + a + `,` + b + `]}`, "a\xfe\x02\nb"},
		{CompletionsPath, `{"prompt":["x","y"]}`, `{"choices":[` + b + `,` + a + `]}`, ""},
		{CompletionsPath, `{"prompt":["x"]}`, `{"choices":[` + a + `,` + b + `]}`, ""},
		{EmbeddingsPath, `{"input":"x"}`, `{"data":[{"embedding":[1]}]}`, one},
		{EmbeddingsPath, `{"input":["x","y"]}`, `{"data":[{"embedding":[1]}]}`, ""},
		{RerankPath, `{"documents":["x","y"]}`, `{"results":[` + better + `,` + worse + `]}`, half + one},
		{RerankPath, `{"documents":["x","y"]}`, `{"results":[` + worse + `,` + better + `]}`, ""},
		{MessagesPath, `{"stop_sequences":["x","y"]}`, stopped, one + "a"},
		{MessagesPath, `{}`, `{"type":"message","content":[{"text":"a"}],"stop_reason":"tool_use"}`, ""},
		{MessagesPath, `{"tools":[{"name":"f","input_schema":{"required":["x"]}}]}`, noInput, "\xfaf\xfb"},
		{MessagesPath, `{"tools":[{"name":"f","input_schema":{}}]}`, noInput, "\xfaf\xfb{}"},
		{CountPath, `{}`, `{"input_tokens":1,"more":1}`, ""},
	} {
		r := NewResponse(test.path, []byte(test.request))
		err := r.Read([]byte(test.response))
		if (err != nil) != (test.text == "") || err == nil && string(r.Bytes) != test.text {
			t.Errorf("%s gives %q, and: %v", test.response, r.Bytes, err)
		}
	}
}
