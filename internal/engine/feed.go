package engine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"sync"

	"github.com/tapseal/tapseal/core/sleep"
)

// A feed is the body of a response that a [Loop] reads. The exchange's goroutine lends it the stream, and sleeps while the loop
// takes the usual events. Anything else wakes the goroutine, which reads that as from any other body.
type feed struct {
	mu     sync.Mutex
	stream *stream // nil unless it is lent
	unread bytes.Buffer
	err    error // follows unread

	changed chan struct{}
	ctx     context.Context
	close   func()
}

// maxUnread is how far an exchange's goroutine may be behind its feed.
const maxUnread = 2 * maxMessage

var errUnread = errors.New("the engine has sent more than could be read")

// newFeed returns a feed whose Read fails when ctx ends, and whose Close calls close.
func newFeed(ctx context.Context, close func()) *feed {
	return &feed{changed: make(chan struct{}, 1), ctx: ctx, close: close}
}

// take implements [sink]. A feed that wants no more is closed by its exchange.
func (f *feed) take(data []byte, w *pass) (more bool) {
	w.deliver(f, data)
	return true
}

// put is for [pass.flush].
func (f *feed) put(data []byte, w *pass) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if s := f.stream; s != nil {
		data = s.take(data, w, true)
		if len(data) == 0 && !s.ended {
			return
		}
		f.stream = nil
	}
	if f.err == nil && f.unread.Len()+len(data) > maxUnread {
		f.err = errUnread
	} else if f.err == nil {
		f.unread.Write(data)
	}
	sleep.Wake(f.changed)
}

func (f *feed) end(err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.stream, f.err = nil, cmp.Or(f.err, err)
	sleep.Wake(f.changed)
}

// lend has the loop pass bytes straight to a stream, and returns when the stream has ended or there is something to Read.
func (f *feed) lend(s *stream) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.unread.Len() > 0 || f.err != nil {
		return
	}
	for f.stream, f.unread = s, (bytes.Buffer{}); f.stream != nil; {
		f.wait()
	}
}

// lendFrom is lend for a connection that no loop has yet. It returns what has the rest of the body.
//
// The stream is lent first, so that a server which is far ahead waits for the decoder, and does not fill the feed.
func lendFrom(c *conn, s *stream) io.Reader {
	f := newFeed(c.ctx, nil)
	f.stream = s
	if c.follow(f) != nil {
		return c
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for f.stream != nil {
		f.wait()
	}
	return f
}

func (f *feed) Read(b []byte) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for f.unread.Len() == 0 {
		if f.err != nil {
			return 0, f.err
		}
		f.wait()
	}
	return f.unread.Read(b)
}

// wait releases f.mu until the feed may have changed.
func (f *feed) wait() {
	f.mu.Unlock()
	defer f.mu.Lock()
	select {
	case <-f.changed:
	case <-f.ctx.Done():
		f.end(context.Cause(f.ctx))
	}
}

func (f *feed) Close() error {
	f.end(net.ErrClosed)
	f.close()
	return nil
}
