package openaiclient

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"strings"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
)

// This file reads a response of the Responses API.
//
// A stream gives each text up to five times, and libraries differ in which copy they believe.
// So the reader takes the answer from one copy, encodes it again, and demands the same bytes.
// That also lets the parsing be lax.

// A wireResponse has those members of a response object from which all the others follow.
type wireResponse struct {
	ID, Model, Status string
	CreatedAt         int64 `json:"created_at"`
	Output            []wireItem
	Usage             struct {
		Input   uint32 `json:"input_tokens"`
		Output  uint32 `json:"output_tokens"`
		Details struct {
			Reasoning uint32 `json:"reasoning_tokens"`
		} `json:"output_tokens_details"`
		OfInput struct {
			Cached uint32 `json:"cached_tokens"`
		} `json:"input_tokens_details"`
	}
}

type wireItem struct {
	ID, Type, Name, Namespace, Arguments, Input string
	Content, Summary                            []struct{ Text string }
}

type wireEvent struct {
	Type, Delta, Input string
	Item               wireItem
	Response           json.RawMessage
	Error              struct{ Message, Type, Param, Code string }
}

// A responsesReader gathers an answer, and what is needed to encode it again.
type responsesReader struct {
	Answer
	cuts    []int // where in Text each event ended
	invalid bool
}

var responseIDs = regexp.MustCompile(`^resp_[0-9a-f]{24}$`)

func readResponses(body []byte) (*Answer, error) {
	r := new(responsesReader)
	r.Header.Aliases = map[string]openai.Alias{}
	stream := !bytes.HasPrefix(body, []byte("{"))
	if stream {
		body = r.readStream(body)
	} else {
		r.readWhole(body)
	}
	// A stream that stops at its last receipt has closed its last item, but has not yet said why.
	endings := []wire.FinishReason{r.Finish}
	if stream && !r.Done && r.failure == nil {
		endings = append(endings, wire.Stop, wire.Length)
	}
	for _, finish := range endings {
		if !r.invalid && bytes.Equal(body, r.encode(stream, finish)) {
			r.Finish = finish
			return &r.Answer, nil
		}
	}
	return nil, errNotAnswer
}

func (r *responsesReader) readWhole(body []byte) {
	w := r.readHeader(body)
	for _, it := range w.Output {
		r.readItem(&it)
		if it.Input != "" {
			it.Arguments = customArguments(it.Input)
		}
		r.addText(link.Arguments, it.Arguments)
		for _, p := range it.Content {
			r.addText(link.Content, p.Text)
		}
		for _, p := range it.Summary {
			r.addText(link.Reasoning, p.Text)
		}
	}
	r.readEnding(w)
}

// readStream reads a stream, and returns it without its receipts.
func (r *responsesReader) readStream(body []byte) (bare []byte) {
	for block := range bytes.SplitAfterSeq(body, []byte("\n\n")) {
		receipt, isReceipt := bytes.CutPrefix(bytes.TrimSuffix(block, []byte("\n\n")), []byte(openai.ReceiptComment))
		if isReceipt && !bytes.ContainsFunc(receipt, unprintable) && !r.Done {
			r.Receipt = string(receipt)
		} else if len(block) > 0 && string(block) != openai.KeepAlive &&
			!bytes.HasPrefix(block, []byte(openai.InterimComment)) {
			_, data, _ := bytes.Cut(block, []byte("\ndata: "))
			r.readEvent(data)
			bare = append(bare, block...)
		}
	}
	return bare
}

func (r *responsesReader) readEvent(data []byte) {
	var w wireEvent
	r.expect(json.Unmarshal(data, &w) == nil)
	switch w.Type {
	case "response.created":
		r.readHeader(w.Response)
	case "response.output_item.added":
		r.readItem(&w.Item)
	case "response.completed", "response.incomplete":
		r.readEnding(r.readHeader(w.Response))
	case "response.custom_tool_call_input.delta": // All but the last stand for a piece of the arguments.
		r.addText(link.Arguments, " ")
	case "response.custom_tool_call_input.done":
		r.expect(len(r.cuts) > 1 && string(r.Text[r.cuts[len(r.cuts)-2]:]) == " ")
		if r.invalid {
			return
		}
		r.cuts = r.cuts[:len(r.cuts)-1]
		r.Text = r.Text[:r.cuts[len(r.cuts)-1]]
		if w.Input != "" {
			r.cuts = r.cuts[:len(r.cuts)-1]
			r.addText(link.Arguments, customArguments(w.Input))
		}
	case "error":
		r.expect(w.Error.Code != "")
		r.ErrorCode = w.Error.Code
		r.failure = &openai.Error{Status: statusOfType[w.Error.Type], Code: w.Error.Code, Message: w.Error.Message, Param: w.Error.Param}
	}
	for kind, names := range openai.ItemKinds {
		if w.Type == names.TextEvent+".delta" {
			r.addText(kind, w.Delta)
		}
	}
}

// statusOfType has a status for which [openai.Error.AppendJSON] writes each type of error but the usual one.
var statusOfType = map[string]int{"rate_limit_error": http.StatusTooManyRequests, "server_error": http.StatusServiceUnavailable}

func (r *responsesReader) readHeader(response []byte) *wireResponse {
	var w wireResponse
	var members map[string]json.RawMessage
	r.expect(json.Unmarshal(response, &w) == nil && json.Unmarshal(response, &members) == nil)
	r.expect(responseIDs.MatchString(w.ID) && w.Model != "")
	join := func(names ...string) (b []byte) {
		for _, name := range names {
			b = fmt.Appendf(b, `,"%s":%s`, name, members[name])
		}
		return b
	}
	h := &r.Header
	r.model, h.Id, h.CreatedAt, h.Model = w.Model, strings.TrimPrefix(w.ID, "resp_"), w.CreatedAt, w.Model
	h.Settings.Bulky = join("instructions", "tools")
	h.Settings.Small = join("store", "access_programs", "background", "previous_response_id", "truncation", "max_tool_calls",
		"top_logprobs", "service_tier", "temperature", "top_p", "frequency_penalty", "presence_penalty", "max_output_tokens",
		"parallel_tool_calls", "reasoning", "safety_identifier", "prompt_cache_key", "tool_choice", "metadata", "text")
	return &w
}

func (r *responsesReader) readItem(it *wireItem) {
	r.Header.Memos = r.Header.Memos || strings.HasPrefix(it.ID, openai.MemoPrefix)
	if custom := it.Type == "custom_tool_call"; custom || it.Type == "function_call" {
		name := it.Name
		if it.Namespace != "" {
			name = it.Namespace + "__" + name
		}
		r.Header.Aliases[name] = openai.Alias{Namespace: it.Namespace, Name: it.Name, Custom: custom}
		r.addText(link.ToolCall, name)
	}
}

func customArguments(input string) string {
	return string(openai.AppendString([]byte(`{"input":`), input)) + "}"
}

func (r *responsesReader) readEnding(w *wireResponse) {
	r.Finish, r.HasUsage, r.Done = wire.Stop, true, true
	if w.Status == "incomplete" {
		r.Finish = wire.Length
	}
	r.Usage = wire.Usage{Prompt: w.Usage.Input, Completion: w.Usage.Output, Reasoning: w.Usage.Details.Reasoning}
	r.Cached = w.Usage.OfInput.Cached
}

func (r *responsesReader) addText(kind link.Kind, text string) {
	r.expect(r.add(kind, []byte(text)))
	r.cuts = append(r.cuts, len(r.Text))
}

func (r *responsesReader) expect(ok bool) { r.invalid = r.invalid || !ok }

// encode returns the body that a tap would have written for what was read, without any receipts.
func (r *responsesReader) encode(stream bool, finish wire.FinishReason) (b []byte) {
	e := &openai.ResponsesEncoder{ResponseHeader: r.Header, Stream: stream}
	if !stream {
		return e.Whole(nil, link.Piece{Text: r.Text, Finish: finish, Usage: r.Usage, Cached: r.Cached})
	}
	start := 0
	for _, end := range r.cuts {
		b, start = e.Part(b, link.Piece{Text: r.Text[start:end]}), end
	}
	b = e.Part(b, link.Piece{Finish: finish, Usage: r.Usage, Cached: r.Cached})
	switch {
	case r.Done:
		return e.Done(b)
	case r.failure != nil:
		return e.Failure(b, r.failure)
	}
	return b
}

func unprintable(c rune) bool { return c < ' ' || c > '~' }
