package engine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/textproto"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tapseal/tapseal/internal/engine/streams"
)

// This file has the connection that a server's streams share. docs/spec/streams.md has its format, and sharing.go says who uses it.

// longestUnanswered is how long a shared connection may be silent after a request, and still be given more. A server begins its
// response at once, so its machine may be gone. A connection of its own shows that before a request has been sent.
const longestUnanswered = time.Second

// longestSilence is how long a request that it has been given waits in such silence: as much longer as a server has to accept a connection.
const longestSilence = longestUnanswered + statusTimeout

var (
	errBroken    = errors.New("the engine's shared connection has broken")
	errNotShared = errors.New("the shared connection takes no more")
	errFrame     = errors.New("the engine has sent a frame of an unknown kind")
)

// A sharedConn carries many requests, and their responses. It is safe for concurrent use.
type sharedConn struct {
	conn *conn
	url  string
	log  *slog.Logger

	writing sync.Mutex // keeps the backlog within its limit

	mu         sync.Mutex
	open       map[uint32]sharedStream
	last       uint32
	heard      time.Time   // when anything last came
	unanswered time.Time   // when the first request left since then
	retired    time.Time   // since when it takes no requests; it is closed once it has none
	idle       *time.Timer // retires it
	unwatch    func() bool

	// Only take uses these.
	splitter streams.Splitter
	frames   []streams.Frame
	owners   []sharedStream // of each of those
}

// A sharedStream is where the frames of one response go.
type sharedStream struct {
	feed *feed
	head chan []byte // gets nil if there will be none
}

// A declined is the status with which a server, or a proxy in front of it, has declined to share a connection.
type declined int

func (d declined) Error() string {
	if d == http.StatusMisdirectedRequest {
		return "a proxy, or a network that changes addresses, is in between"
	}
	return fmt.Sprint("the engine answers with status ", int(d))
}

// share returns a new shared connection, which retires when ctx ends.
func (s *Server) share(ctx context.Context, log *slog.Logger) (*sharedConn, error) {
	request, err := http.NewRequest(http.MethodPost, s.url+streams.Path, nil)
	if err != nil {
		return nil, err
	}
	life, giveUp := context.WithCancel(context.Background())
	defer context.AfterFunc(ctx, giveUp)()
	defer time.AfterFunc(statusTimeout, giveUp).Stop()
	conn, err := s.transport.connect(life, request.URL)
	if err != nil {
		return nil, err
	}
	var head bytes.Buffer
	fmt.Fprintf(&head, "POST %s HTTP/1.1\r\nHost: %s\r\nTransfer-Encoding: chunked\r\n%s: %s\r\n",
		request.URL.RequestURI(), cmp.Or(s.host, request.Host), streams.From, conn.socket.LocalAddr())
	s.ownHeader().Write(&head)
	conn.Write(append(head.Bytes(), "\r\n"...)) // The response shows whether this has worked.
	response, err := conn.readResponse(request)
	if err != nil {
		return nil, withoutResponse(err)
	} else if response.StatusCode != http.StatusOK {
		conn.Close()
		return nil, declined(response.StatusCode)
	}
	c := &sharedConn{conn: conn, url: s.url, log: log, open: map[uint32]sharedStream{}}
	c.mu.Lock()
	c.idle, c.unwatch = time.AfterFunc(lately, c.retire), context.AfterFunc(ctx, c.retire)
	c.mu.Unlock()
	if err := conn.follow(c); err != nil {
		c.retire()
		return nil, err
	}
	return c, nil
}

// post sends a request, and returns its response, whose body is a [feed]. It returns errNotShared if it has sent nothing, or has
// taken the request back.
func (c *sharedConn) post(ctx context.Context, path string, header http.Header, body []byte) (*http.Response, error) {
	head := append(append(make([]byte, 0, 512), path...), "\nContent-Type:application/json\n"...)
	for name, values := range header {
		for _, value := range values {
			head = append(append(append(append(head, name...), ':'), textproto.TrimString(value)...), '\n')
		}
	}
	s, err := c.send(ctx, append(head, '\n'), body)
	if err != nil {
		return nil, err
	}
	if head, err = c.awaitHead(ctx, s); err != nil {
		s.feed.Close()
		return nil, err
	}
	status, lines, _ := strings.Cut(string(head), "\n")
	response := &http.Response{Header: http.Header{}, Body: s.feed}
	if response.StatusCode, err = strconv.Atoi(status); err != nil {
		s.feed.Close()
		return nil, errBroken
	}
	for line := range strings.SplitSeq(lines, "\n") {
		name, value, _ := strings.Cut(line, ":")
		response.Header.Add(name, value)
	}
	return response, nil
}

// awaitHead returns errNotShared after longestSilence. If the server's machine is gone, a connection of the request's own then
// shows that, and another server takes the request as one that nobody has read.
func (c *sharedConn) awaitHead(ctx context.Context, s sharedStream) ([]byte, error) {
	silence := time.NewTimer(longestSilence)
	defer silence.Stop()
	for {
		select {
		case head := <-s.head:
			return head, nil
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-silence.C:
		}
		c.mu.Lock()
		left := time.Until(c.heard.Add(longestSilence))
		c.mu.Unlock()
		if left <= 0 {
			return nil, errNotShared
		}
		silence.Reset(left)
	}
}

// send opens a stream. It never waits for the server.
func (c *sharedConn) send(ctx context.Context, head, body []byte) (sharedStream, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	if c.conn.socket.Backlog()+len(head)+len(body) > streams.MaxData {
		return sharedStream{}, errNotShared
	}
	c.mu.Lock()
	c.unanswered = cmp.Or(c.unanswered, time.Now())
	if !c.retired.IsZero() || time.Since(c.unanswered) > longestUnanswered {
		c.mu.Unlock()
		return sharedStream{}, errNotShared
	}
	c.last++
	number := c.last
	s := sharedStream{newFeed(ctx, func() { c.cancel(number) }), make(chan []byte, 1)}
	c.open[number] = s
	if len(c.open) == 1 {
		c.idle.Stop()
	}
	c.mu.Unlock()
	c.write(streams.Open, number, head, body)
	return s, nil
}

// write sends a frame in a chunk of its own. What the kernel has no room for joins the backlog. Only reading notices a failure.
func (c *sharedConn) write(kind streams.Kind, number uint32, head, body []byte) {
	size := streams.HeaderSize + len(head) + len(body)
	chunk := append(strconv.AppendInt(make([]byte, 0, size+16), int64(size), 16), "\r\n"...)
	c.conn.Write(append(streams.Append(chunk, kind, number, head, body), "\r\n"...))
}

// cancel stops the server's work on a stream, unless that has ended.
func (c *sharedConn) cancel(number uint32) {
	c.mu.Lock()
	_, open := c.open[number]
	c.remove(number)
	c.mu.Unlock()
	if open {
		c.write(streams.Cancel, number, nil, nil)
	}
}

// remove forgets a stream. The caller holds c.mu.
func (c *sharedConn) remove(number uint32) {
	had := len(c.open)
	delete(c.open, number)
	if had != 1 || len(c.open) > 0 {
		return
	} else if c.retired.IsZero() {
		c.idle.Reset(lately)
	} else {
		go c.conn.Close() // A loop may be the caller.
	}
}

// retire has the connection take no more requests, and closes it once its streams have ended.
func (c *sharedConn) retire() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.retired = cmp.Or(c.retired, time.Now())
	c.idle.Stop()
	c.unwatch()
	if len(c.open) == 0 {
		go c.conn.Close()
	}
}

// retiredAt returns when the connection stopped taking requests, or the zero time.
func (c *sharedConn) retiredAt() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.retired
}

// take implements [sink].
func (c *sharedConn) take(data []byte, w *pass) (more bool) {
	var err error
	c.frames, err = c.splitter.Split(c.frames[:0], data)
	c.owners = slices.Grow(c.owners[:0], len(c.frames))[:len(c.frames)]
	defer clear(c.owners)
	c.mu.Lock()
	c.heard, c.unanswered = w.now, time.Time{}
	for i, f := range c.frames {
		c.owners[i] = c.open[f.Stream]
		if f.Kind == streams.End {
			c.remove(f.Stream)
		} else if f.Kind != streams.Data && f.Kind != streams.Head && f.Kind != streams.GoAway {
			c.frames, err = c.frames[:i], errFrame
			break
		}
	}
	c.mu.Unlock()
	for i, f := range c.frames {
		switch s := c.owners[i]; {
		case f.Kind == streams.GoAway:
			c.retire()
		case s.feed == nil: // It has been cancelled.
		case f.Kind == streams.Data:
			w.deliver(s.feed, f.Data)
		case f.Kind == streams.Head:
			s.begin(bytes.Clone(f.Data))
		default:
			w.flush()
			s.end(io.EOF)
		}
	}
	w.flush()
	if err != nil {
		c.end(err)
	}
	return err == nil
}

// end implements [sink].
func (c *sharedConn) end(err error) {
	c.mu.Lock()
	open := c.open
	c.open, c.retired = nil, cmp.Or(c.retired, time.Now())
	c.mu.Unlock()
	c.retire()
	for _, s := range open {
		s.end(errBroken)
	}
	if len(open) > 0 {
		go c.log.Warn("an engine's shared connection has broken, so its answers are asked for again", "url", c.url, "answers", len(open), "why", err)
	}
}

func (s sharedStream) begin(head []byte) {
	select {
	case s.head <- head:
	default:
	}
}

func (s sharedStream) end(err error) {
	s.feed.end(err)
	s.begin(nil)
}
