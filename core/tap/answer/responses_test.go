package answer

import (
	"bytes"
	"encoding/json"
	"math"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/lab/openaiclient"
)

var (
	callIDs        = regexp.MustCompile(`call_[0-9a-f]{24,28}`)
	finalEventData = regexp.MustCompile(`\ndata: (.*)\n\n$`)
)

// FuzzOutputSentBackIsTheSameTurn holds that an answer gives the same next prompt, whether it is sent back as
// a chat message, as output items, or as references to those items and their memos.
func FuzzOutputSentBackIsTheSameTurn(f *testing.F) {
	for _, script := range scripts {
		f.Add(script)
	}
	f.Fuzz(func(t *testing.T, script string) {
		pieces := append(scripted(script), link.Piece{Finish: wire.Stop})
		var whole link.Piece
		for i := range pieces {
			whole.Extend(&pieces[i])
		}
		whole.Text = link.Collate(whole.Text)
		var completion struct {
			Choices []struct{ Message json.RawMessage }
		}
		json.Unmarshal(respond(openai.Chat{}, false, whole), &completion)
		prompt := func(body string) string {
			q, _, err := openaiclient.ParseRequest([]byte(callIDs.ReplaceAllString(body, "call")), openai.MaxTokens)
			if err != nil {
				t.Fatalf("%s: %v", body, err)
			}
			return string(q.Prompt)
		}
		want := prompt(`{"model":"nano","messages":[` + string(completion.Choices[0].Message) + `]}`)

		for _, d := range []openai.Responses{{}, {SendsReferences: true}} {
			var final struct {
				Response struct{ Output []json.RawMessage }
			}
			json.Unmarshal(finalEventData.FindSubmatch(respond(d, true, pieces...))[1], &final)
			var items []string
			for _, raw := range final.Response.Output {
				var it struct{ ID, Type string }
				json.Unmarshal(raw, &it)
				if d.SendsReferences && it.Type != "function_call" {
					raw = []byte(`{"type":"item_reference","id":"` + it.ID + `"}`)
				}
				items = append(items, string(raw))
			}
			if got := prompt(`{"model":"nano","input":[` + strings.Join(items, ",") + `]}`); got != want {
				t.Fatalf("%+v: the prompt is %s, not %s", d, got, want)
			}
		}
	})
}

// outline returns a stream's event types and receipts. It checks the events' names and numbers on the way.
func outline(t *testing.T, body []byte) string {
	var steps []string
	var next int
	for block := range strings.SplitSeq(strings.TrimSuffix(string(body), "\n\n"), "\n\n") {
		if receipt, ok := strings.CutPrefix(block, openai.ReceiptComment); ok {
			steps = append(steps, receipt)
			continue
		}
		name, data, _ := strings.Cut(block, "\ndata: ")
		var event struct {
			Type     string
			Sequence int `json:"sequence_number"`
		}
		err := json.Unmarshal([]byte(data), &event)
		if event.Type == "error" {
			next = math.MaxInt32
		}
		if err != nil || name != "event: "+event.Type || event.Sequence != next {
			t.Fatalf("event %d is %s: %v", next, block, err)
		}
		steps, next = append(steps, strings.TrimPrefix(event.Type, "response.")), next+1
	}
	return strings.Join(steps, " ")
}

func TestAResponsesStreamHasItsEventsAndReceiptsInOrder(t *testing.T) {
	const (
		reasoning = "created in_progress output_item.added reasoning_summary_part.added reasoning_summary_text.delta "
		rest      = "reasoning_summary_text.done reasoning_summary_part.done output_item.done " +
			"output_item.added content_part.added output_text.delta output_text.done content_part.done output_item.done " +
			"output_item.added function_call_arguments.delta "
		closed = "function_call_arguments.done output_item.done "
	)
	for _, c := range []struct {
		everyRelease bool
		finish       wire.FinishReason
		want         string
	}{
		{false, wire.Stop, reasoning + rest + closed + "R2 completed"},
		{true, wire.Length, reasoning + "R1 " + rest + closed + "R2 incomplete"},
		{false, wire.Aborted, reasoning + rest + "R2 error"},
	} {
		call := newCall(openai.Responses{}, true)
		call.everyRelease = c.everyRelease
		var first []byte
		if c.everyRelease {
			first = []byte("R1")
		}
		call.Release(&link.Piece{Text: []byte("\xf9hm")}, first)
		call.Release(&link.Piece{Text: []byte("\xf8so\xfaf\xfb{}"), Finish: c.finish}, []byte("R2"))
		body := call.take(nil).body
		if got := outline(t, body); got != c.want {
			t.Errorf("got  %s\nwant %s", got, c.want)
		}

		// A client may keep the stream whole, or only as far as a receipt.
		for receipt, text := range map[string]string{"R1": "\xf9hm", "R2": "\xf9hm\xf8so\xfaf\xfb{}"} {
			before, _, found := bytes.Cut(body, []byte(openai.ReceiptComment+receipt))
			a, err := openaiclient.ReadAnswer(before)
			if found && (err != nil || string(a.Text) != text || a.Done || a.Finish != wire.Open && a.Finish != c.finish) {
				t.Errorf("up to %s, the stream reads as %+v, %v", receipt, a, err)
			}
		}
		a, err := openaiclient.ReadAnswer(body)
		if err != nil || a.Receipt != "R2" || a.Done != c.finish.Complete() || a.Done != (a.ErrorCode == "") {
			t.Errorf("the stream reads as %+v, %v", a, err)
		}
	}
}

// Each text comes several times. If any byte of any copy is changed, the response must not read as the same
// answer. Only the members that the tap fills in by itself are free, and only where they come just once.
func TestNoByteOfAResponseCanChangeUnseen(t *testing.T) {
	piece := link.Piece{Text: []byte("\xf9hm\xf8so\xfaf\xfb{}"), Finish: wire.Length, Usage: wire.Usage{Prompt: 1, Completion: 5, Reasoning: 2}}
	free := regexp.MustCompile(`"created_at":\d+`)
	for _, stream := range []bool{false, true} {
		body := respond(openai.Responses{SendsReferences: true}, stream, piece)
		genuine, err := openaiclient.ReadAnswer(body)
		if err != nil {
			t.Fatal(err)
		}
		for i := range body {
			changed := bytes.Clone(body)
			changed[i] ^= 1
			a, err := openaiclient.ReadAnswerIn(openai.Responses{}, changed)
			same := err == nil && bytes.Equal(a.Text, piece.Text) && a.Finish == piece.Finish && a.Usage == piece.Usage &&
				strings.Contains(string(changed), `"model":"nano"`)
			same = same && a.Cached == piece.Cached && reflect.DeepEqual(a.Header.Settings, genuine.Header.Settings)
			for _, span := range free.FindAllIndex(body, -1) {
				same = same && (stream || i < span[0] || i >= span[1])
			}
			if same {
				t.Errorf("a change at the end of %s went unseen", body[max(i-40, 0):i+1])
			}
		}
	}
}

func TestTheEndOfLongReasoningDoesNotMakeAClientSlow(t *testing.T) {
	call := newCall(openai.Responses{}, true)
	call.Release(&link.Piece{Text: []byte("\xf9" + strings.Repeat("hm", maxUnread/4))}, nil)
	call.take(nil)
	call.Release(&link.Piece{Text: []byte("\xf8so")}, nil)
	call.Release(&link.Piece{Finish: wire.Stop}, nil) // before the connection has had its turn
	if call.cutFor != wire.Open {
		t.Error("the stream was aborted")
	}
}

// A checker's probe may have such tools, and must know the tap's own stream if a fault cuts it short.
func TestCallsOfCustomToolsAndInNamespacesCanBeRead(t *testing.T) {
	for _, stream := range []bool{false, true} {
		q, _ := openai.Parse(openai.Responses{}, []byte(`{"model":"nano","input":"a","instructions":"b","tools":[`+
			`{"type":"custom","name":"g"},{"type":"namespace","name":"n","tools":[{"type":"function","name":"f"}]}]}`), 9)
		q.Stream = stream
		e := openai.Responses{}.NewEncoder(q, wire.Salt{})
		const text = "\xfan__f\xfb{}\xfag\xfb\xfag\xfb" + `{"input":"a"}`
		var body []byte
		if cut := len(text) - 3; stream {
			body = e.Part(nil, link.Piece{Text: []byte(text[:cut])})
			if _, err := openaiclient.ReadAnswer(body); err != nil {
				t.Errorf("%v in %s", err, body)
			}
			body = e.Done(e.Part(body, link.Piece{Text: []byte(text[cut:]), Finish: wire.Stop}))
		} else {
			body = e.Whole(nil, link.Piece{Text: []byte(text), Finish: wire.Stop})
		}
		if a, err := openaiclient.ReadAnswer(body); err != nil || strings.ReplaceAll(string(a.Text), " ", "") != text {
			t.Errorf("got %+v, %v from %s", a, err, body)
		}
	}
}
