package api

import (
	"bufio"
	"cmp"
	"net/http"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
)

const (
	requestLine  = "POST /v1/responses?a=b HTTP/1.1\r\n"
	plainHeaders = "Host: x\r\ncontent-length:  2 \r\n"
)

var heads = map[string]bool{
	plainHeaders: true,
	plainHeaders + "Connection: Keep-Alive\r\nAuthorization: Bearer a\r\nTapseal-Receipts:\r\nX-Stainless-OS: b\r\n": true,
	plainHeaders + "x-api-key:\r\nX-API-Key: a\r\nX-Api-Key: b\r\n":                                                  true,
	plainHeaders + "Connection: a, Close\r\nOrigin: http://a\r\nExpect: 100-continue\r\n":                            true,
	plainHeaders + "Not_Plain:\té\r\nUser-Agent: ai-sdk/5\r\n":                                                       true,
	"Host: x\r\n": true,
	"Host: x\r\nTransfer-Encoding: Chunked\r\n": true,

	"Content-Length: 2\r\n":                                                   false,
	"Host: x\r\nContent-Length: +2\r\n":                                       false,
	"Host: x\r\nContent-Length: 2, 2\r\n":                                     false,
	"Host: x\r\nContent-Length: 18446744073709551618\r\n":                     false,
	"Host: x\r\nTransfer-Encoding: gzip, chunked\r\n":                         false,
	"Host: x\r\nTransfer-Encoding: chun\u212aed\r\n":                          false,
	"Host: x\r\nTransfer-Encoding: chunked\r\nTransfer-Encoding: chunked\r\n": false,
	plainHeaders + "Host: y\r\n":                                              false,
	plainHeaders + "Content-Length: 2\r\n":                                    false,
	plainHeaders + "Transfer-Encoding: chunked\r\n":                           false,
	plainHeaders + "Transfer-Encoding : chunked\r\n":                          false,
	plainHeaders + "A: b\nTransfer-Encoding: c\r\n":                           false,
	plainHeaders + "A: b\rC: d\r\n":                                           false,
	plainHeaders + " folded: a\r\n":                                           false,
}

func TestOnlyAnUnambiguousHeadIsAccepted(t *testing.T) {
	for headers, want := range heads {
		if _, ok := parseHead(requestLine + headers + "\r\n"); ok != want {
			t.Errorf("%q: accepted is %v", headers, ok)
		}
	}
}

// FuzzHead holds that net/http reads every head that we accept as we do, and ends it in the same place.
func FuzzHead(f *testing.F) {
	for headers := range heads {
		f.Add(requestLine + headers)
		f.Add("GET http://x/v1/models/%41 HTTP/1.0\r\n" + headers)
	}
	f.Fuzz(func(t *testing.T, request string) {
		text, _, _ := strings.Cut(request+endOfHead, endOfHead)
		got, ok := parseHead(text + endOfHead)
		if !ok || got.method == http.MethodConnect { // net/http reads its target in another way, and we refuse that method
			return
		}
		in := bufio.NewReader(strings.NewReader(text + endOfHead))
		twin, err := http.ReadRequest(in)
		if err != nil {
			t.Fatal(err)
		}
		first := func(name string) string { return cmp.Or(twin.Header.Values(name)...) }
		old := twin.ProtoMinor == 0
		want := head{
			form: form{method: twin.Method, fromPage: twin.Header["Origin"] != nil, old: old, closing: twin.Close || old},
			path: twin.URL.Path, length: int(twin.ContentLength), agent: first("User-Agent"), receipts: first(openai.ReceiptsHeader),
			awaitsContinue: got.awaitsContinue, forwarded: got.forwarded, fetches: got.fetches, host: twin.Host,
		}
		if twin.URL.Host != "" { // net/http then drops the header
			want.host = got.host
		}
		for i, name := range link.HeaderNames {
			want.headers[i] = first(name)
		}
		if got != want || in.Buffered() > 0 {
			t.Fatalf("read %+v, not %+v with %d bytes left", got, want, in.Buffered())
		}
	})
}
