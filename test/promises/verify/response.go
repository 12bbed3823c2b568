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
	Done   bool // whether it has had the last event of a stream that does not end with [DONE]

	path   string
	asked  *value // the request
	choice int    // the one that is being shown

	calls  int    // in a chat completion
	events uint32 // in a stream of the Responses API
	finish uint8  // 0 until it is shown
	usage  *Usage // nil until it is shown

	id      string // its hex digits, or "" until it is shown
	created uint32
	undated bool // its API shows no time
}

// The finish reasons that an error's code stands for.
var errorCodes = map[string]uint8{"invalid_api_key": 7, "context_length_exceeded": 8, "rejected_by_engine": rejected}

// NewResponse returns the response to a request, before any of it has been shown.
func NewResponse(path string, request []byte) Response {
	asked, _ := parseJSON(request) // A tap answers a malformed one with an error.
	return Response{path: path, asked: asked}
}

// Read takes a whole response, the data of one event of a streamed one, or an error.
func (r *Response) Read(data []byte) error {
	v, err := parseJSON(data)
	if err != nil {
		return err
	}
	if failure := v.get("error"); failure != nil {
		r.Failed, r.finish = true, errorCodes[failure.text("code")]
		beside := map[string]string{
			ResponsesPath: "type sequence_number code message", MessagesPath: "type", CountPath: "type",
		}
		return only(v, strings.Fields(beside[r.path]+" error")...)
	}
	switch r.path {
	case ResponsesPath:
		return r.responses(v)
	case MessagesPath:
		return r.messages(v)
	case CountPath:
		return r.counted(v)
	case EmbeddingsPath:
		return r.embeddings(v)
	case RerankPath:
		return r.reranked(v)
	case CompletionsPath:
		return r.completion(v, "cmpl-", "text")
	}
	return r.completion(v, "chatcmpl-", "message", "delta")
}

// completion takes a completion or one of its chunks, whose choices have their text in the named members.
func (r *Response) completion(v *value, prefix string, members ...string) error {
	errs := []error{only(v, "id", "object", "created", "model", "choices", "usage"), r.showID(v, prefix, "created")}
	choices := int(max(1, count(r.asked.get("n")))) * max(1, len(r.asked.get("prompt").list()))
	for _, choice := range v.get("choices").list() {
		if int(count(choice.get("index"))) != r.choice || r.finish != 0 {
			return errors.New("a choice is out of turn")
		}
		r.Content(choice.text("text"))
		errs = append(errs, only(choice, append(members, "index", "finish_reason")...),
			r.chatMessage(choice.get("message")), r.chatMessage(choice.get("delta")), r.chatFinish(choice.text("finish_reason")))
		if r.finish != 0 && r.choice+1 < choices {
			r.note(choiceMarker, string(rune(r.finish)))
			r.choice, r.finish, r.last, r.calls = r.choice+1, 0, 0, 0
		}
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
	r.id, r.created, r.undated = id, created, time == ""
	return nil
}

// HasSalt returns an error unless the response's id and time follow from the salt of its receipt.
func (r *Response) HasSalt(salt Hash) error {
	id := sum([]byte("id\n"), salt[:])
	dated := r.undated || r.created == binary.BigEndian.Uint32(salt[28:])
	if r.path != CountPath && (r.id != hex.EncodeToString(id[:12]) || !dated) {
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
