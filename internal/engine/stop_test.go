package engine

import (
	"net/http"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

func TestEachEngineNotesTheStopStringThatEndedAnAnswer(t *testing.T) {
	endsWith := func(member string) string {
		return hello + strings.Replace(ending("stop", 1), `"delta":{},`, `"delta":{},`+member, 1)
	}
	counted := `data: {"timings":{"prompt_n":5,"predicted_n":2},`
	withStop := hello + strings.Replace(event(`"content":"!?"`, 2), "data: {", counted, 1)
	noted := string(link.AppendNote([]byte("Hello"), link.StopNote(1)))
	for _, c := range []struct {
		engine, stream, text string
		finish               wire.FinishReason
	}{
		{VLLM, endsWith(`"stop_reason":"!",`), noted, wire.Stop},
		{VLLM, endsWith(`"stop_reason":null,`), "Hello", wire.Stop},
		{VLLM, endsWith(""), "Hello", wire.Overloaded}, // a proxy has dropped the member, which a replay would get
		{SGLang, endsWith(`"matched_stop":"!",`), noted, wire.Stop},
		{SGLang, endsWith(`"matched_stop":2,`), "Hello", wire.Stop},
		{LlamaCpp, withStop, noted, wire.Stop},
		{firstLlamaCpp, withStop, noted, wire.Stop},
		{LlamaCpp, endsWith(""), "Hello", wire.Stop},
	} {
		x, task := exchange(true), link.Task{MaxTokens: 16, NotesStop: true}
		x.Seed = new(uint64)
		x.Prompt = task.Prompt([]byte(`{"stop":["?","!"],` + string(x.Prompt[1:])))
		got := serve(t, declared(c.engine), x, nil, scripted(t, Options{}, respond(http.StatusOK, c.stream)))
		if string(got.Text) != c.text || got.Finish != c.finish {
			t.Errorf("%s: got %q and %v from\n%s", c.engine, got.Text, got.Finish, c.stream)
		}
	}
}
