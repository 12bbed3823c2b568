package api

import (
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
)

type socketKey struct{}

// ServeHTTP serves one request for the stock server.
func (s *server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.turns.wait(generalStep) // one read can bring hundreds of requests
	d := openai.DialectAt(r.URL.Path, r.UserAgent())
	wantsAnswer := d != nil && r.Method == http.MethodPost
	if !wantsAnswer || r.Header.Get("Expect") != "" { // "100 Continue" is a response too
		s.awaitTick()
	}
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Now().Add(s.ClientTimeout)) // net/http drains bodies that we do not read
	if r.Header.Get("Origin") != "" {
		for field := range slices.Chunk(originHeaders(r.Method), 2) {
			w.Header().Set(field[0], field[1])
		}
		if r.Method == http.MethodOptions {
			w.WriteHeader(http.StatusNoContent)
			return
		}
	}
	if wantsAnswer {
		if e := s.complete(w, r, control); e != nil {
			s.awaitTick()
			s.refuse(w, r, control, e)
		}
	} else if json, e := s.lookUp(r.Method, r.URL.Path); e != nil {
		s.reject(w, e)
	} else {
		writeJSON(w, http.StatusOK, json)
	}
}

// complete serves one request for an answer. If it returns an error, it has written nothing, and the caller sends
// the error.
func (s *server) complete(w http.ResponseWriter, r *http.Request, control *http.ResponseController) *openai.Error {
	h := &head{form: form{method: r.Method}, path: r.URL.Path}
	for name := range r.Header {
		h.add(name, r.Header.Get(name))
	}
	h.length = int(r.ContentLength)
	reserved, wanted, _, e := s.admit(h, r.Context().Value(socketKey{}).(*socket), func() {})
	if !wanted {
		return e
	}
	defer reserved.release()
	_ = control.SetWriteDeadline(time.Time{}) // only writes are timed, never the wait for the backend
	body, e := s.readBody(r.Body, int(r.ContentLength), control.SetReadDeadline, &reserved)
	if e != nil {
		return e
	}
	_ = control.SetReadDeadline(time.Time{})

	woken := make(chan struct{}, 1)
	call, e := s.startInTurn(h, body, r, func() {
		select {
		case woken <- struct{}{}:
		default:
		}
	})
	if e != nil {
		return e
	}
	defer call.abandon(wire.ClientGone)

	var out output
	for begun := false; !out.last; {
		select {
		case <-woken:
			s.turns.wait(generalStep) // one frame can wake thousands of handlers
		case <-r.Context().Done():
			panic(http.ErrAbortHandler) // returning would send an empty 200 to a client that has only half closed
		}
		out = call.take(out.body)
		if out.refusal != nil {
			s.refuse(w, r, control, out.refusal) // the backend has chosen its moment
			return nil
		} else if len(out.body) == 0 {
			continue
		}
		_ = control.SetWriteDeadline(time.Now().Add(s.ClientTimeout))
		if !call.stream {
			if out.receipt != "" {
				w.Header().Set(openai.ReceiptHeader, out.receipt)
			}
			writeJSON(w, http.StatusOK, out.body)
			break
		}
		if !begun {
			w.Header().Set("Content-Type", "text/event-stream")
			w.Header().Set("Cache-Control", "no-cache")
			begun = true
		}
		_, err := w.Write(out.body)
		if err == nil && !out.last { // net/http flushes the last part itself, with the end of the body
			err = control.Flush()
			_ = control.SetWriteDeadline(time.Time{})
		}
		if err != nil {
			if errors.Is(err, os.ErrDeadlineExceeded) {
				call.abandon(wire.SlowReader)
			}
			break
		}
	}
	return nil
}

// startInTurn waits until the request may be parsed, and then starts it, unless its client has left by then.
func (s *server) startInTurn(h *head, body []byte, r *http.Request, wake func()) (*Call, *openai.Error) {
	if len(body) > largestStep {
		if s.large.begin(r.Context().Done()) {
			defer s.large.end()
		}
	} else if len(body) > smallStep {
		s.turns.wait(costlyStep)
	}
	if r.Context().Err() != nil {
		panic(http.ErrAbortHandler)
	}
	return s.start(nil, h, body, func(int) bool { return true }, wake)
}

// refuse answers a request for an answer with an error, and then discards what is left of the
// request's body.
func (s *server) refuse(w http.ResponseWriter, r *http.Request, control *http.ResponseController, e *openai.Error) {
	_ = control.SetWriteDeadline(time.Now().Add(s.ClientTimeout))
	_ = control.EnableFullDuplex()
	// A client that sent "Expect: 100-continue" may never send its body.
	awaitsContinue := r.Header.Get("Expect") != ""
	if closesConnection(e) || awaitsContinue {
		w.Header().Set("Connection", "close")
	}
	s.reject(w, e)
	mustDrain := e != errStalled && e != errWeStalled && !awaitsContinue
	if !mustDrain || control.Flush() != nil {
		return
	}
	if _, err := io.CopyN(io.Discard, r.Body, maxDrain); err != io.EOF && !closesConnection(e) {
		panic(http.ErrAbortHandler) // or net/http would parse the rest of the body as the next request
	}
}

// reject counts an error and writes it as the response.
func (s *server) reject(w http.ResponseWriter, e *openai.Error) {
	s.rejected(e.Code)
	if e.RetryAfter != "" {
		w.Header().Set("Retry-After", e.RetryAfter)
	}
	writeJSON(w, e.Status, e.AppendJSON(nil))
}

func writeJSON(w http.ResponseWriter, status int, body []byte) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.WriteHeader(status)
	_, _ = w.Write(body) // a client that has gone needs nothing more
}
