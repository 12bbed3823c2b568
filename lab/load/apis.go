package load

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/openai"
)

// This file sends the reference load's text through the APIs other than chat completions, so that each can be timed.
// It does not parse their answers. It checks that each has its proper end, no more tokens than were asked for, and a
// receipt for every byte.

// An otherAPI says how to ask through one path. The bodies are left without their model and their closing brace.
type otherAPI struct {
	path          string
	before, after string // the members around the text
	limit         string // the member that limits the answer; empty if the model writes nothing, and so cannot stream
	count         string // what comes before the answer's number of tokens, or else something that every answer has
	end           string // the start of a whole stream's last event
}

const userMessage = `"messages":[{"role":"user","content":`

var apis = map[string]*otherAPI{
	"responses": {
		path: openai.ResponsesPath, before: `"input":`,
		limit: "max_output_tokens", count: `"output_tokens":`, end: `data: {"type":"response.`,
	},
	"messages": {
		path: openai.MessagesPath, before: userMessage, after: "}]",
		limit: "max_tokens", count: `"output_tokens":`, end: `data: {"type":"message_stop"`,
	},
	"completions": {
		path: "/v1/completions", before: `"prompt":`,
		limit: "max_tokens", count: `"completion_tokens":`, end: "data: [DONE]",
	},
	"count_tokens": {path: openai.MessagesPath + "/count_tokens", before: userMessage, after: "}]", count: `"input_tokens":`},
	"embeddings":   {path: "/v1/embeddings", before: `"input":`, count: `"embedding":`},
	"rerank":       {path: "/v1/rerank", before: `"query":"Which?","documents":["None.",`, after: "]", count: `"relevance_score":`},
}

// chooseAPI returns nil for chat completions.
func (c *Config) chooseAPI() (*otherAPI, error) {
	if cmp.Or(c.API, "chat") == "chat" {
		return nil, nil
	} else if apis[c.API] == nil {
		return nil, fmt.Errorf("the API must be chat, or one of %s", strings.Join(slices.Sorted(maps.Keys(apis)), ", "))
	} else if c.Features+c.Agents+c.Huge+c.Unruly > 0 || c.EveryRelease || c.History != nil {
		return nil, fmt.Errorf("only plain requests can be sent through %s, and no history is kept", c.API)
	}
	return apis[c.API], nil
}

// urlPath returns where requests go.
func (p *otherAPI) urlPath() string {
	if p == nil {
		return openai.CompletionsPath
	}
	return p.path
}

func (c *client) composeOther(a *arrival, s *scratch) {
	s.text, _ = a.appendPrompt(s.text[:0], c.Seed)
	b := append(openai.AppendString(append(c.openBody(s.body[:0]), c.api.before...), s.text), c.api.after...)
	c.request.Stream = a.stream && c.api.limit != ""
	c.sample.stream = c.request.Stream
	if c.api.limit != "" {
		b = fmt.Appendf(b, `,"%s":%d,"stream":%t`, c.api.limit, a.answer, c.request.Stream)
	}
	if c.request.Stream && c.API == "completions" {
		b = append(b, `,"stream_options":{"include_usage":true}`...)
	}
	s.body = append(b, '}')
}

// otherAnswer is what has been seen of an answer.
type otherAnswer struct {
	counted, ended bool
	tokens         int
}

func (o *otherAnswer) note(p *otherAPI, json []byte) {
	o.ended = bytes.HasPrefix(json, []byte(p.end))
	if at := bytes.LastIndex(json, []byte(p.count)); at >= 0 {
		rest := json[at+len(p.count):]
		digits := rest[:len(rest)-len(bytes.TrimLeft(rest, "0123456789"))]
		o.counted = true
		o.tokens, _ = strconv.Atoi(string(digits)) // Only a model that writes has a number there.
	}
}

// readOtherEvents is readEvents.
func (c *client) readOtherEvents(data []byte, heard time.Time) (used int, err error) {
	used = bytes.LastIndexByte(data, '\n') + 1
	for line := range bytes.Lines(data[:used]) {
		if receipt, ok := bytes.CutPrefix(line, []byte(openai.ReceiptComment)); ok {
			if err := c.checkReceipt(string(bytes.TrimSpace(receipt)), nil); err != nil {
				return 0, err
			}
		} else if bytes.HasPrefix(line, []byte("data: ")) {
			c.other.note(c.api, line)
			c.noteEvent(line)
			c.sample.noteText(heard.Sub(c.due))
		} else if c.verifier != nil && bytes.HasPrefix(line, []byte("event: ")) {
			c.sent.Add(line)
		}
	}
	return used, nil
}

// judgeOther is judge, for a response with the right status and type.
func (c *client) judgeOther(h head) error {
	if !h.events {
		c.other.note(c.api, c.buf)
		if c.verifier != nil {
			c.sent.Add(c.buf)
		}
		if err := c.checkReceipt(h.receipt, nil); err != nil {
			return err
		}
	}
	switch s := &c.sample; {
	case h.events && (len(c.buf) > 0 || !c.other.ended):
		s.outcome, s.reason = failed, "stream aborted"
	case !c.other.counted || c.api.limit != "" && c.other.tokens > s.tokens:
		return fault("an answer of the wrong length")
	case c.verifier != nil && !c.coveredAll:
		return fault("text without a receipt")
	case c.api.limit == "":
		s.tokens = 1
	default:
		return c.countTokens(c.other.tokens)
	}
	return nil
}
