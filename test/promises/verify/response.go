package verify

import (
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// A Response is what a client has been shown of an answer so far. The zero value has been shown nothing.
type Response struct {
	Text
	Failed bool // whether it has had an error

	calls  int    // in a chat completion
	events uint32 // in a stream of the Responses API
	finish uint8  // 0 until it is shown
	usage  *Usage // nil until it is shown

	id      string // its hex digits, or "" until it is shown
	created uint32
}

// The finish reasons that an error's code stands for.
var errorCodes = map[string]uint8{"invalid_api_key": 7, "context_length_exceeded": 8, "rejected_by_engine": rejected}

// Chat takes a chat completion, one chunk of a streamed one, or an error.
func (r *Response) Chat(data []byte) error {
	v, err := parseJSON(data)
	if err != nil {
		return err
	}
	if failure := v.get("error"); failure != nil {
		r.Failed, r.finish = true, errorCodes[failure.text("code")]
		return only(v, "error")
	}
	errs := []error{only(v, "id", "object", "created", "model", "choices", "usage"), r.showID(v, "chatcmpl-", "created")}
	for i, choice := range v.get("choices").list() {
		if i > 0 {
			return errors.New("there is a second choice")
		}
		errs = append(errs, only(choice, "index", "message", "delta", "finish_reason"),
			r.chatMessage(choice.get("message")), r.chatMessage(choice.get("delta")), r.chatFinish(choice.text("finish_reason")))
	}
	if u := v.get("usage"); u != nil {
		errs = append(errs, r.showUsage(u, "prompt_tokens", "completion_tokens"))
	}
	return errors.Join(errs...)
}

// showID takes the id and the time of a response, or of one part of it.
func (r *Response) showID(v *value, prefix, time string) error {
	id, created := strings.TrimPrefix(v.text("id"), prefix), count(v.get(time))
	if r.id != "" && (id != r.id || created != r.created) {
		return errors.New("the response changes its id or its time")
	}
	r.id, r.created = id, created
	return nil
}

// HasSalt returns an error unless the response's id and time follow from the salt of its receipt.
func (r *Response) HasSalt(salt Hash) error {
	id := sum([]byte("id\n"), salt[:])
	if r.id != hex.EncodeToString(id[:12]) || r.created != binary.BigEndian.Uint32(salt[28:]) {
		return fmt.Errorf("the id %q and the time %d do not follow from the receipt", r.id, r.created)
	}
	return nil
}

func (r *Response) chatMessage(m *value) error {
	r.Reasoning(m.text("reasoning_content"))
	r.Content(m.text("content"))
	for _, call := range m.get("tool_calls").list() {
		f := call.get("function")
		if f.text("name") != "" {
			if call.text("id") != fmt.Sprintf("call_%s%04x", r.id, r.calls) {
				return errors.New("a tool call has the wrong id")
			}
			r.Call(f.text("name"))
			r.calls++
		}
		r.Arguments(f.text("arguments"))
		if index := call.get("index"); index != nil && int(count(index)) != r.calls-1 {
			return errors.New("a tool call has the wrong index")
		}
	}
	return only(m, "role", "reasoning_content", "content", "tool_calls")
}

func (r *Response) chatFinish(reason string) error {
	switch {
	case reason == "":
	case reason == "length":
		r.finish = Length
	case reason == "stop" && r.calls == 0, reason == "tool_calls" && r.calls > 0:
		r.finish = Stop
	default:
		return fmt.Errorf("the finish reason is %q, after %d calls", reason, r.calls)
	}
	return nil
}

func (r *Response) showUsage(u *value, input, output string) error {
	r.usage = &Usage{count(u.get(input)), count(u.get(output)), count(u.get(output + "_details").get("reasoning_tokens"))}
	if count(u.get("total_tokens")) != r.usage.Prompt+r.usage.Completion {
		return errors.New("the token counts do not add up")
	}
	return nil
}

func count(v *value) uint32 {
	n, _ := as[json.Number](v).Int64()
	return uint32(n)
}

// only returns an error if an object has a member that is not null, besides those named.
func only(v *value, names ...string) error {
	if v == nil {
		return nil
	}
	for _, name := range v.names {
		if v.get(name) != nil && !slices.Contains(names, name) {
			return fmt.Errorf("the member %q is not a tap's", name)
		}
	}
	return nil
}

// Shown reports whether the response has shown how its answer ended, and whether it has shown the token counts.
func (r *Response) Shown() (finish, usage bool) { return r.finish != 0, r.usage != nil }

// Agrees returns an error unless a receipt's ending agrees with all that the response has shown.
func (r *Response) Agrees(e Ending) error {
	if r.finish != 0 && r.finish != e.Finish || r.usage != nil && *r.usage != e.Usage {
		return fmt.Errorf("the response shows the finish reason %d and the usage %v, and the receipt has %v", r.finish, r.usage, e)
	}
	return nil
}
