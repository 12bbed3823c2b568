package receipt

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"sync"

	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/receipt/bodies"
)

// A stream is the body of a streamed response. One goroutine receives the events, so that the tap never finds the
// client slow. Read verifies them, and returns them without the tap's comments. It checks only the latest receipt that
// has come, which covers all before it.
type stream struct {
	*arrival
	source  io.Closer
	arrived chan struct{} // signals a new receipt
	ended   chan struct{} // closed once the receiver has stopped

	mu       sync.Mutex
	received []byte // what Read has not yet taken
	first    string // the first receipt
	receipt  string // the latest, or "" if Read has taken it
	covered  int    // how much of received came before that receipt
	failure  error  // why the receiver stopped, unless the body simply ended

	// These belong to Read.
	held   []byte // verified, but part of a complete answer whose end has not come
	unread []byte
	err    error // what Read returns once unread is empty
}

func newStream(x *arrival, body io.ReadCloser) *stream {
	s := &stream{arrival: x, source: body, arrived: make(chan struct{}, 1), ended: make(chan struct{})}
	go s.receive(body)
	return s
}

// receive reads the body until it ends, fails or is closed.
func (s *stream) receive(body io.Reader) {
	defer close(s.ended)
	lines := bufio.NewReader(io.LimitReader(body, maxResponse))
	for event := []byte(nil); ; {
		line, err := lines.ReadBytes('\n')
		event = append(event, line...)
		if err == nil && string(line) != "\n" {
			continue
		}
		s.mu.Lock()
		if receipt, ok := bodies.ReceiptIn(event); ok && receipt != "" {
			s.first, s.receipt, s.covered = cmp.Or(s.first, receipt), receipt, len(s.received)
			sleep.Wake(s.arrived)
		} else if string(event) != openai.KeepAlive && !bytes.HasPrefix(event, []byte(openai.InterimComment)) {
			s.received = append(s.received, event...)
		}
		if err != io.EOF {
			s.failure = err
		}
		s.mu.Unlock()
		event = event[:0]
		if err != nil {
			return
		}
	}
}

func (s *stream) Read(p []byte) (int, error) {
	for len(s.unread) == 0 {
		if s.err != nil {
			return 0, s.err
		}
		s.err = s.verifyMore()
		if s.err != nil {
			s.source.Close()
		}
	}
	n := copy(p, s.unread)
	s.unread = s.unread[n:]
	return n, nil
}

// verifyMore waits for a new receipt or for the end, and moves what that verifies to unread. After the last bytes of a
// stream that ended properly, it returns io.EOF.
func (s *stream) verifyMore() error {
	ended := false
	select {
	case <-s.ended:
		ended = true
	case <-s.arrived:
	}
	s.mu.Lock()
	more, rest, receipt, first, failure := s.received[:s.covered], s.received[s.covered:], s.receipt, s.first, s.failure
	s.received, s.covered, s.receipt = rest, 0, ""
	s.mu.Unlock()

	if receipt != "" {
		if err := s.check(more, receipt, first); err != nil {
			return err
		}
		// A client may stop reading at the event that says why the answer ended. So that waits until the exchange is saved.
		s.held = append(s.held, more...)
		if !s.last.Finish.Complete() {
			s.unread, s.held = s.held, nil
		}
	}
	switch {
	case !ended:
		return nil
	case failure != nil:
		return fmt.Errorf("the stream broke off: %w", failure)
	case s.last == nil:
		s.unread = refusalIn(rest)
		if s.unread == nil {
			return ErrMissing
		}
		return io.EOF
	}
	if err := s.end(rest); err != nil {
		return err
	}
	s.unread = append(append(s.unread, s.held...), rest...)
	return io.EOF
}

// refusalIn returns the error event with which a stream begins, or nil. No receipt covers it, so it is written anew, in
// a form that every client takes for an error and nothing else.
func refusalIn(stream []byte) []byte {
	line, _, _ := bytes.Cut(bytes.TrimPrefix(stream, []byte("event: error\n")), []byte("\n"))
	data, ok := bytes.CutPrefix(line, []byte("data: "))
	var event map[string]any
	if !ok || json.Unmarshal(data, &event) != nil {
		return nil
	}
	if details, _ := event["error"].(map[string]any); len(details) == 0 {
		return nil
	}
	kept := map[string]any{"type": "error"}
	for _, name := range []string{"error", "code", "message", "param", "sequence_number"} {
		if value, ok := event[name]; ok {
			kept[name] = value
		}
	}
	data, _ = json.Marshal(kept)
	return fmt.Appendf(nil, "event: error\ndata: %s\n\n", data)
}

// Close also stops the receiver, and so interrupts a Read.
func (s *stream) Close() error { return s.source.Close() }
