package checker

import (
	"embed"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
)

// This file describes the client libraries that probes imitate. A front could otherwise pass only Go's handshakes
// and Go's order of headers to the tap.

// hellos has the first TLS record that each library sends, as captured from a listener on "localhost". They are of
// Python 3.11 and curl with OpenSSL 3.0, and of Node 20.
//
//go:embed hellos
var hellos embed.FS

// A library is a kind of client.
type library struct {
	agent string // its User-Agent
	hello string // its file in hellos, or "" to speak as package http does
	head  string // its headers, in its order and case; those with no value here are set for each request
}

const (
	stainlessHost = "X-Stainless-OS: Linux\nX-Stainless-Arch: x64\n"
	onPython      = stainlessHost + "X-Stainless-Runtime: CPython\nX-Stainless-Runtime-Version: 3.11.7\n"
	onNode        = stainlessHost + "X-Stainless-Runtime: node\nX-Stainless-Runtime-Version: v20.20.2\n"
	httpxStart    = "Host:\nAccept-Encoding: gzip, deflate\nConnection: keep-alive\n"
	curlStart     = "Host:\nUser-Agent:\nAccept: */*\n"
	fetchStart    = "host:\nconnection: keep-alive\n"
	fetchEnd      = "authorization:\ncontent-type:\naccept-language: *\nsec-fetch-mode: cors\n" +
		"accept-encoding: gzip, deflate\ncontent-length:\n"
)

var libraries = []*library{
	{"OpenAI/Python 3.77.0", "openai-python.bin", openAIPython("false")},
	{"AsyncOpenAI/Python 3.77.0", "openai-python.bin", openAIPython("async:asyncio")},
	{"OpenAI/JS 6.49.0", "node.bin", fetchStart + lowerNames("Accept: application/json\nUser-Agent:\n"+
		"X-Stainless-Retry-Count:\nX-Stainless-Lang: js\nX-Stainless-Package-Version: 6.49.0\n"+onNode) + fetchEnd},
	{"Anthropic/Python 2.25.0", "anthropic-python.bin", httpxStart + "x-stainless-timeout: 600\nx-stainless-retry-count:\n" +
		"x-stainless-read-timeout: 600\nAccept: application/json\nContent-Type:\nUser-Agent:\nX-Stainless-Lang: python\n" +
		"X-Stainless-Package-Version: 2.25.0\n" + onPython +
		"Authorization:\nX-Stainless-Async: false\nanthropic-version: 2026-10-21\nContent-Length:\n"},
	{"Anthropic/JS 1.25.0", "node.bin", fetchStart + "Accept: application/json\nUser-Agent:\nX-Stainless-Retry-Count:\n" +
		"X-Stainless-Timeout: 600\nX-Stainless-Lang: js\nX-Stainless-Package-Version: 1.25.0\n" + onNode +
		"anthropic-version: 2026-10-21\n" + fetchEnd},
	{"python-requests/2.34.2", "requests.bin", "Host:\nUser-Agent:\nAccept-Encoding: gzip, deflate\nAccept: */*\n" +
		"Connection: keep-alive\nAuthorization:\nContent-Length:\nContent-Type:\n"},
	{"OpenAI/Go 3.105.0", "", "Accept: application/json\nX-Stainless-Lang: go\nX-Stainless-Package-Version: 3.105.0\n" +
		stainlessHost + "X-Stainless-Runtime: go\nX-Stainless-Runtime-Version: go1.26.8\n"},
	// curl sends headers in the order of its arguments.
	{"curl/7.88.1", "curl.bin", curlStart + "Content-Type:\nAuthorization:\nContent-Length:\n"},
	{"curl/7.88.1", "curl.bin", curlStart + "Authorization:\nContent-Type:\nContent-Length:\n"},
}

func openAIPython(async string) string {
	return httpxStart + lowerNames("Authorization:\nAccept: application/json\nContent-Type:\nUser-Agent:\n"+
		"X-Stainless-Lang: python\nX-Stainless-Package-Version: 3.77.0\n"+onPython+"X-Stainless-Async: "+async+
		"\nX-Stainless-Retry-Count:\nX-Stainless-Read-Timeout: 600\n") + "Content-Length:\n"
}

func lowerNames(head string) string {
	var lower strings.Builder
	for line := range strings.Lines(head) {
		name, value, _ := strings.Cut(line, ":")
		lower.WriteString(strings.ToLower(name) + ":" + value)
	}
	return lower.String()
}

// randomLibrary returns a library that calls the API.
func randomLibrary(api probeAPI) *library {
	for {
		l := libraries[rand.N(len(libraries))]
		if !strings.Contains(l.agent, map[bool]string{true: "OpenAI/", false: "Anthropic/"}[api.isAnthropics()]) {
			return l
		}
	}
}

// libraryOf returns a library that a User-Agent names, in any version, or else one that adds nothing to package http.
func libraryOf(agent string) *library {
	unversioned := func(agent string) string { return strings.TrimRight(agent, "0123456789.") }
	for _, i := range rand.Perm(len(libraries)) {
		if unversioned(libraries[i].agent) == unversioned(agent) {
			return libraries[i]
		}
	}
	return new(library)
}

// addHeaders adds the library's own headers to those that a request has.
func (l *library) addHeaders(h http.Header) {
	for line := range strings.Lines(l.head) {
		if name, value, _ := strings.Cut(strings.TrimSpace(line), ": "); value != "" && h.Get(name) == "" {
			h.Set(name, value)
		}
	}
}

// A header is a name, in a library's case, and a value.
type header struct{ name, value string }

// A libraryRequest is a request as a library would send it.
type libraryRequest struct {
	method, path string
	headers      []header // the first is Host
	body         []byte
}

// arrange puts a request's headers in the library's order. Those that it does not list go before the length.
func (l *library) arrange(r *http.Request, body []byte) *libraryRequest {
	left := r.Header.Clone()
	left.Set("Host", r.Host)
	left.Set("Content-Length", strconv.Itoa(len(body)))
	take := func(lines []string) (taken []header) {
		for _, line := range lines {
			if name, _, _ := strings.Cut(line, ":"); left.Get(name) != "" {
				taken = append(taken, header{name, left.Get(name)})
				left.Del(name)
			}
		}
		return taken
	}
	listed := take(strings.Split(l.head, "\n"))
	length := slices.IndexFunc(listed, func(h header) bool { return strings.EqualFold(h.name, "Content-Length") })
	unlisted := take(slices.Sorted(maps.Keys(left)))
	if r.Method == http.MethodGet {
		listed = slices.Delete(listed, length, length+1)
	}
	return &libraryRequest{r.Method, r.URL.RequestURI(), slices.Insert(listed, length, unlisted...), body}
}

func (r *libraryRequest) inHTTP1() []byte {
	out := fmt.Appendf(nil, "%s %s HTTP/1.1\r\n", r.method, r.path)
	for _, h := range r.headers {
		out = fmt.Appendf(out, "%s: %s\r\n", h.name, h.value)
	}
	return append(append(out, "\r\n"...), r.body...)
}
