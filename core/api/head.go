package api

import (
	"cmp"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/room"
)

// This file has what HTTP/1.1 and HTTP/2 share: what a request's head means, and which headers its response gets.

// A head holds what the server uses of a request's method, path and headers.
type head struct {
	form
	host, path     string
	forwarded      bool         // a proxy says that it passed the request on
	forwardedFor   string       // the last X-Forwarded-For
	length         int          // of the body, or -1 if that is not declared
	agent          string       // User-Agent
	receipts       string       // ReceiptsHeader
	usage          string       // UsageHeader
	fetches        bool         // the client is a JavaScript fetch
	upgrades       bool         // the client asks for a WebSocket
	compressed     bool         // the body has a Content-Encoding
	coded          bool         // it has some other Transfer-Encoding under its chunks
	awaitsContinue bool         // the client may not send the body until it gets "100 Continue"
	headers        link.Headers // for the operator
	modesty        room.Modesty // see [Call.Modesty]
}

// A form is the part of a head on which the form of the response depends.
type form struct {
	id        openai.ResponseID // of the call; zero until the body has been read
	method    string
	signature string // of the connection, for its first request only
	anthropic bool   // the client expects errors in that form
	fromPage  bool   // the request has an Origin
	old       bool   // it is in HTTP/1.0, which has no chunks
	closing   bool   // the HTTP/1 connection ends with the response
}

// add takes in one header, and returns false if that makes the request malformed.
func (h *head) add(name, value string) bool {
	switch is := matcher(name); {
	case is("Content-Length"):
		n, err := strconv.ParseUint(value, 10, strconv.IntSize-1)
		first := h.length < 0
		h.length = int(n)
		return err == nil && first
	case is(openai.ReceiptsHeader):
		h.receipts = cmp.Or(h.receipts, value)
	case is(openai.UsageHeader):
		h.usage = cmp.Or(h.usage, value)
	case is("User-Agent"):
		h.agent = cmp.Or(h.agent, value)
	case is("Content-Encoding"):
		h.compressed = h.compressed || value != "" && !strings.EqualFold(value, "identity")
	case is("Anthropic-Version"):
		h.anthropic = true
	case is("X-Forwarded-For"):
		h.forwarded, h.forwardedFor = true, value
	case is("X-Forwarded-Proto"), is("X-Real-IP"), is("Forwarded"), is("Via"):
		h.forwarded = true
	case is("Upgrade"):
		h.upgrades = h.upgrades || strings.EqualFold(value, "websocket")
	case is("Sec-Fetch-Mode"):
		h.fetches = true
	case is("Origin"):
		h.fromPage = true
	case is("Expect"):
		h.awaitsContinue = strings.EqualFold(value, "100-continue") && !h.old
	default:
		if place := h.headers.Place(name); place != nil {
			*place = value
		}
	}
	return true
}

// matcher returns a function that compares a header's name with another.
func matcher(name string) func(string) bool {
	return func(other string) bool { return len(name) == len(other) && strings.EqualFold(name, other) }
}

// showsProxy reports whether the headers say that a proxy has passed the request on, or meters it.
func (h *head) showsProxy() bool { return h.forwarded || h.usage != "" }

// isDirect reports whether a request's client can verify the [wire.Connection], because no proxy has ended TLS between
// them. Not every proxy says that it is one. But those that do not by default, such as nginx and HAProxy, offer no
// ALPN either, as nearly all clients do. Any other client is direct only if the link is the socket's own address.
func (s *server) isDirect(h *head, from *socket) bool {
	if !from.signed || h.showsProxy() {
		return false
	}
	own, another := s.WhoseLink(h.host)
	return !another && (from.alpn || own && h.host == from.LocalAddr().String())
}

// admit decides a request from its head. If the body is wanted, it gives the stream a reservation. Otherwise it
// returns the server's own response: an error, or else some JSON, or else no content.
func (s *server) admit(st *stream) (wanted bool, json []byte, e *openai.Error) {
	h, from := &st.head, &st.conn.socket
	h.signature, from.signature = from.signature, ""
	h.anthropic = h.anthropic || strings.HasPrefix(h.path, openai.MessagesPath)
	// The operator's engine gets a chat completion, and so looks for the key where OpenAI's clients put it.
	if key := h.headers[link.XAPIKey]; h.anthropic && key != "" && h.headers[link.Authorization] == "" {
		h.headers[link.Authorization] = "Bearer " + key
	}
	switch {
	case h.fromPage && h.method == http.MethodOptions: // a browser's preflight
	case h.upgrades && h.method == http.MethodGet:
		e = errNoWebSocket
	case h.method != http.MethodPost || openai.DialectAt(h.path, "") == nil:
		json, e = s.lookUp(h.method, h.path)
	case h.compressed:
		e = errCompressed
	case h.length > s.MaxBody():
		e = s.tooLarge(h)
	default:
		wanted = s.reserve(st)
		if !wanted {
			e = openai.ErrOverloaded
		}
	}
	return wanted, json, e
}

// date returns the value of the header Date.
func (s *server) date() string {
	now, last := time.Now(), s.lastDate.Load()
	if last == nil || last.second != now.Unix() {
		last = &date{now.Unix(), now.UTC().Format(http.TimeFormat)}
		s.lastDate.Store(last)
	}
	return last.text
}

type date struct {
	second int64
	text   string
}

// pathOf returns the path in a request's target, and whether that is well formed.
func pathOf(target string) (path string, ok bool) {
	if openai.DialectAt(target, "") != nil { // as in nearly every request
		return target, true
	}
	location, err := url.ParseRequestURI(target)
	if err != nil {
		return "", false
	}
	return location.Path, true
}

// describe returns the status of a response, and appends pairs of names and values to headers. first is the response's first
// part, and describe makes any refusal in it the body. stream says whether the client asked for a stream.
func (s *server) describe(headers []string, f form, first *output, stream bool) (status int, _ []string) {
	status, headers = http.StatusOK, append(headers, "Date", s.date())
	if e := first.refusal; e != nil {
		s.rejected(e.Code)
		status, first.body = e.Status, e.AppendJSON(nil)
		if f.anthropic {
			first.body = e.AppendForMessages(first.body[:0])
		}
		if e.RetryAfter != "" {
			headers = append(headers, "Retry-After", e.RetryAfter)
		}
		if e.Header[0] != "" {
			headers = append(headers, e.Header[:]...)
		}
	}
	switch {
	case len(first.body) == 0:
		status = http.StatusNoContent
	case first.refusal == nil && stream:
		headers = append(headers, "Content-Type", "text/event-stream", "Cache-Control", "no-cache")
		headers = append(headers, "X-Accel-Buffering", "no") // Or nginx passes text on, and holds back its receipt.
	default:
		headers = append(headers, "Content-Type", "application/json", "Content-Length", strconv.Itoa(len(first.body)))
	}
	if f.id[0] != 0 {
		name := "X-Request-Id"
		if f.anthropic {
			name = "Request-Id"
		}
		headers = append(headers, name, "req_"+string(f.id[:]))
	}
	if f.signature != "" {
		headers = append(headers, openai.ConnectionHeader, f.signature)
	}
	if first.receipt != "" {
		headers = append(headers, openai.ReceiptHeader, first.receipt)
	}
	if first.leases != "" && first.refusal == nil {
		headers = append(headers, openai.LeaseHeader, first.leases)
	}
	if first.changed != "" && first.refusal == nil {
		headers = append(headers, openai.ChangedHeader, first.changed)
	}
	if first.usage != "" {
		headers = append(headers, openai.UsageHeader, first.usage)
	}
	if f.fromPage {
		headers = append(headers, originHeaders(f.method)...)
	}
	if f.method == http.MethodHead {
		first.body = nil
	}
	return status, headers
}
