package engine

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"net/http/httputil"
	"slices"
	"strings"
	"testing"
)

// stripped returns the body that a framing finds in bytes which come so many at a time, before a hang-up.
func stripped(f framing, wire []byte, size int) (body []byte, err error) {
	for part := range slices.Chunk(slices.Clone(wire), size) {
		n, err := f.strip(part)
		body = append(body, part[:n]...)
		if err != nil {
			return body, err
		}
	}
	if _, err = f.strip(nil); err != nil {
		return body, err
	}
	return body, f.hangUp()
}

func TestABodyIsWholeOnlyIfItEndsAsItsHeadSays(t *testing.T) {
	const chunked = "200 OK\r\nTransfer-Encoding: chunked"
	for _, c := range []struct {
		head, wire, body string
		want             error
	}{
		{"200 OK", "abc", "abc", io.EOF},
		{"204 No Content", "abc", "", io.EOF},
		{"200 OK\r\nContent-Length: 0", "abc", "", io.EOF},
		{"200 OK\r\nContent-Length: 2", "abc", "ab", io.EOF},
		{"200 OK\r\nContent-Length: 4", "abc", "abc", io.ErrUnexpectedEOF},
		{"200 OK\r\nContent-Length: 9000000000000000000", "abc", "abc", io.ErrUnexpectedEOF},
		{chunked, "1\r\na\r\n0B;x=\"y\"\r\n0123456789\n\r\n1 \r\nb\r\n0\r\n\r\n", "a0123456789\nb", io.EOF},
		{chunked, "1\r\na\r\n", "a", io.ErrUnexpectedEOF},
		{chunked, "1\r\nab\r\n", "a", errChunks},
		{chunked, "1\na\n", "", errChunks},
		{chunked, "\r\n", "", errChunks},
		{chunked, "10000000000000001\r\na", "", errChunks},
		{chunked, "1;" + strings.Repeat("x", maxSizeLine), "", errChunks},
	} {
		response, err := http.ReadResponse(bufio.NewReader(strings.NewReader("HTTP/1.1 "+c.head+"\r\n\r\n")), nil)
		if err != nil {
			t.Fatal(err)
		}
		for _, size := range []int{1, 2, 3, 1 << 20} {
			if body, err := stripped(framingOf(response), []byte(c.wire), size); string(body) != c.body || err != c.want {
				t.Errorf("%q, %q by %d gives %q, %v", c.head, c.wire, size, body, err)
			}
		}
	}
}

func FuzzChunksAreReadAsTheLibraryWould(f *testing.F) {
	f.Add([]byte("1\r\na\r\n0B;x=y\r\n0123456789\n\r\n1 \r\nb\r\n0\r\n\r\n"), uint8(2))
	f.Add([]byte("f45ddddddd67800B;x=y\r\n0"), uint8(2))
	f.Add([]byte("2\r\nabc\r\n"), uint8(0))
	f.Fuzz(func(t *testing.T, wire []byte, size uint8) {
		want, wantErr := io.ReadAll(httputil.NewChunkedReader(bytes.NewReader(wire)))
		got, err := stripped(framing{state: inSize, chunked: true}, wire, int(size)+1)
		if wantErr == nil && (err != io.EOF || !bytes.Equal(got, want)) || !bytes.HasPrefix(got, want) {
			t.Errorf("got %q, %v; want %q, %v", got, err, want, wantErr)
		}
	})
}
