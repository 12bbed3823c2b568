package engines

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/test/support/enginetest"
)

// pluck posts a request, and joins what its response, or each of its events, has at a path such as "choices.0.text".
func pluck(t *testing.T, url, members, path string) (found string) {
	response, err := http.Post(url, "application/json", strings.NewReader(fmt.Sprintf(`{"model":%q,%s}`, name, members)))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	for line := range strings.Lines(string(body)) {
		var value any
		json.Unmarshal([]byte(strings.TrimPrefix(line, "data: ")), &value)
		for step := range strings.SplitSeq(path, ".") {
			members, _ := value.(map[string]any)
			items, _ := value.([]any)
			value = members[step]
			if i, err := strconv.Atoi(step); err == nil && i < len(items) {
				value = items[i]
			}
		}
		if value != nil {
			found += fmt.Sprint(value)
		}
	}
	if found == "" {
		t.Errorf("%s with %s has no %s: %.300s", url, members, path, body)
	}
	return found
}

func TestEveryAPIGivesTheEnginesOwnAnswer(t *testing.T) {
	c := newCluster(t)
	server := enginetest.Start(t, recipe(4, "--embeddings", "--pooling", "last"))
	c.Up(engineFlags(server, server, "--taps=1", "--samples=6")...)
	bare := func(api, members, path string) string { return pluck(t, server.URL+"/v1/"+api, members, path) }
	want := func(own, api, members, path string) {
		t.Helper()
		if got := pluck(t, c.Links[0]+"/v1/"+api, members, path); got != own {
			t.Errorf("%s with %s has %q at %s, and the engine %q", api, members, got, path, own)
		}
	}
	const user = `{"role":"user","content":"Tell me about river."}`
	const chat, stream = `"messages":[{"role":"system","content":"Be brief."},` + user + `]`, `,"stream":true`
	for _, sampling := range []string{`"temperature":0`, `"temperature":1,"top_p":0.001`} {
		for _, limit := range []string{"3", "40"} {
			limited := sampling + `,"max_tokens":` + limit + ","
			messages := limited + `"system":"Be brief.","messages":[` + user + `]`
			responses := sampling + `,"max_output_tokens":` + limit + `,"instructions":"Be brief.","input":[` + user + `]`
			for own, others := range map[string][2]string{
				"choices.0.message.content": {"content.0.text", "output.0.content.0.text"},
				"usage.prompt_tokens":       {"", "usage.input_tokens"},
				"usage.completion_tokens":   {"usage.output_tokens", "usage.output_tokens"},
			} {
				value := bare("chat/completions", limited+chat, own)
				want(value, "responses", responses, others[1])
				if others[0] != "" {
					want(value, "messages", messages, others[0])
				}
			}
			text := bare("chat/completions", limited+chat, "choices.0.message.content")
			want(text, "messages", messages+stream, "delta.text")
			want(text, "responses", responses+stream, "delta")
			for _, more := range []string{"", `"stop":[" of"],`} {
				text = bare("completions", limited+more+`"prompt":"A river is"`, "choices.0.text")
				want(text, "completions", limited+more+`"prompt":"A river is"`+stream, "choices.0.text")
				want(text, "completions", limited+more+`"prompt":["A hill","A river is"],"n":2`, "choices.3.text")
				want("A river is"+text, "completions", limited+more+`"prompt":"A river is","echo":true`, "choices.0.text")
			}
		}
	}
	count := bare("chat/completions", `"max_tokens":1,`+chat, "usage.prompt_tokens")
	want(count, "messages/count_tokens", `"system":"Be brief.","messages":[`+user+`]`, "input_tokens")
	const inputs = `"input":["A river","A stone wall"],"encoding_format":"base64"`
	want(bare("embeddings", inputs, "usage.prompt_tokens"), "embeddings", inputs, "usage.prompt_tokens")
	want(bare("embeddings", inputs, "data.1.embedding"), "embeddings", inputs, "data.1.embedding")
	c.WantClean()
}
