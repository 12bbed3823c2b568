package openai

import (
	"encoding/json"
	"strconv"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

const trigger = `{"type":"compaction_trigger"}`

// compactionsOf returns the compaction items of the response to some input items.
func compactionsOf(t *testing.T, items string, answer link.Piece) (found []string) {
	q, err := Parse(Responses{}, []byte(input(items)), MaxTokens)
	if err != nil {
		t.Fatal(err)
	}
	var response struct{ Output []json.RawMessage }
	if err := json.Unmarshal(Responses{}.NewEncoder(q, wire.Salt{}).Whole(nil, answer), &response); err != nil {
		t.Fatal(err)
	}
	for _, item := range response.Output {
		if strings.Contains(string(item), `"type":"compaction"`) {
			found = append(found, string(item))
		}
	}
	return found
}

func TestACompactionBringsTheModelsSummaryBack(t *testing.T) {
	said := func(text string) string { return `{"role":"user","content":` + strconv.Quote(text) + `}` }
	wantSame(t, Responses{}, input(userItem+","+trigger), saying(userItem+","+said(summaryRequest)))
	found := compactionsOf(t, userItem+","+trigger, link.Piece{Text: []byte("\xf9Hm.\xf8We said \"hi\"."), Finish: wire.Stop})
	if len(found) != 1 {
		t.Fatalf("got %q", found)
	}
	wantSame(t, Responses{}, input(found[0]), saying(said(summaryLead+`We said "hi".`)))
}

func TestAModelThatSummarisesMayCallNoTool(t *testing.T) {
	const tools = `"tools":[{"type":"function","name":"f"}],"tool_choice":{"type":"function","name":"f"}`
	q, err := Parse(Responses{}, []byte(`{"model":"nano","input":[`+trigger+`],`+tools+`}`), MaxTokens)
	if err != nil || !strings.Contains(string(q.Prompt), `"tool_choice":"none"`) {
		t.Errorf("got %+v, %v", q, err)
	}
}

func TestNoConversationIsReplacedByLessThanAWholeSummary(t *testing.T) {
	for _, answer := range []link.Piece{
		{Text: []byte("Half"), Finish: wire.Length}, {Text: []byte("\xf9Hm.\xf8 \n"), Finish: wire.Stop}, {Finish: wire.Stop},
	} {
		if found := compactionsOf(t, trigger, answer); found != nil {
			t.Errorf("%q gave %s", answer.Text, found)
		}
	}
	if found := compactionsOf(t, userItem, link.Piece{Text: []byte("a"), Finish: wire.Stop}); found != nil {
		t.Errorf("with no trigger: %s", found)
	}
	for _, item := range []string{`{"type":"compaction","encrypted_content":"gAAAA"}`, `{"type":"compaction"}`} {
		_, err := Parse(Responses{}, []byte(input(item)), MaxTokens)
		if e, ok := err.(*Error); !ok || e.Param != "input[0].encrypted_content" {
			t.Errorf("%s: %v", item, err)
		}
	}
}
