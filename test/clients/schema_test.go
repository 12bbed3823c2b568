package clients

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

func TestEveryResponseAndEventPassesOpenAIsPublishedSchema(t *testing.T) {
	t.Parallel()
	validate := python(t, "testdata/openapi/validate.py")
	const everything = "\xf9Hm.\xf8So.\xfaf\xfb{}\xfan__g\xfb{}\xfah\xfb" + `{"input":"a"}` + "\xfatool_search\xfb{}"
	answers := []link.Piece{
		piece(everything, wire.Stop), piece("Cut", wire.Length), piece("", wire.Stop),
		piece("Half", wire.Aborted), piece("", wire.ContextTooLong),
	}
	url := scriptedLink(t, func(q *link.Request) link.Piece { return answers[*q.Seed] })

	var lines bytes.Buffer
	add := func(schema, json string) {
		if strings.HasPrefix(json, `{"error":`) {
			schema = "ErrorResponse"
		}
		fmt.Fprintln(&lines, schema, strings.TrimSpace(json))
	}
	read := func(request *http.Request) string {
		response := must(http.DefaultClient.Do(request))
		defer response.Body.Close()
		return string(must(io.ReadAll(response.Body)))
	}
	add("ListModelsResponse", read(must(http.NewRequest("GET", url+"/v1/models", nil))))
	const chat, chunk = "CreateChatCompletionResponse", "CreateChatCompletionStreamResponse"
	for _, c := range []struct{ api, agent, members, whole, event string }{
		{"chat", "", "", chat, chunk},
		{"chat", "", `,"stream_options":{"include_usage":true,"continuous_usage_stats":true}`, chat, chunk},
		{"responses", "", `,"metadata":{"a":[1]}`, "Response", "ResponseStreamEvent"},
		{"responses", "ai-sdk", `,"instructions":"Be brief.","metadata":{"a":"b"},"temperature":0.7,` +
			`"text":{"format":{"type":"json_schema","name":"n","schema":{}}},"tool_choice":{"type":"function","name":"f"},` +
			`"tools":[{"type":"function","name":"f"},{"type":"custom","name":"h"},{"type":"web_search"},` +
			`{"type":"tool_search","execution":"client"},` +
			`{"type":"namespace","name":"n","tools":[{"type":"function","name":"g"}]}]`, "Response", "ResponseStreamEvent"},
	} {
		for seed, answer := range answers {
			for _, stream := range []bool{false, true} {
				j := ask(url, c.api, stream, seed, c.members)
				request := must(http.NewRequest("POST", j.URL, strings.NewReader(j.Body)))
				request.Header.Set("User-Agent", c.agent)
				body := read(request)
				if strings.Contains(body, `"error":{`) == answer.Finish.Complete() {
					t.Fatalf("%s got %s", j.Body, body)
				}
				for line := range strings.Lines(body) {
					if strings.HasPrefix(line, `data: {"type":"keepalive"`) { // only within a client's search for tools
						continue
					} else if strings.HasPrefix(line, "data: {") {
						add(c.event, line[len("data: "):])
					} else if line[0] == '{' {
						add(c.whole, line)
					}
				}
			}
		}
	}
	t.Logf("%d responses and events", bytes.Count(lines.Bytes(), []byte("\n")))
	validate.Stdin = &lines
	output(t, validate)
}
