package api_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/monitor"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/knownbug"
	"github.com/tapseal/tapseal/test/support/openaitest"
	"github.com/tapseal/tapseal/test/support/sim"
)

func answerWith(call *api.Call, size int) {
	openaitest.To(call).Release(&link.Piece{Text: bytes.Repeat([]byte("a"), size), Finish: wire.Stop}, nil)
}

func TestBytesThatCrossAClosingDoNotResetItsAnswer(t *testing.T) {
	t.Parallel()
	registry := new(monitor.Metrics)
	s := newStage(t, api.Options{Metrics: registry})
	conn, in := s.dial(strings.Replace(head(len(unstreamed)), "Host: x", "Host: x\r\nConnection: close", 1) + unstreamed)
	answerWith(await(t, s.calls), 400_000) // more than the client's kernel takes, and less than the server's
	awaitMetric(t, registry, "tapseal_http_calls", 0)
	io.WriteString(conn, head(len(unstreamed))+unstreamed)
	s.body(s.read(in))
	if _, err := in.ReadByte(); err != io.EOF || len(s.calls) > 0 {
		t.Errorf("after the answer came %v, and %d calls", err, len(s.calls))
	}
	conn.Close()
	awaitMetric(t, registry, "tapseal_http_connections", 0)
}

// onFakeClock starts a server on a simulated network. It returns a function that connects to it.
func onFakeClock(ctx context.Context, t *testing.T, o api.Options) (dial func(string) net.Conn, calls chan *api.Call, ended chan error) {
	return onFakeClockAt(ctx, t, "127.0.0.1", o)
}

func onFakeClockAt(ctx context.Context, t *testing.T, ip string, o api.Options) (dial func(string) net.Conn, calls chan *api.Call, ended chan error) {
	network := sim.NetworkOf(t)
	address, machine := network.FreeAddr(), network.Add("machine", "").NewProcess()
	machine.SetIP(net.ParseIP(ip))
	l, err := machine.Listen(address)
	if err != nil {
		t.Fatal(err)
	}
	calls, ended = make(chan *api.Call, 10), make(chan error, 1)
	go func() {
		ended <- api.Serve(ctx, l, openaitest.Backend(func(c *api.Call) (func(wire.FinishReason), error) {
			calls <- c
			return func(wire.FinishReason) {}, nil
		}), o)
	}()
	return func(first string) net.Conn {
		conn, err := machine.Dial(t.Context(), address)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		io.WriteString(conn, first)
		return conn
	}, calls, ended
}

// The simulated network takes a whole answer at once, as a balancer's kernel does.
func TestADrainWaitsForAnAnswerThatABalancerMayHold(t *testing.T) {
	for name, c := range map[string]struct {
		size        int
		closes      time.Duration // when the client does, if ever
		least, most time.Duration // that the drain takes
	}{
		"until its client closes":           {2 << 20, 100 * time.Second, 100 * time.Second, 103 * time.Second},
		"for a time that fits its size":     {2 << 20, 0, 158 * time.Second, 162 * time.Second},
		"but not for one that passes as is": {1000, 0, 0, 12 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				ctx, stop := context.WithCancel(t.Context())
				defer stop()
				dial, calls, ended := onFakeClock(ctx, t, api.Options{Drain: 15 * time.Minute})
				io.ReadAll(dial("GET /health/haproxy HTTP/1.0\r\n\r\n"))
				conn := dial(head(len(unstreamed)) + unstreamed)
				answerWith(await(t, calls), c.size)
				began := time.Now()
				stop()
				if c.closes > 0 {
					time.Sleep(c.closes)
					if len(ended) > 0 {
						t.Error("the server has gone, and its client has read nothing")
					}
					io.ReadAll(conn) // which ends only because the server has shut its end
					conn.Close()
				}
				<-ended
				if took := time.Since(began); took < c.least || took > c.most {
					t.Errorf("the drain took %v", took)
				}
			})
		})
	}
}

func TestADrainWaitsForABalancerWhoseAddressIsNotPrivate(t *testing.T) {
	for name, o := range map[string]api.Options{"that polls": {}, "that does not": {Linger: time.Second}} {
		t.Run(name, func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				ctx, stop := context.WithCancel(t.Context())
				defer stop()
				o.Drain = 15 * time.Minute
				dial, calls, ended := onFakeClockAt(ctx, t, "100.64.0.1", o)
				if o.Linger == 0 {
					io.ReadAll(dial("GET /health/haproxy HTTP/1.0\r\n\r\n"))
				}
				conn := dial(head(len(unstreamed)) + unstreamed)
				answerWith(await(t, calls), 2<<20)
				stop()
				time.Sleep(100 * time.Second)
				if len(ended) > 0 {
					t.Error("the server has gone, and its client has read nothing")
				}
				conn.Close()
				<-ended
			})
		})
	}
}

// Node's own client lets a paused stream's window fill, and goes on using the connection.
func TestARequestThatIsPutOffDoesNotWaitForAPausedStream(t *testing.T) {
	for name, recovers := range map[string]bool{"while the server fails": false, "once it serves again": true} {
		t.Run(name, func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				var failing atomic.Bool
				dial, calls, _ := onFakeClock(t.Context(), t, api.Options{Balanced: true, Serves: func() bool { return !failing.Load() }})
				conn := dial(http2.ClientPreface)
				node := greet(t, conn, conn)
				node.post(1, unstreamed)
				answerWith(await(t, calls), 100_000)
				failing.Store(true)
				time.Sleep(5 * time.Second)
				node.post(3, unstreamed)
				time.Sleep(10 * time.Millisecond)
				failing.Store(!recovers)
				conn.SetReadDeadline(time.Now().Add(10 * time.Second))
				for told := false; !told; {
					frame, err := node.ReadFrame()
					if err != nil {
						t.Fatalf("got %v; want word to send stream 3 again", err)
					}
					away, ok := frame.(*http2.GoAwayFrame)
					told = ok && away.LastStreamID == 1
				}
				conn.SetReadDeadline(time.Now().Add(10 * time.Second))
				node.WriteWindowUpdate(0, 1<<20)
				node.WriteWindowUpdate(1, 1<<20)
				node.awaitEnds(1)
			})
		})
	}
}

// The client will make room in its window, and that would reset a closed socket, with all that a balancer holds.
func TestAnHTTP2ClientMayPauseForLongOverAnAnswerThatABalancerHolds(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		registry := new(monitor.Metrics)
		dial, calls, _ := onFakeClock(t.Context(), t, api.Options{Metrics: registry})
		conn := dial(http2.ClientPreface)
		c := greet(t, conn, conn, window(1<<20))
		c.WriteWindowUpdate(0, 1<<20)
		c.post(1, unstreamed)
		answerWith(await(t, calls), 500_000)
		for _, open := range []float64{1, 0} {
			time.Sleep(50 * time.Minute)
			if got := metric(t, registry, "tapseal_http_connections"); got != open {
				t.Errorf("%v connections are open, want %v", got, open)
			}
		}
	})
}

// nginx closes the client's connection as soon as the server has shut its end.
func TestAConnectionIsNotIdleWhileABalancerMayHoldItsAnswer(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		dial, calls, _ := onFakeClock(t.Context(), t, api.Options{})
		conn := dial(http2.ClientPreface)
		c := greet(t, conn, conn, window(1<<20))
		c.WriteWindowUpdate(0, 1<<20)
		c.post(1, unstreamed)
		answerWith(await(t, calls), 500_000)
		time.Sleep(50 * time.Minute)
		conn.SetDeadline(time.Now().Add(time.Second))
		if _, err := io.ReadAll(conn); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("the server has shut its end: %v", err)
		}
	})
}

func TestARefusedBodyIsDiscardedForAsLongAsItComesWell(t *testing.T) {
	for name, request := range map[string]string{
		"if the connection closes": head(100 << 20),
		"if it stays open":         strings.Replace(head(100<<20), path, "/elsewhere", 1),
	} {
		t.Run(name, func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				registry := new(monitor.Metrics)
				dial, _, _ := onFakeClock(t.Context(), t, api.Options{Metrics: registry})
				conn := dial(request)
				for _, stage := range []struct{ bytesASecond, open int }{{40 << 10, 1}, {0, 0}} {
					for range 30 {
						conn.Write(make([]byte, stage.bytesASecond))
						time.Sleep(time.Second)
					}
					if open := metric(t, registry, "tapseal_http_connections"); int(open) != stage.open {
						t.Errorf("at %d bytes a second, %v connections are open", stage.bytesASecond, open)
					}
				}
			})
		})
	}
}

func TestAFailingServerAnswersANewConnectionsFirstRequest(t *testing.T) {
	withTenant(t, func(c *tenant) {
		c.pollHealth()
		conn, err := c.dial()
		if err != nil {
			c.t.Fatal(err)
		}
		defer conn.Close()
		time.Sleep(time.Second / 10)
		c.failing.Store(true)
		time.Sleep(2 * time.Second)
		io.WriteString(conn, head(len(streamed))+streamed)
		if r, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil || r.StatusCode != http.StatusServiceUnavailable || !r.Close {
			c.t.Errorf("got %v and %v", r, err)
		}
	})
}

func TestPythonsClientLeavesAFailingServerThoughItHasAStreamOpen(t *testing.T) {
	withTenant(t, func(c *tenant) {
		c.pollHealth()
		conn, err := c.dial()
		if err != nil {
			c.t.Fatal(err)
		}
		defer conn.Close()
		io.WriteString(conn, http2.ClientPreface)
		python := greet(c.t, conn, conn,
			http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: 100}, http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: 65536})
		c.slow.Store(true)
		python.post(1, streamed)
		python.wantStatus(1, http.StatusOK)
		next[*http2.DataFrame](python)
		c.failing.Store(true)
		time.Sleep(5 * time.Second)
		python.wantSilence() // A client that asks for nothing more may wait for the server to recover.
		python.post(3, streamed)
		if f := next[*http2.DataFrame](python); f.StreamID != 1 || !f.StreamEnded() || !bytes.Contains(f.Data(), []byte(`"error"`)) {
			c.t.Errorf("got %v: %s", f, f.Data())
		}
		for frame, err := python.ReadFrame(); ; frame, err = python.ReadFrame() {
			if away, ok := frame.(*http2.GoAwayFrame); ok && away.LastStreamID == 1 {
				return
			} else if _, ping := frame.(*http2.PingFrame); !ping {
				c.t.Fatalf("got %v and %v; want word to send stream 3 again", frame, err)
			}
		}
	})
}

func TestADrainSendsUndiciNoGoAwayWhileItHasAStream(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		dial, calls, _ := onFakeClock(ctx, t, api.Options{Drain: time.Minute, Linger: time.Second})
		conn := dial(http2.ClientPreface)
		undici := greet(t, conn, conn, http2.Setting{ID: http2.SettingEnablePush}, window(256<<10))
		undici.post(1, unstreamed)
		call := await(t, calls)
		stop()
		time.Sleep(2 * time.Second)
		answerWith(call, 1)
		frame, err := undici.ReadFrame()
		if _, away := frame.(*http2.GoAwayFrame); away {
			err = errors.New("GOAWAY came first")
		}
		knownbug.Shows(t, err, "GOAWAY came first")
	})
}

// dialWide returns a client whose windows never hold the server back.
func (s *stage) dialWide() *framedClient {
	c := s.dialHTTP2(window(1 << 30))
	c.WriteWindowUpdate(0, 1<<30)
	return c
}

// awaitEnds reads until so many streams have ended, none of them by a reset.
func (c *framedClient) awaitEnds(streams int) {
	c.t.Helper()
	for streams > 0 {
		frame, err := c.ReadFrame()
		if _, reset := frame.(*http2.RSTStreamFrame); err != nil || reset {
			c.t.Fatalf("with %d streams left, got %v and %v", streams, frame, err)
		} else if data, ok := frame.(*http2.DataFrame); ok && data.StreamEnded() {
			streams--
		}
	}
}

// This client reads nothing until it has written all, as httpx does. Each of its answers is one write.
func TestAConnectionIsReadWhileItCannotBeWrittenAndKeepsItsLastAnswers(t *testing.T) {
	t.Parallel()
	s := newStage(t, api.Options{ClientTimeout: time.Second})
	c, id := s.dialWide(), uint32(1)
	for ; id < 480; id += 2 {
		c.post(id, unstreamed)
		answerWith(await(t, s.calls), 60_000)
	}
	time.Sleep(3 * time.Second)
	c.awaitEnds(240)
}

func TestStreamsTakeTurnsAtTheConnectionsWindow(t *testing.T) {
	s := newStage(t, api.Options{ClientTimeout: time.Minute})
	c := s.dialHTTP2(window(1 << 30))
	c.post(1, unstreamed)
	answerWith(await(t, s.calls), 1<<20)
	c.wantStatus(1, 200)
	for read := 0; read < 65535; {
		read += len(next[*http2.DataFrame](c).Data())
	}
	c.headers(3, true, ":method", "GET", ":scheme", "http", ":path", "/health")
	c.wantStatus(3, 200)
	for range 2 {
		c.WriteWindowUpdate(0, 100)
		if next[*http2.DataFrame](c).StreamID == 3 {
			return
		}
	}
	t.Error("the download took all of the window")
}

func TestOneStreamsHeadersEndNoOther(t *testing.T) {
	for name, field := range map[string]hpack.HeaderField{
		"one of 17,000 bytes":   {Name: "cookie", Value: strings.Repeat("a", 17_000)},
		"one of 50,000":         {Name: "cookie", Value: strings.Repeat("~", 50_000)},
		"one of a megabyte":     {Name: "cookie", Value: strings.Repeat("a", 1<<20)},
		"a bad one before more": {Name: "Capital", Value: "a"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, api.Options{})
			c := s.dialHTTP2()
			c.post(1, unstreamed)
			call := await(t, s.calls)
			c.block.Reset()
			c.block.WriteString("\x83\x86\x04\x0d/v1/responses")
			c.encoder.WriteField(field)
			if field.Name == "Capital" {
				c.encoder.WriteField(hpack.HeaderField{Name: "cookie", Value: strings.Repeat("~", 20_000)})
			}
			first := c.block.Next(16 << 10)
			c.WriteHeaders(http2.HeadersFrameParam{StreamID: 3, BlockFragment: first, EndHeaders: c.block.Len() == 0})
			for c.block.Len() > 0 {
				part := c.block.Next(16 << 10)
				c.WriteContinuation(3, c.block.Len() == 0, part)
			}
			c.WriteData(3, true, []byte("{}"))
			c.wantStatus(3, http.StatusRequestHeaderFieldsTooLarge)
			answerWith(call, 1)
			c.awaitEnds(2)
		})
	}
}
