package api

import (
	"bytes"
	"net/http"
	"strconv"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
)

// This file is the HTTP/1.1 syntax of the short path, the minimal server in conn.go. It parses the head of a
// request, which is the request line and the headers, and it writes the framing of responses.

const (
	requestLine          = "POST " + openai.CompletionsPath + " HTTP/1.1\r\n"
	responsesRequestLine = "POST " + openai.ResponsesPath + " HTTP/1.1\r\n"
)

// A head holds those headers of a request that the server uses.
type head struct {
	length   int          // Content-Length
	receipts string       // ReceiptsHeader
	headers  link.Headers // for the operator
	dialect  openai.Dialect
}

// parseSimpleHead parses the request line and headers at the start of data, and returns what follows them.
// It reports whether they are complete and simple. A simple request asks for an answer on a kept-alive
// HTTP/1.1 connection, with one Content-Length, and with nothing that two HTTP parsers could read
// differently, such as a folded line, a repeated length or Transfer-Encoding. A browser's request, which
// has an Origin, is not simple either, because its response needs more headers.
//
// It never rejects a request. Anything that is not simple is left for net/http to judge.
func parseSimpleHead(data []byte) (h head, rest []byte, simple bool) {
	h.dialect = openai.Chat{}
	rest, ok := bytes.CutPrefix(data, []byte(requestLine))
	if !ok {
		h.dialect = openai.Responses{}
		rest, ok = bytes.CutPrefix(data, []byte(responsesRequestLine))
	}
	var hosts, lengths, receipts, agents int
	for ok && len(data)-len(rest) < maxHeader {
		var line []byte
		line, rest, ok = bytes.Cut(rest, []byte("\r\n"))
		if len(line) == 0 {
			return h, rest, ok && hosts == 1 && lengths == 1 && receipts <= 1 && agents <= 1
		}
		name, value, found := bytes.Cut(line, []byte(":"))
		if !found || !isName(name) || !isPrintable(value) {
			break
		}
		value = bytes.Trim(value, " ")
		switch is := func(s string) bool { return len(name) == len(s) && bytes.EqualFold(name, []byte(s)) }; {
		case is("Host"):
			hosts++
		case is("Content-Length"):
			n, err := strconv.ParseUint(string(value), 10, 31)
			h.length = int(n)
			lengths++
			ok = ok && err == nil
		case is(openai.ReceiptsHeader):
			h.receipts = string(value)
			receipts++
		case is("User-Agent"):
			if h.dialect != (openai.Chat{}) {
				h.dialect = openai.ResponsesFor(string(value))
			}
			agents++
		case is("Connection"):
			ok = ok && bytes.EqualFold(value, []byte("keep-alive"))
		case is("Transfer-Encoding"), is("Expect"), is("Upgrade"), is("Origin"):
			ok = false
		default:
			if place := h.headers.Place(string(name)); place != nil {
				*place = string(value)
			}
		}
	}
	return head{}, nil, false
}

// isName reports whether a header's name consists only of letters, digits and hyphens.
func isName(name []byte) bool {
	for _, c := range name {
		if c != '-' && (c < '0' || c > '9') && (c|0x20 < 'a' || c|0x20 > 'z') {
			return false
		}
	}
	return len(name) > 0
}

func isPrintable(value []byte) bool {
	for _, c := range value {
		if c < ' ' || c > '~' {
			return false
		}
	}
	return true
}

// appendStatus appends a status line and a Date header. It leaves the last line open: each further header
// starts with its own line break.
func appendStatus(b []byte, status int) []byte {
	b = strconv.AppendInt(append(b, "HTTP/1.1 "...), int64(status), 10)
	b = append(append(append(b, ' '), http.StatusText(status)...), "\r\nDate: "...)
	return time.Now().UTC().AppendFormat(b, http.TimeFormat)
}

// appendJSONBody appends the last headers of a response, and then its body.
func appendJSONBody(b, body []byte) []byte {
	b = append(b, "\r\nContent-Type: application/json\r\nContent-Length: "...)
	b = strconv.AppendInt(b, int64(len(body)), 10)
	return append(append(b, "\r\n\r\n"...), body...)
}

// appendRefusal appends the error as a whole HTTP/1.1 response.
func appendRefusal(e *openai.Error, b []byte) []byte {
	b = appendStatus(b, e.Status)
	if e.RetryAfter != "" {
		b = append(append(b, "\r\nRetry-After: "...), e.RetryAfter...)
	}
	if closesConnection(e) {
		b = append(b, "\r\nConnection: close"...)
	}
	return appendJSONBody(b, e.AppendJSON(make([]byte, 0, 256)))
}

// appendHTTP appends the output as the next part of an HTTP/1.1 response. A stream uses chunked encoding,
// and its headers go before the first part.
func (out *output) appendHTTP(b []byte, stream, first bool) []byte {
	switch {
	case out.refusal != nil:
		return appendRefusal(out.refusal, b)
	case len(out.body) == 0:
		return b
	case !stream:
		b = appendStatus(b, http.StatusOK)
		if out.receipt != "" {
			b = append(append(b, "\r\n"+openai.ReceiptHeader+": "...), out.receipt...)
		}
		return appendJSONBody(b, out.body)
	case first:
		b = append(appendStatus(b, http.StatusOK),
			"\r\nContent-Type: text/event-stream\r\nCache-Control: no-cache\r\nTransfer-Encoding: chunked\r\n\r\n"...)
	}
	b = append(strconv.AppendInt(b, int64(len(out.body)), 16), "\r\n"...)
	b = append(append(b, out.body...), "\r\n"...)
	if out.last {
		b = append(b, "0\r\n\r\n"...)
	}
	return b
}
