//go:build sdk

package api_test

import (
	"bytes"
	"net/http"
	"strings"
	"testing"

	sdk "github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/openaitest"
)

func TestTheOfficialClientGetsToolCallsAndSendsThemBack(t *testing.T) {
	s := newStage(t, api.Options{})
	client := s.sdk()
	pieces := []string{"\xf9Two", " cities.\xfaweather\xfb", `{"city":`, `"Oslo"}` + "\xfaweather\xfb" + `{"city":"Rome"}`}
	usage := wire.Usage{Prompt: 9, Completion: 7, Reasoning: 3}
	for _, stream := range []bool{false, true} {
		go func() {
			call, last := <-s.calls, strings.Join(pieces, "")
			if stream {
				for _, text := range pieces[:3] {
					openaitest.To(call).Release(&link.Piece{Text: []byte(text)}, nil)
				}
				last = pieces[3]
			}
			openaitest.To(call).Release(&link.Piece{Text: []byte(last), Finish: wire.Stop, Usage: usage}, nil)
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
		openaitest.To(call).Fail(openai.ErrUnavailable)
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

func (s *stage) sdk() sdk.Client {
	return sdk.NewClient(option.WithBaseURL(s.url+"/v1"), option.WithAPIKey("key"), option.WithHTTPClient(s.client), option.WithMaxRetries(0))
}

var params = sdk.ChatCompletionNewParams{Model: "nano", Messages: []sdk.ChatCompletionMessageParamUnion{sdk.UserMessage("hi")}}

func TestTheOfficialClientGetsAnAnswerAndItsReceipt(t *testing.T) {
	overEachProtocol(t, api.Options{}, func(s *stage) {
		go func() {
			call := <-s.calls
			text := []byte("\"é\"\n" + call.Headers[link.Authorization])
			openaitest.To(call).Release(&link.Piece{Text: text, Finish: wire.Stop, Usage: wire.Usage{Prompt: 2, Completion: 5}}, []byte("R"))
		}()
		var raw *http.Response
		client := s.sdk()
		got, err := client.Chat.Completions.New(s.Context(), params, option.WithResponseInto(&raw))
		if err != nil {
			s.Fatal(err)
		}
		if c := got.Choices[0]; c.Message.Content != "\"é\"\nBearer key" || c.FinishReason != "stop" || got.Model != "nano" ||
			got.Usage.CompletionTokens != 5 || got.Usage.TotalTokens != 7 || raw.Header.Get(openai.ReceiptHeader) != "R" {
			s.Errorf("got %s with %v", got.RawJSON(), raw.Header)
		}
		if list, err := client.Models.List(s.Context()); err != nil || len(list.Data) != 2 || list.Data[0].ID != "nano" {
			s.Errorf("the models are %v, %v", list, err)
		}
	})
}

func TestEachReleaseArrivesBeforeTheNextIsMade(t *testing.T) {
	overEachProtocol(t, api.Options{}, func(s *stage) {
		words, seen := []string{"one", " two", " three"}, make(chan bool, 10)
		go func() {
			call := <-s.calls
			for _, word := range words {
				openaitest.To(call).Release(&link.Piece{Text: []byte(word)}, []byte("R"))
				<-seen
			}
			openaitest.To(call).Release(&link.Piece{Finish: wire.Length, Usage: wire.Usage{Completion: 3}}, []byte("R"))
		}()
		p, client := params, s.sdk()
		p.StreamOptions.IncludeUsage = sdk.Bool(true)
		stream := client.Chat.Completions.NewStreaming(s.Context(), p, option.WithHeader(openai.ReceiptsHeader, openai.EveryRelease))
		var all sdk.ChatCompletionAccumulator
		for stream.Next() {
			all.AddChunk(stream.Current())
			seen <- true
		}
		if stream.Err() != nil {
			s.Fatal(stream.Err())
		}
		if c := all.Choices[0]; c.Message.Content != "one two three" || c.Message.Role != "assistant" || c.FinishReason != "length" || all.Usage.CompletionTokens != 3 {
			s.Errorf("got %+v", all.ChatCompletion)
		}
	})
}

func TestTheOfficialClientSeesThatAStreamWasAborted(t *testing.T) {
	overEachProtocol(t, api.Options{}, func(s *stage) {
		go func() {
			call := <-s.calls
			openaitest.To(call).Release(&link.Piece{Text: []byte("a")}, nil)
			openaitest.To(call).Fail(openai.ErrUnavailable)
		}()
		client := s.sdk()
		stream := client.Chat.Completions.NewStreaming(s.Context(), params)
		if !stream.Next() || stream.Next() || stream.Err() == nil {
			s.Errorf("an aborted stream ended with %v", stream.Err())
		}
	})
}
