package api_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/monitor"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/lineartest"
	"github.com/tapseal/tapseal/test/support/metrictest"
	"github.com/tapseal/tapseal/test/support/openaitest"
)

const (
	start      = "POST " + path + " HTTP/1.1\r\nHost: x\r\n"
	listModels = "GET /v1/models HTTP/1.1\r\nHost: x\r\n\r\n"
)

var chunked = fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(unstreamed), unstreamed)

func awaitMetric(t *testing.T, registry *monitor.Metrics, name string, want float64) {
	t.Helper()
	for limit := time.Now().Add(30 * time.Second); ; time.Sleep(time.Millisecond) {
		if got, registered := metrictest.Value(registry, name); registered && got == want { // The server starts in the background.
			return
		} else if time.Now().After(limit) {
			t.Fatalf("%s is %v, want %v", name, metric(t, registry, name), want)
		}
	}
}

func TestARequestWithTwoLengthsClosesItsConnection(t *testing.T) {
	length := fmt.Sprintf("Content-Length: %d\r\n", len(unstreamed))
	const encoding = "Transfer-Encoding: chunked\r\n"
	requests := []string{
		start + length + encoding + "\r\n" + chunked,
		start + encoding + length + "\r\n" + chunked,
		start + length + "transfer-encoding:\r\n chunked\r\n\r\n" + chunked,
		start + length + "A: b\r\n\t" + encoding + "\r\n" + unstreamed,
		start + length + "A: b\r\n \r\n" + encoding + "\r\n" + chunked,
		start + length + "A: b\n" + encoding + "\r\n" + chunked,
		start + length + "Transfer-Encoding : chunked\r\n\r\n" + unstreamed,
		start + length + length + "\r\n" + unstreamed,
		start + length + "Content-Length: 1\r\n\r\n" + unstreamed,
		"GET /v1/models HTTP/1.1\r\nHost: x\r\n" + length + encoding + "\r\n" + chunked,
	}
	withAndWithoutTLS(t, api.Options{ClientTimeout: time.Minute}, func(s *stage) {
		for _, request := range requests {
			for _, afterAnother := range []bool{false, true} {
				conn, in := s.dial("")
				if afterAnother {
					io.WriteString(conn, listModels)
					s.body(s.read(in))
				}
				io.WriteString(conn, request+listModels)
				conn.SetReadDeadline(time.Now().Add(10 * time.Second))
				got, err := io.ReadAll(in)
				if !strings.HasPrefix(string(got), "HTTP/1.1 400 ") || strings.Count(string(got), "HTTP/1.1 ") != 1 || len(s.calls) > 0 {
					s.Fatalf("%q got %q, and %d calls: %v", request, got, len(s.calls), err)
				}
			}
		}
	})
}

func TestHTTP10KeepsNoConnectionSinceItsTransferEncodingIsIgnored(t *testing.T) {
	s := newStage(t, api.Options{})
	_, in := s.dial("GET /v1/models HTTP/1.0\r\nConnection: keep-alive\r\nTransfer-Encoding: chunked\r\n\r\n" + listModels)
	s.body(s.read(in))
	if _, err := http.ReadResponse(in, nil); err == nil {
		t.Error("what a proxy could take for the body was answered")
	}
}

func TestRequestsWithOneLengthEachShareAConnection(t *testing.T) {
	s := newStage(t, api.Options{})
	plain := start + fmt.Sprintf("Content-Length-Hint: 1\r\nContent-Length: %d\r\n\r\n%s", len(unstreamed), unstreamed)
	_, in := s.dial(strings.Repeat(start+"Transfer-Encoding: chunked\r\n\r\n"+chunked+plain, 2))
	for range 4 {
		openaitest.To(await(t, s.calls)).Release(&link.Piece{Text: []byte("a"), Finish: wire.Stop}, nil)
		if r := s.read(in); r.StatusCode != http.StatusOK || r.Close || s.body(r) == "" {
			t.Fatal(r.Status, r.Header)
		}
	}
}

// The server asks for the next tick from the goroutine that is to wait for it, so the test can hold that goroutine.
func TestUnderAScheduleEveryResponseOfTheServersOwnWaitsForOneTick(t *testing.T) {
	waiting, tick := make(chan struct{}, 100), make(chan struct{})
	options := api.Options{ClientTimeout: time.Minute, UntilTick: func() time.Duration {
		waiting <- struct{}{}
		select {
		case <-tick:
		case <-time.After(time.Minute): // the test has failed
		}
		return 0
	}}
	wantHeld := func(s *stage, name string, responses <-chan *http.Response) {
		s.Helper()
		select {
		case <-waiting:
		case r := <-responses:
			s.Errorf("%q got %s before a tick", name, r.Status)
			return
		}
		time.Sleep(5 * time.Millisecond) // if this is too short, the test is only more lenient
		if len(responses) > 0 {
			s.Errorf("%q was answered while the server waited for a tick", name)
		}
		tick <- struct{}{}
		await(s.T, responses)
	}
	withAndWithoutTLS(t, options, func(s *stage) {
		for _, request := range []string{
			head(1) + "{",
			head(len(unstreamed)) + strings.Replace(unstreamed, "nano", "none", 1),
			head(openai.MaxBody + 1),
			start + "Origin: a\r\nContent-Length: 1\r\n\r\n{",
			start + "Expect: more\r\n\r\n",
			start + "Content-Length: 1\r\nContent-Length: 1\r\n\r\n{",
			listModels,
			"GET /elsewhere HTTP/1.1\r\nHost: x\r\n\r\n",
			"OPTIONS * HTTP/1.1\r\nHost: x\r\n\r\n",
			"OPTIONS " + path + " HTTP/1.1\r\nHost: x\r\nOrigin: a\r\n\r\n",
			"complete nonsense\r\n\r\n",
		} {
			_, in := s.dial(request)
			wantHeld(s, request, nextResponse(in))
		}
		_, in := s.dial(listModels + "complete nonsense\r\n\r\n")
		wantHeld(s, listModels, nextResponse(in))
		wantHeld(s, "nonsense after a request", nextResponse(in))
		_, in = s.dial(start + "Expect: 100-continue\r\nContent-Length: 1\r\n\r\n{")
		wantHeld(s, "an expectation", nextResponse(in))
		wantHeld(s, "its body", nextResponse(in))
	})
	overEachProtocol(t, options, func(s *stage) {
		wantHeld(s, "{", s.post("{"))

		// The backend keeps to the schedule itself, so its answers and its errors wait for nothing more.
		answered := s.post(unstreamed, "Origin", "a")
		openaitest.To(await(s.T, s.calls)).Release(&link.Piece{Text: []byte("a"), Finish: wire.Stop}, nil)
		s.body(await(s.T, answered))
		refused := s.post(unstreamed, "Origin", "a")
		openaitest.To(await(s.T, s.calls)).Fail(openai.ErrOverloaded)
		s.wantError(await(s.T, refused), http.StatusTooManyRequests, "overloaded")
	})
}

// nextResponse reads a whole response in the background.
func nextResponse(in *bufio.Reader) <-chan *http.Response {
	done := make(chan *http.Response, 1)
	go func() {
		if r, err := http.ReadResponse(in, nil); err == nil {
			io.Copy(io.Discard, r.Body)
			done <- r
		}
	}()
	return done
}

func TestLargeRequestsHoldUpNoSmallOneAndCostNothingOnceTheirClientsHaveLeft(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2)) // which makes one place for large requests
	const left = 5
	large := strings.Replace(unstreamed, "hi", strings.Repeat("x", 1<<20), 1)
	var started atomic.Int64
	entered, proceed := make(chan struct{}, 1+left), make(chan struct{})
	registry := new(monitor.Metrics)
	s := &stage{T: t, address: openaitest.Serve(t, func(c *api.Call) (func(wire.FinishReason), error) {
		if len(c.Request.Prompt) > 1<<20 {
			started.Add(1)
			entered <- struct{}{}
			<-proceed
		}
		return nil, openai.ErrUnavailable
	}, api.Options{Metrics: registry})}
	defer close(proceed)

	s.dial(head(len(large)) + large)
	await(t, entered)
	var conns []rawConn
	for range left {
		conn, _ := s.dial(head(len(large)) + large)
		conns = append(conns, conn)
	}
	awaitMetric(t, registry, "tapseal_http_calls", 1+left)
	_, in := s.dial(head(len(unstreamed)) + unstreamed)
	s.wantError(s.read(in), http.StatusServiceUnavailable, "unavailable")
	for _, conn := range conns {
		conn.Close()
	}
	awaitMetric(t, registry, "tapseal_http_calls", 1)
	if n := started.Load(); n != 1 {
		t.Errorf("%d large requests were started", n)
	}
}

func TestClientsCannotTakeEveryFileDescriptor(t *testing.T) {
	registry := new(monitor.Metrics)
	s := newStage(t, api.Options{MaxConns: 2, Metrics: registry})
	general, in := s.dial(listModels)
	s.body(s.read(in))
	short, _ := s.dial("")
	awaitMetric(t, registry, "tapseal_http_connections", 2)
	_, in = s.dial(listModels)
	if _, err := http.ReadResponse(in, nil); err == nil {
		t.Error("a third connection was served")
	}
	general.Close()
	short.Close()
	awaitMetric(t, registry, "tapseal_http_connections", 0)
	_, in = s.dial(listModels)
	s.body(s.read(in))
}

// converse returns a function that sends bytes down a new connection, and returns when the server has dealt with them all.
func converse(t testing.TB) func([]byte) {
	address := openaitest.Serve(t, func(c *api.Call) (func(wire.FinishReason), error) {
		openaitest.To(c).Release(&link.Piece{Text: []byte("a"), Finish: wire.Stop}, nil)
		return func(wire.FinishReason) {}, nil
	}, api.Options{})
	return func(data []byte) {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			panic(err)
		}
		defer conn.Close()
		conn.(*net.TCPConn).SetLinger(0) // or the machine would run out of ports
		go func() {
			conn.Write(data)
			conn.(*net.TCPConn).CloseWrite()
		}()
		// After an HTTP/2 error, the server does nothing for a second before it hangs up.
		goAway := []byte(http2Frame(7, 0, 0, "12345678")[:9])
		for buffer := make([]byte, 32<<10); ; {
			n, err := conn.Read(buffer)
			if err != nil || bytes.Contains(buffer[:n], goAway) {
				return
			}
		}
	}
}

// http2Frame returns a frame of HTTP/2 with a short payload.
func http2Frame(kind, flags, stream byte, payload string) string {
	return string([]byte{0, 0, byte(len(payload)), kind, flags, 0, 0, 0, stream}) + payload
}

var conversations = []string{
	start + "A: b\r\nContent-Length: 1\r\n\r\n{",
	"GET /v1/models/a?b HTTP/1.1\r\nHost: x\r\nConnection: a,\r\n b\r\n\r\n",
	start + "Transfer-Encoding: chunked\r\n\r\n1;a\r\n \r\n0\r\nA: b\r\n\r\n",
	// Settings, a ping, headers with a continuation, and data.
	"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + http2Frame(4, 0, 0, "") + http2Frame(6, 0, 0, "12345678") +
		http2Frame(1, 0, 1, "\x83\x86\x04\x0d/v1/responses") + http2Frame(9, 0, 1, "\x01\x01x") + http2Frame(9, 4, 1, "") +
		http2Frame(0, 0, 1, " ") + http2Frame(0, 1, 1, `{"model":"nano","input":"a"}`),
}

func TestAConnectionCostsAFixedTimeForEachByte(t *testing.T) {
	for _, example := range conversations {
		lineartest.Check(t, []byte(example), converse(t))
	}
}

func FuzzTimeOfAConnection(f *testing.F) {
	var seeds [][]byte
	for _, example := range conversations {
		seeds = append(seeds, []byte(example))
	}
	lineartest.Fuzz(f, converse(f), seeds...)
}
