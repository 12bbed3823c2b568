package api

import (
	"bytes"
	"testing"
)

// Whatever follows a header is the client's, and must be left unread.
func FuzzProxyHeader(f *testing.F) {
	f.Add([]byte("PROXY TCP4 192.0.2.1 10.0.0.1 50000 443\r\nGET"))
	f.Add([]byte(proxyV2 + "\x21\x11\x00\x0c\xc0\x00\x02\x01\x0a\x00\x00\x01\xc3\x50\x01\xbbGET"))
	f.Fuzz(func(t *testing.T, data []byte) {
		all := bytes.NewReader(data)
		client, err := readProxyHeader(all)
		if err != nil {
			return
		}
		header := data[:len(data)-all.Len()]
		if again, err := readProxyHeader(bytes.NewReader(header)); err != nil || again != client {
			t.Errorf("alone, the header gives %v and %v, and not %v", again, err, client)
		}
		if _, err := readProxyHeader(bytes.NewReader(header[:len(header)-1])); err == nil {
			t.Error("a byte too many was read")
		}
	})
}
