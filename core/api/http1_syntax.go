package api

import (
	"bufio"
	"net/http"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// This file is the syntax of HTTP/1.1 (RFC 9112), for http1.go.

// parseHead parses a request line and its headers, up to and including the empty line, and reports whether they are well formed.
//
// It refuses whatever two parsers could read differently, such as a folded line, a bare line feed or a second length. A
// proxy might believe the other reading, and take what follows for another client's request.
func parseHead(text string) (h head, ok bool) {
	line, text, _ := strings.Cut(text, "\r\n")
	method, line, _ := strings.Cut(line, " ")
	target, version, _ := strings.Cut(line, " ")
	h.method, h.length, h.old, h.closing = method, -1, version == "HTTP/1.0", version != "HTTP/1.1"
	path, ok := pathOf(target)
	if !ok || !httpguts.ValidHeaderFieldName(method) || h.closing && !h.old { // a method is a token, as a header's name is
		return h, false
	}
	h.path = path
	hosts, chunked := 0, false
	for line := range strings.Lines(strings.TrimSuffix(text, "\r\n")) {
		name, value, ok := parseField(line)
		switch is := matcher(name); {
		case is("Host"):
			hosts, h.host, ok = hosts+1, value, ok && httpguts.ValidHostHeader(value)
		case is("Transfer-Encoding"):
			h.coded = ok && strings.Contains(value, ",") && strings.HasSuffix(strings.ToLower(value), "chunked")
			ok, chunked = ok && !chunked && !h.old && matcher(value)("chunked"), true
		case is("Connection"):
			h.closing = h.closing || httpguts.HeaderValuesContainsToken([]string{value}, "close")
		default:
			ok = ok && h.add(name, value)
		}
		if !ok {
			return h, false
		}
	}
	if !chunked {
		h.length = max(h.length, 0)
	}
	return h, (hosts == 1 || hosts == 0 && h.old) && chunked == (h.length < 0)
}

// parseField parses the line of one header or trailer, and reports whether it is well formed.
func parseField(line string) (name, value string, ok bool) {
	line, ended := strings.CutSuffix(line, "\r\n")
	name, value, found := strings.Cut(line, ":")
	return name, strings.Trim(value, " \t"), ended && found && httpguts.ValidHeaderFieldName(name) && httpguts.ValidHeaderFieldValue(value)
}

// skipTrailers reads what follows a body's last chunk, and reports whether that is short and well formed.
func skipTrailers(in *bufio.Reader) bool {
	for range 16 {
		line, _ := in.ReadSlice('\n')
		if _, _, ok := parseField(string(line)); !ok {
			return string(line) == "\r\n"
		}
	}
	return false
}

// appendPart appends the next part of a response, with the headers if it is the first. A stream goes in chunks.
func (s *server) appendPart(b []byte, f *form, out output, stream, first bool) []byte {
	chunked := stream && out.refusal == nil && !f.old
	if first {
		status, headers := s.describe(make([]string, 0, 20), *f, &out, stream)
		if chunked {
			headers = append(headers, "Transfer-Encoding", "chunked")
		}
		if f.closing {
			headers = append(headers, "Connection", "close")
		}
		b = strconv.AppendInt(append(b, "HTTP/1.1 "...), int64(status), 10)
		b = append(append(b, ' '), http.StatusText(status)...)
		for ; len(headers) > 0; headers = headers[2:] {
			b = append(append(append(append(b, "\r\n"...), headers[0]...), ": "...), headers[1]...)
		}
		b = append(b, "\r\n\r\n"...)
	}
	if !chunked {
		return append(b, out.body...)
	}
	b = append(strconv.AppendInt(b, int64(len(out.body)), 16), "\r\n"...)
	b = append(append(b, out.body...), "\r\n"...)
	if out.last {
		b = append(b, "0\r\n\r\n"...)
	}
	return b
}
