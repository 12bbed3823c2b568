package modelserver

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"strings"
	"sync"

	"github.com/tapseal/tapseal/core/nonblock"
	"github.com/tapseal/tapseal/internal/engine/streams"
)

// This file serves a connection that a gateway's streams share, as the plugin for vLLM does: see package streams.

// A sharedConn gathers a step's frames, and sends them in one write.
type sharedConn struct {
	nonblock.Conn
	server *Server

	mu            sync.Mutex
	open          map[uint32]*stream
	frames, chunk []byte
}

// share serves the request whose bodies are frames, until the gateway hangs up.
func (s *Server) share(w http.ResponseWriter, r *http.Request) {
	raw, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	c := &sharedConn{server: s, open: map[uint32]*stream{}}
	c.Init(raw, 0)
	defer c.Close()
	defer context.AfterFunc(r.Context(), func() { c.Close() })()
	if r.Header.Get(streams.From) != r.RemoteAddr {
		io.WriteString(c, "HTTP/1.1 421 Misdirected Request\r\nconnection: close\r\ncontent-length: 0\r\n\r\n")
		return
	}
	c.SetMode(nonblock.Direct)
	io.WriteString(c, s.streamHead())
	c.read(httputil.NewChunkedReader(buffered))
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, st := range c.open {
		s.batch.cancel(st)
	}
}

// read takes frames until they end, or one is malformed.
func (c *sharedConn) read(body io.Reader) {
	var (
		splitter streams.Splitter
		frames   []streams.Frame
	)
	for buffer := make([]byte, 64<<10); ; {
		n, errRead := body.Read(buffer)
		frames, errSplit := splitter.Split(frames[:0], buffer[:n])
		for _, f := range frames {
			if f.Kind == streams.Open {
				c.begin(f.Stream, f.Data)
			} else if f.Kind == streams.Cancel {
				c.cancel(f.Stream)
			}
		}
		if errRead != nil || errSplit != nil {
			return
		}
	}
}

// begin answers an [streams.Open].
func (c *sharedConn) begin(id uint32, request []byte) {
	s := c.server
	head, body, _ := bytes.Cut(request, []byte("\n\n"))
	path, lines, _ := strings.Cut(string(head), "\n")
	header := http.Header{}
	for line := range strings.SplitSeq(lines, "\n") {
		name, value, _ := strings.Cut(line, ":")
		header.Add(name, value)
	}
	st, refused := (*stream)(nil), errNotFound
	if !s.mayAnswer(header) {
		refused = errOtherRun
	} else if path == chatPath {
		st, refused = s.begin(body, header)
	}
	if refused != nil {
		c.refuse(id, refused)
		return
	}
	st.out, st.id, st.compact = c, id, true
	c.mu.Lock()
	c.open[id] = st
	c.mu.Unlock()
	if s.Pace > 0 {
		s.start(st, len(body))
	} else { // That would generate the whole answer.
		go s.start(st, len(body))
	}
}

func (c *sharedConn) refuse(id uint32, r *refusal) {
	c.mu.Lock()
	c.frames = streams.Append(c.frames, streams.Head, id, c.head(r.status))
	c.frames = streams.Append(streams.Append(c.frames, streams.Data, id, r.body()), streams.End, id)
	c.mu.Unlock()
	c.flush()
}

func (c *sharedConn) head(status int) []byte {
	return fmt.Appendf(nil, "%d\ntapseal-run:%s", status, c.server.run)
}

func (c *sharedConn) cancel(id uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if st := c.open[id]; st != nil {
		delete(c.open, id)
		c.server.batch.cancel(st)
	}
}

func (c *sharedConn) add(s *stream, events []byte, last bool) (due bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	due = len(c.frames) == 0
	if !s.headSent {
		c.frames, s.headSent = streams.Append(c.frames, streams.Head, s.id, c.head(http.StatusOK)), true
	}
	c.frames = streams.Append(c.frames, streams.Data, s.id, events)
	if last {
		c.frames = streams.Append(c.frames, streams.End, s.id)
		delete(c.open, s.id)
	}
	return due
}

func (c *sharedConn) flush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.frames) == 0 {
		return
	}
	c.chunk, c.frames = appendChunk(c.chunk[:0], c.frames), c.frames[:0]
	if _, err := c.Write(c.chunk); err != nil || c.Backlog() > maxBacklog {
		c.Close()
	}
}
