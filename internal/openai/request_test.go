package openai

import (
	"bytes"
	"encoding/json"
	"math"
	"reflect"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/tapseal/tapseal/link"
)

// with returns a good request with further members.
func with(members string) string {
	return `{"model":"nano","messages":[{"role":"user","content":"hi"}],` + members + `}`
}

func saying(message string) string { return `{"model":"nano","messages":[` + message + `]}` }

var accepted = []string{
	with(`"n":1,"top_p":1.0,"presence_penalty":0,"frequency_penalty":-0.0,"logprobs":false,"stop":[],"logit_bias":{ }`),
	with(`"user":"u","metadata":{"a":["b"]},"store":true,"response_format":{ "type": "text" }`),
	with(`"temperature":null,"stop":null,"anything":null,"max_tokens":null`),
	with(`"max_tokens":4096,"max_completion_tokens":4096,"temperature":1e0,"stream":false`),
	saying(`{"content":[{"text":"\u0068i","type":"text"}],"r\u006fle":"user","tool_calls":[],"refusal":null}`) + "\r\n",
}

func TestEquivalentRequestsHaveOneForm(t *testing.T) {
	want := link.Request{Model: "nano", MaxTokens: 4096, Temperature: 1, Prompt: link.AppendMessage(nil, link.User, []byte("hi"))}
	for _, body := range accepted {
		if got, _, err := ParseRequest([]byte(body), MaxTokens); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v, %v", body, got, err)
		}
	}
}

func TestEveryFieldReachesTheRequest(t *testing.T) {
	got, usage, err := ParseRequest([]byte(`{"model":"small","temperature":-0,"seed":-1,"stream":true,"ignore_eos":true,
		"stream_options":{"include_usage":true},"max_completion_tokens":7,"messages":[
		{"role":"system","content":""},{"role":"developer","content":"\ud83d\ude00\n"},
		{"role":"assistant","content":[{"type":"text","text":"a"},{"type":"text","text":"é"}]}]}`), MaxTokens)
	prompt := link.AppendMessage(nil, link.System, nil)
	prompt = link.AppendMessage(prompt, link.Developer, []byte("😀\n"))
	prompt = link.AppendMessage(prompt, link.Assistant, []byte("a\né"))
	want := link.Request{Model: "small", MaxTokens: 7, Seed: new(uint64(math.MaxUint64)), Stream: true, IgnoreEOS: true, Prompt: prompt}
	if err != nil || !usage || !reflect.DeepEqual(got, want) || math.Signbit(float64(got.Temperature)) {
		t.Errorf("got %+v, %v, %v", got, usage, err)
	}
}

var rejected = []struct{ body, code, param string }{
	{``, "invalid_json", ""},
	{`{"model":"nano",`, "invalid_json", ""},
	{`["Secret"]`, "invalid_value", ""},
	{with(`"n":1`) + `{}`, "invalid_json", ""},
	{with(`"model":"small"`), "invalid_json", ""},
	{with(`"m\u006fdel":null`), "invalid_json", ""},
	{with(`"metadata":{"Secret":1,"Secret":2}`), "invalid_json", ""},
	{with(`"metadata":` + strings.Repeat("[", 20000) + strings.Repeat("]", 20000)), "invalid_json", ""},
	{saying(`{"role":"user","content":"Secret` + "\xff" + `"}`), "invalid_json", ""},
	{saying(`{"role":"user","content":"Secret\ud800"}`), "invalid_json", ""},
	{with(`"Model":"small"`), "unsupported_parameter", ""},
	{with(`"a Secret sentence":1`), "unsupported_parameter", ""},
	{with(`"n":2`), "unsupported_parameter", "n"},
	{with(`"top_p":0.9`), "unsupported_parameter", "top_p"},
	{with(`"stop":["Secret"]`), "unsupported_parameter", "stop"},
	{with(`"tools":[{"type":"function"}]`), "unsupported_parameter", "tools"},
	{with(`"response_format":{"type":"json_object"}`), "unsupported_parameter", "response_format"},
	{saying(`{"role":"user","content":"hi","name":"Secret"}`), "unsupported_parameter", "name"},
	{with(`"max_tokens":0`), "invalid_value", "max_tokens"},
	{with(`"max_tokens":32769`), "invalid_value", "max_tokens"},
	{with(`"max_tokens":1.5`), "invalid_value", "max_tokens"},
	{with(`"max_tokens":"5"`), "invalid_value", "max_tokens"},
	{with(`"max_tokens":5,"max_completion_tokens":6`), "invalid_value", "max_completion_tokens"},
	{with(`"temperature":2.01`), "invalid_value", "temperature"},
	{with(`"temperature":1e999`), "invalid_value", "temperature"},
	{with(`"seed":9223372036854775808`), "invalid_value", "seed"},
	{with(`"stream":"true"`), "invalid_value", "stream"},
	{saying(`{"role":"Secret","content":"hi"}`), "invalid_value", "role"},
	{saying(`{"role":"user","content":7}`), "invalid_value", "content"},
	{saying(`{"role":"user","content":[{"type":"image_url"}]}`), "invalid_value", "type"},
	{saying(`"Secret"`), "invalid_value", "messages"},
	{saying(`{"role":"user"}`), "missing_required_parameter", "content"},
	{saying(`{"content":"hi"}`), "missing_required_parameter", "role"},
	{saying(``), "missing_required_parameter", "messages"},
	{`{"messages":[{"role":"user","content":"hi"}]}`, "missing_required_parameter", "model"},
}

func TestBadRequestsAreNamedButNotQuoted(t *testing.T) {
	for _, c := range rejected {
		_, _, err := ParseRequest([]byte(c.body), MaxTokens)
		e := clientError(err)
		if e.Status != 400 || e.Code != c.code || e.Param != c.param || bytes.Contains(e.appendJSON(nil), []byte("Secret")) {
			t.Errorf("%.100s: got %+v, want %s for %q", c.body, e, c.code, c.param)
		}
	}
}

// FuzzParseRequest holds that whatever is accepted reads the same to another parser.
func FuzzParseRequest(f *testing.F) {
	for _, body := range accepted {
		f.Add([]byte(body))
	}
	for _, c := range rejected {
		f.Add([]byte(c.body[:min(len(c.body), 200)]))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		got, _, err := ParseRequest(body, MaxTokens)
		if err != nil {
			if e := clientError(err); e.Status != 400 || !json.Valid(e.appendJSON(nil)) {
				t.Fatalf("the error is %+v", e)
			}
			return
		}
		var twin map[string]any
		decoder := json.NewDecoder(bytes.NewReader(body))
		decoder.UseNumber()
		if decoder.Decode(&twin) != nil || !json.Valid(body) || !utf8.Valid(body) {
			t.Fatal("accepted what is not JSON")
		}
		var prompt []byte
		for _, m := range twin["messages"].([]any) {
			m := m.(map[string]any)
			text, _ := m["content"].(string)
			if parts, ok := m["content"].([]any); ok {
				for _, part := range parts {
					text += "\n" + part.(map[string]any)["text"].(string)
				}
				text = strings.TrimPrefix(text, "\n")
			}
			prompt = link.AppendMessage(prompt, speakers[m["role"].(string)], []byte(text))
		}
		if got.Model != twin["model"] || !bytes.Equal(got.Prompt, prompt) || got.Stream != (twin["stream"] == true) ||
			got.MaxTokens < 1 || got.MaxTokens > MaxTokens || !(got.Temperature >= 0 && got.Temperature <= 2) {
			t.Fatalf("read as %+v", got)
		}
	})
}

func FuzzAppendString(f *testing.F) {
	f.Add("plain text, longer than a word")
	f.Add("é \"quoted\"\n\\ \x00\x1f\x7f 😀 and then some more")
	f.Fuzz(func(t *testing.T, text string) {
		var back string
		if err := json.Unmarshal(AppendString(nil, text), &back); utf8.ValidString(text) && (err != nil || back != text) {
			t.Fatalf("came back as %q, %v", back, err)
		}
	})
}

func BenchmarkParseRequest(b *testing.B) {
	body := []byte(saying(`{"role":"user","content":"` + strings.Repeat(strings.Repeat("some words, ", 25)+`\n`, 15) + `"}`))
	b.SetBytes(int64(len(body)))
	b.ReportAllocs()
	for b.Loop() {
		if _, _, err := ParseRequest(body, MaxTokens); err != nil {
			b.Fatal(err)
		}
	}
}
