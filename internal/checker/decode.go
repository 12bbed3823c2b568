package checker

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"io"
	"net/http"
	"regexp"
	"strings"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/zstd"

	"github.com/tapseal/tapseal/core/openai"
)

// This file undoes what an ordinary front may do to a tap's response, as a customer's library would.

// decompress returns a response's decoded body. Package http does that only if the request had no Accept-Encoding of its
// own, which offered has. Any other coding is left as it is, since a library that lacks it reads the body as text.
func decompress(response *http.Response, offered string) (io.ReadCloser, error) {
	body := bufio.NewReader(response.Body)
	if _, err := body.Peek(1); err == io.EOF {
		return http.NoBody, nil
	} else if err != nil {
		return nil, err
	}
	coding := strings.ToLower(response.Header.Get("Content-Encoding"))
	if !strings.Contains(strings.ToLower(offered), coding) {
		coding = ""
	}
	switch coding {
	case "gzip":
		return gzip.NewReader(body)
	case "deflate":
		return zlib.NewReader(body)
	case "br":
		return io.NopCloser(brotli.NewReader(body)), nil
	case "zstd":
		const window = 8 << 20 // the most that HTTP allows
		decoder, err := zstd.NewReader(body, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(window))
		if err != nil {
			return nil, err
		}
		return decoder.IOReadCloser(), nil
	}
	return io.NopCloser(body), nil
}

var usageComment = regexp.MustCompile(`^` + openai.UsageComment + `[!-~]+ \d+ \d+ \d+ [ -~]+ \d+\n\n$`)

// withoutUsage returns a stream less the comments that a tap adds for a meter. No receipt covers those, and no client
// takes them for text.
func withoutUsage(stream []byte) (rest []byte) {
	if !bytes.Contains(stream, []byte(openai.UsageComment)) {
		return stream
	}
	for event := range bytes.SplitAfterSeq(stream, []byte("\n\n")) {
		if !usageComment.Match(event) {
			rest = append(rest, event...)
		}
	}
	return rest
}
