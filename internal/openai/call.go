package openai

import (
	"slices"
	"sync"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/link"
)

// maxUnread is how much of a stream may wait for its client, beyond what the kernel holds.
const maxUnread = 256 << 10

// lastOverhead is about how much JSON goes around the last text of an answer.
const lastOverhead = 512

// A Backend answers calls.
type Backend interface {
	// Models returns the declared names. Calls for any other are refused before Start.
	Models() []string

	// Start begins a call, or refuses it: see [Error]. It must not block. The
	// backend then ends the call with Release or Fail, even before Start returns.
	// If the client goes first, cancel is called once, with ClientGone or SlowReader,
	// and never from inside Release or Fail. It may race with the call's end.
	Start(*Call) (cancel func(audit.FinishReason), err error)
}

// A Call is one request and the way back to its client.
// Its methods never block, copy what they keep, and do nothing once it has ended.
type Call struct {
	Request       link.Request // the backend's own: the server does not use it after Start
	Authorization string
	EveryRelease  bool // a stream whose client wants a receipt with every release

	stream bool
	wake   func() // tells the connection that there is output; must not block

	mu      sync.Mutex
	encoder encoder
	text    []byte // of an unstreamed answer that comes in several releases
	output  output // not yet taken by the connection
	ended   bool
	slow    bool                     // it ended because the client is not reading
	cancel  func(audit.FinishReason) // nil until Start returns
}

// An output is the next part of a response.
type output struct {
	body    []byte
	receipt string // for the header of an unstreamed answer
	refusal *Error // instead of everything else: nothing was released before it
	last    bool
}

// Release sends text, which is valid UTF-8, to the client. Any ending but Open ends the call:
// Stop and Length as a whole answer, the others as an error after the text.
// The receipt is in its text form. It may be empty unless the client is owed one.
func (c *Call) Release(text []byte, tokens int, ending audit.FinishReason, receipt []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ended {
		return
	}
	out := &c.output
	if len(out.body) > maxUnread {
		c.fail(errSlow)
		c.slow = true
		if c.cancel != nil {
			go c.cancel(audit.SlowReader)
		}
		return
	}
	finish, cause := outcome(ending)
	c.encoder.tokens += tokens
	if finish != "" {
		out.body = slices.Grow(out.body, len(text)+len(text)/8+len(receipt)+lastOverhead)
	}
	switch {
	case !c.stream && finish != "":
		if len(c.text) > 0 {
			text = append(c.text, text...)
		}
		out.body, out.receipt = c.encoder.completion(out.body, text, finish), string(receipt)
	case !c.stream:
		c.text = append(c.text, text...)
	case len(text) > 0 || finish != "" || c.encoder.begun && cause != nil:
		out.body = c.encoder.chunk(out.body, text, finish)
		if c.EveryRelease || ending != audit.Open {
			out.body = appendReceipt(out.body, receipt)
		}
		if finish != "" {
			out.body = append(out.body, doneEvent...)
		}
	}
	if cause != nil {
		c.fail(cause)
	} else if len(out.body) > 0 {
		c.ended, out.last = finish != "", finish != ""
		c.wake()
	}
}

// outcome translates an ending into a finish reason or an error. Open has neither.
func outcome(ending audit.FinishReason) (finish string, cause *Error) {
	switch ending {
	case audit.Open:
		return "", nil
	case audit.Stop:
		return "stop", nil
	case audit.Length:
		return "length", nil
	case audit.Overloaded:
		return "", ErrOverloaded
	case audit.OverAge:
		return "", errOverAge
	}
	return "", ErrUnavailable
}

// Fail ends the call: with an error status if nothing was released, or else an error event.
func (c *Call) Fail(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.ended {
		c.fail(public(err))
	}
}

func (c *Call) fail(e *Error) {
	out := &c.output
	if c.encoder.begun {
		out.body = append(e.appendJSON(append(out.body, "data: "...)), "\n\n"...)
	} else {
		out.refusal = e
	}
	c.ended, out.last = true, true
	c.wake()
}

// take returns what is waiting to be sent. Later output is appended to spare.
func (c *Call) take(spare []byte) output {
	c.mu.Lock()
	defer c.mu.Unlock()
	out := c.output
	c.output = output{body: spare[:0]}
	return out
}

// started gives the call what the backend's Start returned.
func (c *Call) started(cancel func(audit.FinishReason)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cancel = cancel
	if c.slow {
		go cancel(audit.SlowReader)
	}
}

// abandon ends a started call whose client can be sent nothing more, and tells the backend.
func (c *Call) abandon(why audit.FinishReason) {
	c.mu.Lock()
	live := !c.ended
	if live {
		c.ended, c.output = true, output{last: true}
		c.wake()
	}
	c.mu.Unlock()
	if live {
		c.cancel(why)
	}
}
