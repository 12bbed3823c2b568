package openai

import (
	"bytes"
	"fmt"

	"github.com/tapseal/tapseal/core/link"
)

// This file shortens a conversation as Codex asks OpenAI to: its input ends with a compaction_trigger, and it sends
// the response's one compaction item in place of the history from then on. Here that item holds the model's own summary, in
// the clear. So it is replayed like any other answer, and nothing is stored.

const (
	summaryRequest = "This conversation is about to be replaced by a summary. Write that summary now, so that you can go on from " +
		"it alone: the task and its constraints, what has been done and decided, the facts and names that you will need, and what is left."
	// summaryLead begins the content of a compaction item, and so tells ours from another server's.
	summaryLead = "The earlier conversation was replaced by this summary of it. Go on from here: "
)

var compactionFields = itemFields("encrypted_content")

// readCompaction reads an item of the type compaction or compaction_trigger, and returns the message for it.
func (q *Request) readCompaction(r *Reader, isTrigger bool) message {
	m := message{role: "user"}
	q.summarisedImages = q.prompt.images
	for name := range r.Members() {
		if string(name) != "encrypted_content" {
			r.other(compactionFields)
			continue
		}
		m.text = r.Text()
		if !bytes.HasPrefix(m.text, []byte(summaryLead)) {
			r.unsupportedValue("is from another server, and cannot be read here. Begin a new conversation")
		}
	}
	if isTrigger {
		q.compacts, m.text = true, Quoted(summaryRequest)
	}
	r.require(m.text != nil, "encrypted_content")
	return m
}

// appendCompaction adds the compaction item, unless the answer has no text that could stand for the conversation.
func (e *ResponsesEncoder) appendCompaction(b []byte) []byte {
	text := []byte(summaryLead)
	for _, it := range e.items {
		if it.kind == link.Content {
			text = append(text, it.text...)
		}
	}
	if len(bytes.TrimSpace(text[len(summaryLead):])) == 0 {
		return b
	}
	e.items = append(e.items, item{id: fmt.Sprintf("cmp_%s%04x", e.Id, len(e.items)), text: text, isCompaction: true})
	e.Kept += itemSize + len(text)
	return e.itemEvent(e.itemEvent(b, ".added"), ".done")
}
