package api

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"testing"

	"github.com/tapseal/tapseal/core/openai"
)

const plainHeaders = "Host: x\r\ncontent-length:  2 \r\n"

var heads = map[string]bool{
	plainHeaders: true,
	plainHeaders + "Connection: Keep-Alive\r\nAuthorization: Bearer a\r\nTapseal-Receipts:\r\nX-Stainless-OS: b\r\n": true,
	plainHeaders + "x-api-key:\r\nX-API-Key: a\r\nX-Api-Key: b\r\n":                                                  true,

	"Host: x\r\n":                                    false,
	"Content-Length: 2\r\n":                          false,
	"Host: x\r\nContent-Length: +2\r\n":              false,
	"Host: x\r\nContent-Length: 2, 2\r\n":            false,
	"Host: x\r\nContent-Length: 4294967298\r\n":      false,
	plainHeaders + "Content-Length: 2\r\n":           false,
	plainHeaders + "Transfer-Encoding: chunked\r\n":  false,
	plainHeaders + "Transfer-Encoding : chunked\r\n": false,
	plainHeaders + "A: b\nTransfer-Encoding: c\r\n":  false,
	plainHeaders + " folded: a\r\n":                  false,
	plainHeaders + "Connection: close\r\n":           false,
	plainHeaders + "Origin: http://a\r\n":            false,
	plainHeaders + "Expect: 100-continue\r\n":        false,
}

func TestOnlyAWholeUnambiguousHeadIsSimple(t *testing.T) {
	for headers, want := range heads {
		data := []byte(requestLine + headers + "\r\n")
		for n := range len(data) + 1 {
			if _, _, simple := parseSimpleHead(data[:n]); simple != (want && n == len(data)) {
				t.Errorf("%q: simple is %v", data[:n], simple)
			}
		}
	}
}

// FuzzSimpleHead holds that net/http reads every simple head as we do, and ends it in the same place.
func FuzzSimpleHead(f *testing.F) {
	for headers := range heads {
		f.Add(requestLine + headers + "\r\n{}")
		f.Add(responsesRequestLine + headers + "User-Agent: ai-sdk/5\r\n\r\n{}")
	}
	f.Fuzz(func(t *testing.T, request string) {
		data := []byte(request)
		got, rest, simple := parseSimpleHead(data)
		if !simple {
			return
		}
		in := bufio.NewReader(bytes.NewReader(data))
		twin, err := http.ReadRequest(in)
		if err != nil {
			t.Fatal(err)
		}
		want := head{int(twin.ContentLength), twin.Header.Get(openai.ReceiptsHeader), *headersOf(twin), openai.DialectAt(twin.URL.Path, twin.UserAgent())}
		if after, _ := io.ReadAll(in); got != want || twin.Close || !bytes.Equal(rest, after) {
			t.Fatalf("read %+v and %q, not %+v and %q", got, rest, want, after)
		}
	})
}
