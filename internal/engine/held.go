package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
)

// This file recovers text that an engine's stream leaves out. Its parser holds back what may begin a call or a code
// fence, and never releases that if it is botched or cut short. Only an unstreamed answer has it. The engine gives the
// same tokens each time, so it is asked again.

var errHeldBack = errors.New("the engine's stream has ended in tokens that gave no text")

// noteProgress records how many tokens it has taken to give the text so far.
func (a *answer) noteProgress(c *chunk, hasText bool) {
	a.awaitsCount = a.awaitsCount || hasText
	if hasText {
		a.spoken = a.state.tokens
	}
	if a.awaitsCount && c.Timings != nil { // llama.cpp leaves tokens out. Its count comes with a token's last event.
		a.spoken, a.awaitsCount = int(c.Timings.Completion), false
	}
}

// mayHoldText reports whether a stream that has ended properly may have left text out.
func (a *answer) mayHoldText() bool {
	if !a.recovers || a.usage == nil || a.callName != "" || a.stops.found {
		return false
	}
	if content, _ := a.soFar(); a.finish == wire.Stop && hasOption(a.x.Prompt, `"response_format":{`) &&
		jsontext.Value(content+a.stops.held).IsValid(lenient) {
		return false // Only white space or a code fence can follow.
	}
	silent := int(a.usage.Completion) - a.spoken
	return silent > 1 || silent == 1 && a.finish == wire.Length // The token that ends an answer has no text.
}

// recoverHeld completes such an answer, whose stream took the given time.
func (t *target) recoverHeld(
	ctx context.Context, d *dialect, x *link.Exchange, maxTokens uint32, h http.Header, a *answer, took time.Duration,
) error {
	body, err := t.prepare(ctx, d, x, 0, maxTokens)
	if err != nil {
		return err
	}
	body = bytes.Replace(body, []byte(`"stream":true,`+d.usageOptions(x)), []byte(`"stream":false`), 1)
	ctx = inference.WithTimeoutFactor(ctx, inference.TimeoutFactor(ctx)+int(2*took/t.timeout))
	a.readWhole = a.readHeld
	if t.replaying { // It has just streamed this very answer, so unknown words count too, or a cheat could look for some.
		d = d.forOurBuild()
	}
	err = t.complete(ctx, d, body, t.onceAdmitted(h), a)
	// An engine that cannot parse the whole has no more text. No other error may look like one of the first request.
	r, refused := errors.AsType[*refusal](err)
	if err != nil && !(refused && r.byInput) {
		return fmt.Errorf("asking for the text that a stream left out: %v", err)
	} else if err == errUnfit {
		return err
	}
	return a.complete()
}

// readHeld adds what an unstreamed answer has beyond the stream.
func (a *answer) readHeld(response io.Reader) error {
	var whole struct {
		Choices [1]struct {
			Message struct {
				Content   string     `json:"content"`
				ToolCalls []toolCall `json:"tool_calls"`
			} `json:"message"`
		} `json:"choices"`
	}
	if json.UnmarshalRead(io.LimitReader(response, maxMessage), &whole, lenient) != nil {
		return errors.New("the engine's response is cut off or malformed")
	}
	message, ok := whole.Choices[0].Message, true
	streamed, _ := a.soFar()
	if rest, found := strings.CutPrefix(message.Content, streamed+a.stops.held); found {
		ok = a.write(link.Content, a.stops.pass(rest))
	}
	for i, call := range message.ToolCalls {
		call.Index = i
		ok = ok && a.addCall(call)
	}
	if !ok {
		return errUnfit
	}
	return nil
}

// soFar returns what an answer that recovers has said.
func (a *answer) soFar() (content string, calls []madeCall) {
	return readText(slices.Concat(a.emitted, a.next.Text))
}

// A madeCall is a whole call of a tool.
type madeCall struct{ name, arguments string }

// readText returns the content and the calls of an answer that has one choice.
func readText(text []byte) (content string, calls []madeCall) {
	for event := range new(link.Decoder).Events(link.Collate(text)) {
		switch event.Kind {
		case link.Content:
			content = string(event.Text)
		case link.ToolCall:
			calls = append(calls, madeCall{name: string(event.Text)})
		case link.Arguments:
			calls[len(calls)-1].arguments = string(event.Text)
		}
	}
	return content, calls
}
