package engine

import (
	"context"
	"net/http"
	"time"
)

// This file tells a server whose model has hung from one that is reading a long prompt. Both answer polls and give no
// token. But the second reads in steps, and between two steps its model's loop answers questions.

const (
	looksPerTimeout = 4
	longestStep     = 2 // timeouts; each is enough for about 2,000 tokens of a prompt
)

// A pulse is the question that a server's loop has yet to answer, if any. Its queue's lock guards it.
type pulse struct {
	since  time.Time       // when that was asked, or the server last gave a token
	open   context.Context // ends with any response
	cancel func()
}

// note takes in a token.
func (p *pulse) note() {
	if p.cancel != nil {
		p.cancel()
	}
	*p = pulse{since: time.Now()}
}

// missedFor returns for how long the question has been open. If none is and the server is silent, feel asks one.
func (p *pulse) missedFor(timeout time.Duration, feel func(context.Context)) time.Duration {
	if p.open != nil && p.open.Err() == nil {
		return time.Since(p.since)
	} else if time.Since(p.since) >= timeout/looksPerTimeout {
		open, cancel := context.WithTimeout(context.Background(), maxReadTimeouts*timeout)
		*p = pulse{time.Now(), open, cancel}
		go func() { feel(open); cancel() }()
	}
	return 0
}

// followPulse has the request time out once the server's loop has stopped answering at a path, unless that is "".
func (w *watchdog) followPulse(s *Server, path string) {
	w.queue.mu.Lock()
	defer w.queue.mu.Unlock()
	if path == "" {
		return
	}
	w.feel = func(ctx context.Context) {
		if response, err := s.send(ctx, http.MethodGet, path, s.ownHeader(), nil); err == nil {
			response.Body.Close()
		}
	}
}
