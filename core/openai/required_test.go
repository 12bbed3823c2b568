package openai

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// The lists in this file are the members that Open Responses' schema, and Anthropic's, require.

const everyKind = "\xf9Hm.\xf8So.\xfaf\xfb{}"

// encoded returns the whole response to a request, and then the data of each event of its stream.
func encoded(t *testing.T, d Dialect, body string) (whole object, events []object) {
	q, err := Parse(d, []byte(body), MaxTokens)
	if err != nil {
		t.Fatal(err)
	}
	answer := link.Piece{Text: []byte(everyKind), Finish: wire.Stop}
	whole = decode(t, d.NewEncoder(q, wire.Salt{}).Whole(nil, answer))
	q.Stream = true
	e := d.NewEncoder(q, wire.Salt{})
	for line := range bytes.Lines(e.Failure(e.Done(e.Part(nil, answer)), ErrUnavailable)) {
		if data, ok := bytes.CutPrefix(line, []byte("data: ")); ok {
			events = append(events, decode(t, data))
		}
	}
	return whole, events
}

func wantMembers(t *testing.T, v any, names string) {
	t.Helper()
	members, _ := v.(object)
	for name := range strings.FieldsSeq(names) {
		if _, ok := members[name]; !ok {
			t.Errorf("%s is not in %v", name, v)
		}
	}
}

func TestAResponseHasEveryRequiredMember(t *testing.T) {
	whole, events := encoded(t, Responses{}, asking(`"reasoning":{"effort":"low"},"presence_penalty":0.5,`+
		`"prompt_cache_key":"k\u00e9","safety_identifier":"s\n"`))
	for _, response := range []object{whole, events[0]["response"].(object), events[len(events)-2]["response"].(object)} {
		wantMembers(t, response, `id object created_at completed_at status incomplete_details model previous_response_id
			instructions output error tools tool_choice truncation parallel_tool_calls text top_p presence_penalty
			frequency_penalty top_logprobs temperature reasoning usage max_output_tokens max_tool_calls store background
			service_tier metadata safety_identifier prompt_cache_key`)
		wantMembers(t, response["reasoning"], "effort summary")
		reasoning, _ := response["reasoning"].(object)
		if reasoning["effort"] != "low" || fmt.Sprint(response["presence_penalty"]) != "0.5" ||
			response["prompt_cache_key"] != "ké" || response["safety_identifier"] != "s\n" {
			t.Errorf("it repeats other settings: %v", response)
		}
	}
	long, _ := encoded(t, Responses{}, asking(`"safety_identifier":7,"prompt_cache_key":"`+strings.Repeat("k", 1<<20)+`"`))
	if long["prompt_cache_key"] != nil || long["safety_identifier"] != nil {
		t.Error("it repeats a label that is long, or no string")
	}
}

func TestAMessageHasEveryRequiredMember(t *testing.T) {
	const ending = "container stop_details stop_reason stop_sequence"
	const counts = "cache_creation_input_tokens cache_read_input_tokens input_tokens output_tokens output_tokens_details server_tool_use"
	ofBlock := map[any]string{"text": "citations text", "tool_use": "caller id input name", "thinking": "signature thinking"}
	whole, events := encoded(t, Messages{}, with(`"max_tokens":9`))
	blocks := whole["content"].([]any)
	for _, message := range []object{whole, events[0]["message"].(object)} {
		wantMembers(t, message, "id type role content model usage "+ending)
		wantMembers(t, message["usage"], "cache_creation inference_geo service_tier "+counts)
	}
	for _, event := range events {
		switch event["type"] {
		case "content_block_start":
			blocks = append(blocks, event["content_block"])
		case "message_delta":
			wantMembers(t, event["delta"], ending)
			wantMembers(t, event["usage"], counts)
		case "error":
			wantMembers(t, event, "error request_id")
		}
	}
	for _, block := range blocks {
		wantMembers(t, block, ofBlock[block.(object)["type"]])
	}
	if len(blocks) != 2*len(ofBlock) {
		t.Errorf("there are %d blocks", len(blocks))
	}
}
