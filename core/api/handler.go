package api

import (
	"cmp"
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
)

// maxDrain is how much of a refused request's body the server reads and discards. Many clients read nothing
// until they have sent the whole body, and would otherwise see a broken connection instead of the error.
const maxDrain = 8 * openai.MaxBody

// ServeHTTP is the general path, on net/http. It serves every request in HTTP/1 that the short path
// ([conn]) leaves to it.
func (s *server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.turns.wait(generalStep) // one read can bring hundreds of requests
	setHandled(r.Context().Value(connKey{}), true)
	if !r.ProtoAtLeast(1, 1) { // net/http ignores such a request's Transfer-Encoding, and a proxy might not
		w.Header().Set("Connection", "close")
	}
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
		if e := s.complete(d, w, r, control); e != nil {
			s.awaitTick()
			s.refuse(w, r, control, e)
		}
	} else if json, e := s.lookUp(r.Method, r.URL.Path); e != nil {
		s.reject(w, e)
	} else {
		writeJSON(w, http.StatusOK, json)
	}
}

// lookUp returns the JSON, or the error, for any request that does not ask a model.
func (s *server) lookUp(method, path string) ([]byte, *openai.Error) {
	name, oneModel := strings.CutPrefix(path, "/v1/models/")
	switch {
	case strings.HasPrefix(path, openai.ResponsesPath+"/") || strings.HasPrefix(path, "/v1/conversations"):
		return nil, errNotStored
	case openai.DialectAt(path, "") != nil:
		return nil, errMethod
	case !oneModel && path != "/v1/models":
		return nil, errNotFound
	case method != http.MethodGet:
		return nil, errMethod
	case !oneModel:
		return appendModels(nil, s.backend.Models()), nil
	case s.model(name) != nil:
		return appendModel(nil, name), nil
	}
	return nil, openai.ErrUnknownModel
}

// complete serves one request for an answer. If it returns an error, it has written nothing, and the caller sends
// the error.
func (s *server) complete(d openai.Dialect, w http.ResponseWriter, r *http.Request, control *http.ResponseController) *openai.Error {
	if r.ContentLength > int64(s.MaxBody) {
		return errTooLarge
	}
	reserved, ok := s.admit()
	if !ok {
		return openai.ErrOverloaded
	}
	defer reserved.release()
	_ = control.SetWriteDeadline(time.Time{}) // only writes are timed, never the wait for the backend
	body, e := s.readBody(r.Body, int(r.ContentLength), control.SetReadDeadline, &reserved)
	if e != nil {
		return e
	}
	_ = control.SetReadDeadline(time.Time{})

	woken := make(chan struct{}, 1)
	call, e := s.startInTurn(d, body, r, func() {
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
func (s *server) startInTurn(d openai.Dialect, body []byte, r *http.Request, wake func()) (*Call, *openai.Error) {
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
	return s.start(d, body, headersOf(r), r.Header.Get(openai.ReceiptsHeader), wake)
}

// headersOf returns those headers of a request that the operator gets.
func headersOf(r *http.Request) *link.Headers {
	var headers link.Headers
	for i, name := range link.HeaderNames {
		headers[i] = cmp.Or(r.Header.Values(name)...)
	}
	return &headers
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

func appendModels(b []byte, models []*wire.Model) []byte {
	b = append(b, `{"object":"list","data":[`...)
	for i, m := range models {
		if i > 0 {
			b = append(b, ',')
		}
		b = appendModel(b, m.Name)
	}
	return append(b, "]}"...)
}

func appendModel(b []byte, name string) []byte {
	return append(openai.AppendString(append(b, `{"id":`...), name), `,"object":"model","created":0,"owned_by":"operator"}`...)
}
