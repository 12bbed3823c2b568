package load

import (
	"bytes"
	"errors"
	"io"
	"os"
	"strconv"
	"sync"
	"syscall"
	"time"
	"unicode/utf8"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/lab/openaiclient"
)

// This file sends one scheduled request, called an arrival, and checks its answer. A receipt is the tap's
// signed proof that it recorded the text so far. The history is an optional file of requests, responses and
// receipts, for "tapseal receipt verify".

// A client is a goroutine that sends one request at a time on one connection, which under HTTP/2 it shares.
// It reconnects when it needs to.
type client struct {
	*pool
	work chan arrival
	conn *conn // for HTTP/1.1
	mux  *mux  // for HTTP/2

	// The request under way.
	arrival    arrival
	request    link.Request // without its prompt
	sent       link.Sent    // only if receipts are checked
	answer     openaiclient.Answer
	other      otherAnswer // in place of answer, for another API than chat completions
	due        time.Time
	sample     sample
	covered    int                       // how many bytes of the text a valid receipt covers
	coveredAll bool                      // a valid receipt covers the whole answer, with its finish reason and token counts
	entry      openaiclient.HistoryEntry // for the history: its Response is the part of the body that its Receipt covers
	events     []byte                    // for the history: the stream so far
	buf        []byte                    // the part of the response's body that has been read but not parsed
}

// A scratch holds the buffers in which a request is composed. Clients share them through a pool, because
// each needs one only briefly.
type scratch struct{ text, body, wire []byte }

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// A fault is an error that makes an answer count as wrong, and not merely as failed.
type fault string

func (f fault) Error() string { return string(f) }

// maxResends is how often a request goes to a new connection after a GOAWAY has said that it was not processed. Clients'
// libraries do that by themselves. Its times still count from when it was first due.
const maxResends = 3

func (c *client) run() {
	defer c.disconnect()
	for c.arrival = range c.work {
		a := &c.arrival
		c.due = c.Start.Add(a.at)
		c.sample = sample{tokens: a.answer, stream: a.stream, unsent: time.Since(c.due)}
		err := c.exchange(a)
		for err == errUnprocessed && c.sample.resent < maxResends {
			c.sample.resent++
			err = c.exchange(a)
		}
		if err != nil {
			c.sample.outcome, c.sample.reason = classify(err)
		}
		if err != nil || c.Reconnect {
			c.disconnect()
		}
		if c.entry.Receipt != "" {
			c.writeHistory(c.entry)
		}
		if a.call != nil && c.sample.outcome == answered {
			a.call.reply.receive(c.answer.Text)
		}
		c.sample.bytes.Answers = int64(len(c.answer.Text))
		c.finish(a, &c.sample)
		c.answer.Reset()
		a.call = nil
		c.entry, c.events = (openaiclient.HistoryEntry{}), nil
		c.free(c)
	}
}

func (c *client) disconnect() {
	if c.conn != nil {
		c.conn.close()
		c.conn = nil
	}
}

// errLate means that an arrival timed out while it was waiting for a connection.
var errLate = errors.New("not sent: the generator is out of connections")

// classify returns the outcome of a request that ended with err, and a reason from a small fixed set.
func classify(err error) (outcome, string) {
	if f, ok := errors.AsType[fault](err); ok {
		return wrong, string(f)
	}
	switch {
	case errors.Is(err, errHTTP):
		return wrong, errHTTP.Error()
	case err == errLate, err == errNoHTTP2, err == errReset, err == errUnprocessed:
		return failed, err.Error()
	case errors.Is(err, os.ErrDeadlineExceeded):
		return failed, "timed out"
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return failed, "connection closed"
	}
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return failed, errno.Error()
	}
	return failed, "connection failed"
}

// ready makes sure that there is a connection.
func (c *client) ready() error {
	now := time.Now()
	if now.Sub(c.due) > c.Timeout {
		return errLate
	}
	if c.conn != nil && c.conn.stale(now) {
		c.disconnect()
	}
	if c.conn != nil || c.mux != nil && c.mux.failure() == nil {
		return nil
	}
	return c.attach()
}

// attach gives the client a connection of its own, or a share of one.
func (c *client) attach() (err error) {
	if c.multiplexed {
		return c.join()
	}
	c.conn, err = c.connect()
	return err
}

// exchange sends an arrival, and checks its response.
func (c *client) exchange(a *arrival) error {
	if err := c.ready(); err != nil {
		return err
	}
	switch {
	case a.group == Unruly:
		return c.misbehave(a)
	case c.multiplexed:
		return c.mux.exchange(c, a)
	}
	s := scratches.Get().(*scratch)
	_, err := c.conn.Write(c.compose(a, s))
	scratches.Put(s)
	if err != nil {
		return err
	}
	return c.receive()
}

// compose returns the arrival's request in HTTP/1.1.
func (c *client) compose(a *arrival, s *scratch) []byte {
	body := c.composeBody(a, s)
	s.wire = append(c.appendHead(s.wire[:0], a.tenant, len(body)), body...)
	return s.wire
}

// composeBody returns the body of the arrival's request. It gives c.request the same settings.
func (c *client) composeBody(a *arrival, s *scratch) []byte {
	if a.call != nil {
		c.composeCall(a, s)
	} else if c.api != nil {
		c.composeOther(a, s)
	} else {
		c.composeChat(a, s)
	}
	c.sample.bytes = Bytes{New: int64(len(s.body) - a.repeated), Repeated: int64(a.repeated)}
	if c.verifier != nil {
		c.sent = link.NewSent(s.body)
	}
	if c.history != nil {
		c.entry.Request = bytes.Clone(s.body)
	}
	return s.body
}

func (c *client) composeCall(a *arrival, s *scratch) {
	s.body, a.repeated = a.call.appendPrompt(c.openBody(s.body[:0]), c.Seed, a.tenant)
	s.body = c.appendSettings(s.body, a, !a.call.reply.callsTool)
}

func (c *client) composeChat(a *arrival, s *scratch) {
	var prefix int
	s.text, prefix = a.appendPrompt(s.text[:0], c.Seed)
	system, user := s.text[:prefix], s.text[prefix:]
	if p := a.pattern(c.Features); p != nil {
		s.body = closeBody(p.appendBody(s.body[:0], c.Model, system, user, a.answer), a.stream)
		c.request, _, _ = openaiclient.ParseRequest(s.body, openai.MaxTokens) // if this fails, the tap refuses the request too
		c.request.Prompt = nil
	} else {
		s.body = appendSystem(append(c.openBody(s.body[:0]), `"messages":[`...), system)
		s.body = append(openai.AppendString(append(s.body, `{"role":"user","content":`...), user), "}]"...)
		s.body = c.appendSettings(s.body, a, true)
	}
}

// openBody appends what comes before the members of a prompt.
func (c *client) openBody(b []byte) []byte {
	return append(openai.AppendString(append(b, `{"model":`...), c.Model), ',')
}

// appendSettings appends what comes after them, and gives c.request the same settings.
func (c *client) appendSettings(b []byte, a *arrival, ignoreEOS bool) []byte {
	c.request = link.Request{
		Model: c.Model, MaxTokens: uint32(a.answer), Temperature: 1, TopP: 1, IgnoreEOS: ignoreEOS, Stream: a.stream,
	}
	b = strconv.AppendBool(append(b, `,"ignore_eos":`...), ignoreEOS)
	return closeBody(strconv.AppendInt(append(b, `,"max_tokens":`...), int64(a.answer), 10), a.stream)
}

// appendSystem appends a system message and a comma, unless the text is empty.
func appendSystem(b, text []byte) []byte {
	if len(text) == 0 {
		return b
	}
	return append(openai.AppendString(append(b, `{"role":"system","content":`...), text), "},"...)
}

// closeBody appends the end of a request's body.
func closeBody(b []byte, stream bool) []byte {
	if stream {
		b = append(b, `,"stream":true,"stream_options":{"include_usage":true}`...)
	}
	return append(b, '}')
}

func (c *client) appendHead(b []byte, tenant, length int) []byte {
	b = append(append(append(append(b, "POST "...), c.api.urlPath()...), " HTTP/1.1\r\nHost: "...), c.url.Host...)
	b = strconv.AppendInt(append(b, "\r\nAuthorization: Bearer tenant-"...), int64(tenant), 10)
	b = strconv.AppendInt(append(b, "\r\nContent-Type: application/json\r\nContent-Length: "...), int64(length), 10)
	if c.EveryRelease {
		b = append(b, "\r\n"+openai.ReceiptsHeader+": "+openai.EveryRelease...)
	}
	return append(b, "\r\n\r\n"...)
}

// receive reads and checks a response in HTTP/1.1. It records a refusal or an error event in c.sample. It returns an
// error if the answer is wrong or the connection failed, and the caller then closes the connection.
func (c *client) receive() error {
	h, err := readHead(c.conn.in)
	if err != nil {
		return err
	}
	c.expect()
	var each func([]byte) (int, error)
	if h.status == 200 && h.events {
		each = func(data []byte) (int, error) { return c.readEvents(data, c.conn.heard) }
	}
	if c.buf, err = readBody(c.conn.in, h, c.buf, each); err != nil {
		return err
	}
	c.sample.total = c.conn.heard.Sub(c.due)
	if h.closing {
		c.disconnect()
	}
	return c.judge(h)
}

// expect forgets the previous response.
func (c *client) expect() {
	c.covered, c.coveredAll, c.buf, c.other = 0, false, c.buf[:0], otherAnswer{}
}

// judge checks a response that has ended. c.buf has its body, less any events that have been parsed.
func (c *client) judge(h head) error {
	s := &c.sample
	switch {
	case h.status != 200 && h.status < 400:
		return fault("neither an answer nor a refusal")
	case h.status != 200:
		s.outcome, s.reason = refused, "status "+strconv.Itoa(h.status)
		return nil
	case h.events != c.request.Stream:
		return fault("the wrong content type")
	case c.api != nil:
		return c.judgeOther(h)
	case !h.events:
		if c.answer.ReadCompletion(c.buf) != nil {
			return fault("a malformed completion")
		}
		if c.verifier != nil {
			c.sent.Add(c.buf)
		}
		if err := c.checkReceipt(h.receipt, c.buf); err != nil {
			return err
		}
	case len(c.buf) > 0 || !c.answer.Done && c.answer.ErrorCode == "":
		return fault("a stream with no end")
	case c.unreceipted():
		return fault("text without a receipt")
	case c.answer.ErrorCode != "":
		s.outcome, s.reason = failed, "stream aborted with an error event"
		return nil
	}
	tokens := int(c.answer.Usage.Completion)
	full := c.answer.Finish == wire.Length && (tokens == s.tokens || c.filledContext()) && len(c.answer.Text) >= tokens
	switch {
	case !c.answer.HasUsage || tokens > s.tokens || c.request.IgnoreEOS && !full:
		return fault("an answer of the wrong length")
	case c.verifier != nil && !c.coveredAll:
		return fault("text without a receipt")
	}
	return c.countTokens(tokens)
}

// countTokens notes the length of a whole answer, and takes from its latency the time that the pace imposes.
func (c *client) countTokens(tokens int) error {
	s := &c.sample
	s.tokens = tokens
	if c.Pace > 0 {
		s.total -= time.Duration(float64(s.tokens-1) / c.Pace * float64(time.Second))
		// A paced server sends a few tokens together, and so may be that much early.
		if early := 2/c.Pace + 0.05; s.total.Seconds() < -early {
			return fault("an answer that came faster than the stated pace")
		}
	}
	return nil
}

// filledContext reports whether the answer ended where a declared profile of its model has room for no more.
func (c *client) filledContext() bool {
	if c.Accord == nil {
		return false
	}
	for _, a := range append([]*wire.Accord{c.Accord}, c.Others...) {
		for _, m := range a.ProfilesOf(c.Model) {
			if u := c.answer.Usage; uint64(u.Prompt)+uint64(u.Completion) == uint64(m.Context) {
				return true
			}
		}
	}
	return false
}

// unreceipted reports whether a receipt was asked for with every part of the stream, and the latest text has
// not had one yet.
func (c *client) unreceipted() bool {
	return c.EveryRelease && c.verifier != nil && c.covered != len(c.answer.Text)
}

// readEvents parses the complete lines at the start of data, which was read at the time heard. It returns how many
// bytes it consumed.
func (c *client) readEvents(data []byte, heard time.Time) (used int, err error) {
	if c.api != nil {
		return c.readOtherEvents(data, heard)
	}
	had := len(c.answer.Text)
	used = bytes.LastIndexByte(data, '\n') + 1
	for line := range bytes.Lines(data[:used]) {
		if len(line) == 1 {
			continue
		}
		before, owed := len(c.answer.Text), c.unreceipted()
		if c.answer.ReadLine(line) != nil {
			return 0, fault("a malformed event")
		}
		if owed && continuesEvent(c.answer.Text, before) {
			return 0, fault("text without a receipt")
		}
		if receipt := c.answer.Receipt; receipt != "" {
			c.answer.Receipt = ""
			if err := c.checkReceipt(receipt, c.events); err != nil {
				return 0, err
			}
		} else if line[0] != ':' {
			c.noteEvent(line)
		}
	}
	if len(c.answer.Text) > had {
		c.sample.noteText(heard.Sub(c.due))
	}
	return used, nil
}

// noteText notes that some of a stream's text came so long after its request was due.
func (s *sample) noteText(now time.Duration) {
	if !s.begun {
		s.first, s.begun = now, true
	} else {
		s.gap = max(s.gap, now-s.latest)
	}
	s.latest = now
}

// noteEvent takes the one line of an event, for the next receipt and the history.
func (c *client) noteEvent(line []byte) {
	if c.history == nil {
		c.events = c.events[:0]
	}
	start := len(c.events)
	c.events = append(append(c.events, line...), '\n')
	if c.verifier != nil {
		c.sent.Add(c.events[start:])
	}
}

// continuesEvent reports whether text[start:] is more of the event that comes before it. A tap writes one chunk
// for each event of a release, so such text must have come with a later release.
func continuesEvent(text []byte, start int) bool {
	last, size := utf8.DecodeLastRune(text[:start])
	afterMarker := last == utf8.RuneError && size == 1 // markers are the only bytes that are not UTF-8
	return start < len(text) && !afterMarker && utf8.Valid(text[start:])
}

// checkReceipt checks a receipt for the text so far, which was read from body.
func (c *client) checkReceipt(receipt string, body []byte) error {
	if c.history != nil && receipt != "" {
		c.entry.Response, c.entry.Receipt = body, receipt
	}
	if c.verifier == nil || receipt == "" {
		return nil
	}
	r, err := evidence.ParseReceipt(receipt)
	if err != nil || c.verifier.Check(&c.sent, r) != nil {
		return fault("an invalid receipt")
	}
	if c.tap != "" && r.Release.Lane.Tap != c.tap {
		return fault("a receipt from another link's tap")
	}
	c.covered, c.coveredAll = len(c.answer.Text), c.answer.HasUsage || c.api != nil && r.Finish.Complete()
	return nil
}
