package api_test

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/openaitest"
)

// A dribbler sends a few bytes at a time, so that the server finds parts of TLS records.
type dribbler struct{ net.Conn }

func (d dribbler) Write(b []byte) (n int, err error) {
	for ; n < len(b) && err == nil; time.Sleep(100 * time.Microsecond) {
		var more int
		more, err = d.Conn.Write(b[n:min(n+7, len(b))])
		n += more
	}
	return n, err
}

func TestRecordsThatArriveInPartsAreServed(t *testing.T) {
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		s := newTLSStage(t, api.Options{ClientTimeout: time.Minute})
		config := s.tls
		config.MaxVersion, s.tls = version, nil
		tcp, _ := s.dial("")
		conn := tls.Client(dribbler{tcp}, config)
		in := bufio.NewReader(conn)
		for _, word := range []string{"one", "two", "three"} {
			body := strings.Replace(streamed, "hi", word, 1)
			io.WriteString(conn, head(len(body))+body[:9])
			io.WriteString(conn, body[9:])
			call := await(t, s.calls)
			openaitest.To(call).Release(&link.Piece{Text: []byte(word), Finish: wire.Stop}, nil)
			if got := s.body(s.read(in)); !strings.Contains(string(call.Request.Prompt), word) || !strings.Contains(got, word) {
				t.Errorf("%s: the prompt was %s, and the answer %s", tls.VersionName(version), call.Request.Prompt, got)
			}
		}
	}
}

func TestAClientThatMakesNoHandshakeIsSentAway(t *testing.T) {
	s := newTLSStage(t, api.Options{ClientTimeout: 100 * time.Millisecond})
	s.tls = nil
	for _, sent := range []string{"", "\x16\x03\x01\x02"} {
		_, in := s.dial(sent)
		if _, err := io.ReadAll(in); err != nil {
			t.Errorf("after %q, it was not hung up on: %v", sent, err)
		}
	}

	s = newTLSStage(t, api.Options{ClientTimeout: time.Minute})
	s.tls = nil
	_, in := s.dial(head(0))
	if r := s.read(in); r.StatusCode != http.StatusBadRequest {
		t.Errorf("a cleartext request got %s", r.Status)
	}
}

func TestAClientThatOffersHTTP2GetsIt(t *testing.T) {
	s := newTLSStage(t, api.Options{})
	s.client.Transport.(*http.Transport).ForceAttemptHTTP2 = true
	if r := await(t, s.post("{")); r.ProtoMajor != 2 {
		t.Error(r.Proto)
	}
}

func TestAClientThatStopsReadingOneLargeReleaseIsASlowReader(t *testing.T) {
	withAndWithoutTLS(t, api.Options{MaxCalls: 1, ClientTimeout: 3 * time.Second}, func(s *stage) {
		s.Parallel()
		s.dial(head(len(streamed)) + streamed)
		openaitest.To(await(s.T, s.calls)).Release(&link.Piece{Text: []byte(strings.Repeat("x", 32<<20))}, nil)
		if why := await(s.T, s.cancels); why != wire.SlowReader {
			s.Error(why)
		}
	})
}

func TestAnOpenStreamKeepsNoCopyOfItsRequest(t *testing.T) {
	// Both ends hold about 13 KB together, and crypto/tls keeps 42 more once it has read a full record. The request's body, or
	// the connection's read buffer, would add at least 32.
	const streams, limit = 100, 64 << 10
	s := newTLSStage(t, api.Options{ClientTimeout: time.Minute})
	s.tls.DynamicRecordSizingDisabled = true
	body := strings.Replace(streamed, "hi", strings.Repeat("x", 40<<10), 1)
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // pools take two collections to empty
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before := heap()
	for range streams {
		s.dial(head(len(body)) + body)
		await(t, s.calls).Request.Prompt = nil // as the tap does
	}
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		if each := (heap() - before) / streams; each <= limit {
			t.Logf("each stream holds %d bytes", each)
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("each stream holds %d bytes", each)
		}
	}
}
