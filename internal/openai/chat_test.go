package openai_test

import (
	"bytes"
	"net/http"
	"strings"
	"testing"

	sdk "github.com/openai/openai-go/v3"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/openai"
	"github.com/tapseal/tapseal/link"
)

func TestTheOfficialClientGetsToolCallsAndSendsThemBack(t *testing.T) {
	s := newStage(t, openai.Options{})
	client := s.sdk()
	pieces := []string{"\xf9Two", " cities.\xfaweather\xfb", `{"city":`, `"Oslo"}` + "\xfaweather\xfb" + `{"city":"Rome"}`}
	usage := audit.Usage{Prompt: 9, Completion: 7, Reasoning: 3}
	for _, stream := range []bool{false, true} {
		go func() {
			call, last := <-s.calls, strings.Join(pieces, "")
			if stream {
				for _, text := range pieces[:3] {
					call.Release(&link.Piece{Text: []byte(text)}, nil)
				}
				last = pieces[3]
			}
			call.Release(&link.Piece{Text: []byte(last), Finish: audit.Stop, Usage: usage}, nil)
		}()
		p := params
		p.Tools = []sdk.ChatCompletionToolUnionParam{sdk.ChatCompletionFunctionTool(sdk.FunctionDefinitionParam{Name: "weather"})}
		var got *sdk.ChatCompletion
		var err error
		if stream {
			got, err = accumulate(t, &client, p, 2)
		} else {
			got, err = client.Chat.Completions.New(t.Context(), p)
		}
		if err != nil {
			t.Fatal(err)
		}
		choice := got.Choices[0]
		calls := choice.Message.ToolCalls
		if choice.FinishReason != "tool_calls" || got.Usage.CompletionTokensDetails.ReasoningTokens != 3 || len(calls) != 2 || calls[0].ID == calls[1].ID {
			t.Fatalf("got %+v", got)
		}

		p.Messages = append(p.Messages[:1:1], choice.Message.ToParam(), sdk.ToolMessage("rain", calls[0].ID), sdk.ToolMessage("sun", calls[1].ID))
		go client.Chat.Completions.New(t.Context(), p)
		call := await(t, s.calls)
		want := `{"role":"assistant","content":"","tool_calls":[` +
			`{"id":"` + calls[0].ID + `","type":"function","function":{"name":"weather","arguments":"{\"city\":\"Oslo\"}"}},` +
			`{"id":"` + calls[1].ID + `","type":"function","function":{"name":"weather","arguments":"{\"city\":\"Rome\"}"}}]},` +
			`{"role":"tool","content":"rain","tool_call_id":"` + calls[0].ID + `"},`
		if !bytes.Contains(call.Request.Prompt, []byte(want)) {
			t.Errorf("the next prompt is %s", call.Request.Prompt)
		}
		call.Fail(openai.ErrUnavailable)
	}
}

// accumulate reads a stream, in which the client must notice the end of the given number of tool calls.
func accumulate(t *testing.T, client *sdk.Client, p sdk.ChatCompletionNewParams, calls int) (*sdk.ChatCompletion, error) {
	p.StreamOptions.IncludeUsage = sdk.Bool(true)
	stream := client.Chat.Completions.NewStreaming(t.Context(), p)
	var all sdk.ChatCompletionAccumulator
	for stream.Next() {
		all.AddChunk(stream.Current())
		if _, ok := all.JustFinishedToolCall(); ok {
			calls--
		}
	}
	if calls != 0 {
		t.Errorf("the client missed the end of %d tool calls", calls)
	}
	return &all.ChatCompletion, stream.Err()
}

func TestEachWayOfFailingHasItsStatus(t *testing.T) {
	s := newStage(t, openai.Options{})
	for _, c := range []struct {
		reason audit.FinishReason
		status int
		code   string
	}{
		{audit.Unauthorized, 401, "invalid_api_key"},
		{audit.ContextTooLong, 400, "context_length_exceeded"},
		{audit.Rejected, 400, "rejected_by_engine"},
		{audit.Overloaded, 429, "overloaded"},
		{audit.Aborted, 503, "unavailable"},
		{audit.Unavailable, 503, "unavailable"},
		{audit.Uncommitted, 503, "unavailable"},
		{audit.OverAge, 503, "over_age"},
	} {
		for _, body := range []string{unstreamed, streamed} {
			response := s.post(body)
			await(t, s.calls).Release(&link.Piece{Finish: c.reason}, nil)
			s.wantError(await(t, response), c.status, c.code)
		}
	}

	response := s.post(streamed)
	await(t, s.calls).Release(&link.Piece{Text: []byte("a"), Finish: audit.Rejected}, []byte("R"))
	a, err := openai.ReadAnswer([]byte(s.body(await(t, response))))
	if err != nil || string(a.Text) != "a" || a.Receipt != "R" || a.ErrorCode != "rejected_by_engine" {
		t.Errorf("an answer that was rejected part way came as %+v, %v", a, err)
	}
}

func TestAModelsNameMayHaveSlashes(t *testing.T) {
	const name = "example/plain-1.5B"
	s := newStage(t, openai.Options{})
	for _, path := range []string{name, strings.Replace(name, "/", "%2F", 1)} {
		if response, err := http.Get(s.url + "/v1/models/" + path); err != nil || !strings.Contains(s.body(response), `"id":"`+name+`"`) {
			t.Errorf("%s is not found: %v", path, err)
		}
	}
	response := s.post(strings.Replace(unstreamed, "nano", name, 1))
	await(t, s.calls).Release(&link.Piece{Finish: audit.Stop}, nil)
	if body := s.body(await(t, response)); !strings.Contains(body, `"model":"`+name+`"`) {
		t.Errorf("got %s", body)
	}
}
