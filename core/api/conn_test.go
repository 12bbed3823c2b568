package api_test

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/monitor"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/lab/openaiclient"
	"github.com/tapseal/tapseal/test/support/metrictest"
	"github.com/tapseal/tapseal/test/support/openaitest"
)

// metric returns the value of a gauge or a counter that has no labels.
func metric(t *testing.T, registry *monitor.Metrics, name string) float64 {
	value, ok := metrictest.Value(registry, name)
	if !ok {
		t.Fatal("there is no ", name)
	}
	return value
}

func TestAReaderThatFallsBehindAndCatchesUpMissesNothing(t *testing.T) {
	withAndWithoutTLS(t, api.Options{ClientTimeout: time.Minute}, func(s *stage) {
		_, in := s.dial(head(len(streamed)) + streamed)
		call := await(s.T, s.calls)
		want := bytes.Repeat([]byte("more than a socket holds "), 400_000)
		openaitest.To(call).Release(&link.Piece{Text: want}, nil)
		response := s.read(in)
		for i := range 500 {
			piece := fmt.Append(nil, i, " ")
			openaitest.To(call).Release(&link.Piece{Text: piece}, nil)
			want = append(want, piece...)
		}
		openaitest.To(call).Release(&link.Piece{Finish: wire.Stop}, nil)
		if got, err := openaiclient.ReadAnswer([]byte(s.body(response))); err != nil || !got.Done || !bytes.Equal(got.Text, want) {
			s.Errorf("the stream came out changed: %v", err)
		}
	})
}

func TestBusyClientsGetTheirOwnAnswersAndLeaveNothingHeld(t *testing.T) {
	server, client := certificates()
	t.Run("http1", func(t *testing.T) { runBusyClients(t, "http://", nil, nil) })
	t.Run("http1+tls", func(t *testing.T) { runBusyClients(t, "https://", server, client) })
}

func runBusyClients(t *testing.T, scheme string, serverTLS, clientTLS *tls.Config) {
	registry := new(monitor.Metrics)
	address := openaitest.Serve(t, func(c *api.Call) (func(wire.FinishReason), error) {
		echo := func() {
			text := bytes.Split(c.Request.Prompt, []byte(`"`))[9] // the message's content
			if !c.Request.Stream {
				openaitest.To(c).Release(&link.Piece{Text: text, Finish: wire.Stop}, nil)
				return
			}
			for piece := range bytes.SplitAfterSeq(text, []byte(" ")) {
				openaitest.To(c).Release(&link.Piece{Text: piece}, nil)
				runtime.Gosched()
			}
			openaitest.To(c).Release(&link.Piece{Finish: wire.Stop}, nil)
		}
		if len(c.Request.Prompt)%2 == 0 {
			echo() // before Start returns
		} else {
			go echo()
		}
		return func(wire.FinishReason) {}, nil
	}, api.Options{Metrics: registry, TLS: serverTLS})

	var clients sync.WaitGroup
	for who := range 32 {
		clients.Go(func() {
			client := http.Client{Transport: &http.Transport{TLSClientConfig: clientTLS.Clone()}, Timeout: time.Minute}
			for i := range 30 {
				prompt := strings.Repeat(fmt.Sprint(who, "/", i, " "), i+1) + strings.Repeat("x", i%10/9*50_000+i)
				body := strings.Replace([]string{streamed, streamed, unstreamed}[i%3], "hi", prompt, 1)
				response, err := client.Post(scheme+address+path, "", strings.NewReader(body))
				if err != nil {
					t.Error(err)
					return
				}
				if i%7 != 6 { // every seventh client leaves without reading
					data, _ := io.ReadAll(response.Body)
					if got, err := openaiclient.ReadAnswer(data); err != nil || !got.Done || string(got.Text) != prompt {
						t.Errorf("client %d got the wrong answer %d: %v", who, i, err)
					}
				}
				response.Body.Close()
			}
		})
	}
	clients.Wait()
	for limit := time.Now().Add(30 * time.Second); ; time.Sleep(time.Millisecond) {
		calls, size := metric(t, registry, "tapseal_http_calls"), metric(t, registry, "tapseal_http_large_body_bytes")
		if calls == 0 && size == 0 {
			return
		} else if time.Now().After(limit) {
			t.Fatalf("%v calls and %v bytes are still held", calls, size)
		}
	}
}

// Behind a proxy that shares connections between clients, the answer to a request that was smuggled in a
// body would go to another client.
func TestTheRestOfARefusedBodyIsNeverTakenForARequest(t *testing.T) {
	const timeout, smuggled = 100 * time.Millisecond, "GET /v1/models HTTP/1.1\r\nHost: x\r\n\r\n"
	for name, start := range map[string]string{
		"plain":    head(len(smuggled)),
		"HTTP/1.0": strings.Replace(head(len(smuggled)), "1.1\r\n", "1.0\r\nConnection: keep-alive\r\nExpect: 100-continue\r\n", 1),
		"unusual":  strings.Replace(head(len(smuggled)), "Host", "Not_Plain: x\r\nHost", 1),
	} {
		s := newStage(t, api.Options{MaxCalls: 1, ClientTimeout: timeout})
		s.dial(head(len(streamed)) + streamed)
		await(t, s.calls)
		conn, in := s.dial(start)
		s.wantError(s.read(in), http.StatusTooManyRequests, "overloaded")
		time.Sleep(5 * timeout) // if this is too short, the body is merely dropped
		io.WriteString(conn, smuggled)
		conn.CloseWrite()
		if rest, _ := io.ReadAll(in); len(rest) > 0 {
			t.Errorf("%s: the body was answered with %.20q", name, rest)
		}
	}
}

// FuzzConnection sends anything down one connection. The server must end it, and
// must start no more calls than net/http's own parser finds requests in the same bytes.
func FuzzConnection(f *testing.F) {
	plain := head(len(unstreamed)) + unstreamed
	f.Add(plain+plain, uint16(len(plain)))
	f.Add(head(len(plain))+plain, uint16(len(head(len(plain)))))
	f.Add(strings.Replace(head(0), "Content-Length: 0", "Transfer-Encoding: chunked", 1)+fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(streamed), streamed)+plain, uint16(9))
	var started atomic.Int64
	address := openaitest.Serve(f, func(c *api.Call) (func(wire.FinishReason), error) {
		started.Add(1)
		openaitest.To(c).Release(&link.Piece{Text: []byte("a"), Finish: wire.Stop}, nil)
		return func(wire.FinishReason) {}, nil
	}, api.Options{})
	f.Fuzz(func(t *testing.T, data string, split uint16) {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		before, at := started.Load(), min(int(split), len(data))
		conn.SetDeadline(time.Now().Add(time.Minute))
		io.WriteString(conn, data[:at])
		io.WriteString(conn, data[at:])
		conn.(*net.TCPConn).CloseWrite()
		if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal("the server kept the connection")
		}
		requests := int64(0)
		for in := bufio.NewReader(strings.NewReader(data)); ; requests++ {
			for next, _ := in.Peek(1); len(next) > 0 && (next[0] == '\r' || next[0] == '\n'); next, _ = in.Peek(1) {
				in.Discard(1) // a server may skip these after a POST
			}
			r, err := http.ReadRequest(in)
			if err != nil || r.Body.Close() != nil {
				break
			}
		}
		if calls := started.Load() - before; calls > requests {
			t.Fatalf("%d calls from %d requests", calls, requests)
		}
	})
}

// nginx speaks HTTP/1.0 to a server unless it is told otherwise.
func TestAStreamInHTTP10HasNoChunksAndEndsWithItsConnection(t *testing.T) {
	withAndWithoutTLS(t, api.Options{}, func(s *stage) {
		request := strings.Replace(head(len(streamed)), "1.1\r\nHost: x", "1.0", 1) + streamed
		_, in := s.dial(request)
		call := await(s.T, s.calls)
		openaitest.To(call).Release(&link.Piece{Text: []byte("a")}, nil)
		response := s.read(in)
		openaitest.To(call).Release(&link.Piece{Text: []byte("b"), Finish: wire.Stop}, nil)
		got, err := openaiclient.ReadAnswer([]byte(s.body(response)))
		if err != nil || !got.Done || string(got.Text) != "ab" || response.TransferEncoding != nil {
			s.Errorf("got %+v in %v: %v", got, response.TransferEncoding, err)
		}

		conn, _ := s.dial(request)
		await(s.T, s.calls)
		conn.Close()
		if why := await(s.T, s.cancels); why != wire.ClientGone {
			s.Error(why)
		}
	})
}

func TestRequestsMayArriveCutAtAnyByte(t *testing.T) {
	s := newStage(t, api.Options{})
	requests := "HEAD /v1/models HTTP/1.1\r\nHost: x\r\n\r\n" + head(len(unstreamed)) + unstreamed + "\r\n" +
		start + "Transfer-Encoding: chunked\r\n\r\n" + strings.TrimSuffix(chunked, "\r\n") + "A-Trailer: b\r\n\r\n" + listModels
	go func() {
		for range 2 * len(requests) {
			openaitest.To(<-s.calls).Release(&link.Piece{Text: []byte("a"), Finish: wire.Stop}, nil)
		}
	}()
	conn, in := s.dial("")
	for cut := range requests {
		io.WriteString(conn, requests[:cut])
		time.Sleep(time.Millisecond) // if this is too short, the test is only more lenient
		io.WriteString(conn, requests[cut:])
		for i, want := range []int{200, 200, 200, 200} {
			r, err := http.ReadResponse(in, &http.Request{Method: []string{"HEAD", "POST", "POST", "GET"}[i]})
			if err != nil || r.StatusCode != want || (s.body(r) == "") != (i == 0) {
				t.Fatalf("cut at %d, response %d: %v, %v", cut, i, r, err)
			}
		}
	}
}

func TestAnOversizedHeadIsRefused(t *testing.T) {
	s := newStage(t, api.Options{})
	for _, size := range []int{16 << 10, 1 << 20} {
		_, in := s.dial(start + "A: " + strings.Repeat("b", size) + "\r\n\r\n")
		s.wantError(s.read(in), http.StatusRequestHeaderFieldsTooLarge, "invalid_header")
	}
}

func TestARequestMayFollowALargeOneAtOnce(t *testing.T) {
	withAndWithoutTLS(t, api.Options{}, func(s *stage) {
		large := unstreamed + strings.Repeat(" ", 1<<20)
		_, in := s.dial(head(len(large)) + large + listModels)
		openaitest.To(await(s.T, s.calls)).Release(&link.Piece{Text: []byte("a"), Finish: wire.Stop}, nil)
		for range 2 {
			if r := s.read(in); r.StatusCode != http.StatusOK || s.body(r) == "" {
				s.Fatal(r.Status)
			}
		}
	})
}
