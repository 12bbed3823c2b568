package openai

import (
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/audit"
)

// minUploadRate, in bytes a second, is what a client must keep up once the server's patience is spent.
const minUploadRate = 32 << 10

// maxDrain is how much of a refused body is read and dropped. Many clients read
// nothing until they have sent it all, and would see only a broken connection.
const maxDrain = 8 * MaxBody

func (s *server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Now().Add(s.Patience)) // net/http drains bodies that we do not read
	name, oneModel := strings.CutPrefix(r.URL.Path, "/v1/models/")
	switch chat := r.URL.Path == completionsPath; {
	case chat && r.Method == http.MethodPost:
		if e := s.complete(w, r, control); e != nil {
			_ = control.SetWriteDeadline(time.Now().Add(s.Patience))
			_ = control.EnableFullDuplex()
			if e == errStalled || e == errBody || e == errTooLarge {
				w.Header().Set("Connection", "close")
			}
			s.reject(w, e)
			if r.ProtoMajor == 1 && e != errStalled && r.Header.Get("Expect") == "" && control.Flush() == nil {
				_, _ = io.CopyN(io.Discard, r.Body, maxDrain)
			}
		}
	case !chat && !oneModel && r.URL.Path != "/v1/models":
		s.reject(w, errNotFound)
	case chat || r.Method != http.MethodGet:
		s.reject(w, errMethod)
	case !oneModel:
		writeJSON(w, http.StatusOK, appendModels(nil, s.backend.Models()))
	case slices.Contains(s.backend.Models(), name):
		writeJSON(w, http.StatusOK, appendModel(nil, name))
	default:
		s.reject(w, ErrUnknownModel)
	}
}

// complete serves one call. If it returns an error, it has written nothing.
func (s *server) complete(w http.ResponseWriter, r *http.Request, control *http.ResponseController) *Error {
	if r.ContentLength > int64(s.MaxBody) {
		return errTooLarge
	}
	ticket, ok := s.admit()
	if !ok {
		return ErrOverloaded
	}
	defer ticket.release()
	_ = control.SetWriteDeadline(time.Time{}) // only writes are timed, never the wait for the backend
	body, e := s.readBody(r.Body, int(r.ContentLength), control.SetReadDeadline, &ticket)
	if e != nil {
		return e
	}
	_ = control.SetReadDeadline(time.Time{})

	woken := make(chan struct{}, 1)
	call, cancel, e := s.start(body, r.Header.Get("Authorization"), r.Header.Get(ReceiptsHeader), func() {
		select {
		case woken <- struct{}{}:
		default:
		}
	})
	if e != nil {
		return e
	}
	why := audit.ClientGone
	defer func() {
		if call.abandon() {
			cancel(why)
		}
	}()

	var out output
	for begun := false; !out.last; {
		select {
		case <-woken:
		case <-r.Context().Done():
			panic(http.ErrAbortHandler) // so that a half-closed client cannot take this for an answer
		}
		if out = call.take(out.body); out.refusal != nil {
			return out.refusal
		} else if len(out.body) == 0 {
			continue
		} else if out.slow {
			cancel(audit.SlowReader)
		}
		_ = control.SetWriteDeadline(time.Now().Add(s.Patience))
		if !call.stream {
			if out.receipt != "" {
				w.Header().Set(ReceiptHeader, out.receipt)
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
		if err == nil && !out.last { // the last goes out with the end of the body
			err = control.Flush()
			_ = control.SetWriteDeadline(time.Time{})
		}
		if err != nil {
			if errors.Is(err, os.ErrDeadlineExceeded) {
				why = audit.SlowReader
			}
			break
		}
	}
	return nil
}

// readBody reads a body whose size is declared, or is -1. Memory is taken as
// bytes arrive, so a client cannot reserve it by declaring a size and stalling.
func (s *server) readBody(from io.Reader, size int, setDeadline func(time.Time) error, t *ticket) ([]byte, *Error) {
	limit := size
	if size < 0 {
		limit = s.MaxBody + 1
	}
	var body []byte
	for began := time.Now(); len(body) < limit; {
		if len(body) == cap(body) {
			room := min(limit, max(smallBody, 4*len(body)))
			if !t.cover(room) {
				return nil, ErrOverloaded
			}
			body = append(make([]byte, 0, room), body...)
		}
		deadline := began.Add(s.Patience + time.Duration(len(body))*time.Second/minUploadRate)
		if silence := time.Now().Add(s.Patience); silence.Before(deadline) {
			deadline = silence
		}
		_ = setDeadline(deadline)
		n, err := from.Read(body[len(body):cap(body)])
		body = body[:len(body)+n]
		if err == io.EOF && len(body) >= size {
			break
		} else if errors.Is(err, os.ErrDeadlineExceeded) {
			return nil, errStalled
		} else if err != nil {
			return nil, errBody
		}
	}
	if len(body) > s.MaxBody {
		return nil, errTooLarge
	}
	return body, nil
}
