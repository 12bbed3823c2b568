package api_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/openaitest"
)

// draining returns a client, and its one call, of a server that has just been told to stop.
func draining(t *testing.T, settings ...http2.Setting) (_ *framedClient, _ *api.Call, ended chan error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	calls, ended := make(chan *api.Call, 1), make(chan error, 1)
	go func() {
		ended <- api.Serve(ctx, l, openaitest.Backend(func(c *api.Call) (func(wire.FinishReason), error) {
			calls <- c
			return func(wire.FinishReason) {}, nil
		}), api.Options{Drain: time.Minute, Linger: time.Nanosecond})
	}()
	c := (&stage{T: t, address: l.Addr().String()}).dialHTTP2(settings...)
	c.post(1, unstreamed)
	return c, await(t, calls), ended
}

func TestADrainWaitsUntilALargeAnswerHasArrived(t *testing.T) {
	t.Parallel()
	c, call, ended := draining(t, window(1<<20))
	c.WriteWindowUpdate(0, 1<<20)
	openaitest.To(call).Release(&link.Piece{Text: bytes.Repeat([]byte("a"), 70_000), Finish: wire.Stop}, nil)
	select {
	case <-ended:
		t.Fatal("the server has gone, and its client has read nothing")
	case <-time.After(3 * time.Second):
	}
	for frame, err := c.ReadFrame(); err == nil; frame, err = c.ReadFrame() {
		if ping, ok := frame.(*http2.PingFrame); ok {
			c.WritePing(true, ping.Data)
		}
	}
	await(t, ended)
}

func TestHTTPXIsKnownByItsSettings(t *testing.T) {
	t.Parallel()
	c, call, _ := draining(t,
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: 100}, http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: 65536})
	time.Sleep(time.Second / 2) // Any other client is sent GOAWAY by now.
	openaitest.To(call).Release(&link.Piece{Finish: wire.Stop}, nil)
	c.wantStatus(1, 200)
}

// Python's client fails on any frame after that.
func TestHTTPXIsSentNothingAfterGoAway(t *testing.T) {
	t.Parallel()
	c, call, _ := draining(t, window(1<<20), http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: 100},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: 65536})
	c.WriteWindowUpdate(0, 1<<20)
	time.Sleep(time.Second / 2)
	openaitest.To(call).Release(&link.Piece{Text: bytes.Repeat([]byte("a"), 70_000), Finish: wire.Stop}, nil)
	sentAway := false
	for frame, err := c.ReadFrame(); err == nil; frame, err = c.ReadFrame() {
		if ping, ok := frame.(*http2.PingFrame); ok && sentAway {
			t.Fatal("it got a ping")
		} else if ok {
			c.WritePing(true, ping.Data)
		}
		sentAway = sentAway || frame.Header().Type == http2.FrameGoAway
	}
	if !sentAway {
		t.Error("it was not sent away")
	}
}

// A proxy carries many users' requests on one connection, and does not mind GOAWAY.
func TestOneUsersHeaderDoesNotKeepAProxyOnADrainingServer(t *testing.T) {
	t.Parallel()
	s, stop := stoppable(t, nil, api.Options{})
	c := s.dialHTTP2()
	c.begin(1, "user-agent", "OpenAI/Python 3.80.0")
	c.WriteData(1, true, []byte(unstreamed))
	await(t, s.calls)
	stop()
	c.conn.SetDeadline(time.Now().Add(10 * time.Second)) // long before the drain ends
	next[*http2.GoAwayFrame](c)
}

// stoppable returns a server with a long drain, whose peers all seem to be at one address unless that is nil.
func stoppable(t *testing.T, peer net.IP, o api.Options) (_ *stage, stop func()) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s := &stage{T: t, address: l.Addr().String(), calls: make(chan *api.Call, 100)}
	if peer != nil {
		l = disguising{l, peer}
	}
	ctx, stop := context.WithCancel(t.Context())
	o.Drain, o.Linger = 20*time.Second, time.Nanosecond
	go api.Serve(ctx, l, openaitest.Backend(func(c *api.Call) (func(wire.FinishReason), error) {
		s.calls <- c
		return func(wire.FinishReason) {}, nil
	}), o)
	return s, stop
}

type disguising struct {
	net.Listener
	peer net.IP
}

type disguised struct {
	*net.TCPConn
	peer net.IP
}

func (l disguising) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return disguised{c.(*net.TCPConn), l.peer}, nil
}

func (c disguised) RemoteAddr() net.Addr { return &net.TCPAddr{IP: c.peer, Port: 1} }

func TestWhoMayCloseADrainingServersPortByARequestUnderAnotherName(t *testing.T) {
	t.Parallel()
	private, public := net.IPv4(10, 0, 0, 7), net.IPv4(192, 0, 2, 1)
	var all sync.WaitGroup
	for name, c := range map[string]struct {
		peer                           net.IP
		balanced, polled, asks, closes bool
	}{
		"a balancer":                          {private, false, false, true, true},
		"a stranger":                          {public, false, false, true, false},
		"nobody, under HAProxy":               {public, true, true, false, false},
		"a balancer, though it seems HAProxy": {public, true, true, true, true},
	} {
		all.Go(func() {
			s, stop := stoppable(t, c.peer, api.Options{Balanced: c.balanced, Name: "x", ProbeGap: func() time.Duration { return time.Hour }})
			if c.polled {
				_, in := s.dial("GET /health/haproxy HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n")
				s.read(in)
			}
			for range 3 { // as probes do
				_, in := s.dial(head(len(unstreamed)) + unstreamed)
				openaitest.To(await(t, s.calls)).Release(&link.Piece{Finish: wire.Stop}, nil)
				s.read(in)
			}
			s.dial(head(len(unstreamed)) + unstreamed)
			await(t, s.calls)
			stop()
			time.Sleep(time.Second / 2)
			if c.asks {
				s.dial(strings.Replace(head(len(unstreamed)), "Host: x", "Host: another", 1) + unstreamed)
				await(t, s.calls)
			}
			time.Sleep(7 * time.Second)
			conn, err := net.Dial("tcp", s.address)
			if err == nil {
				conn.Close()
			}
			if (err != nil) != c.closes {
				t.Errorf("%s: a new client got %v", name, err)
			}
		})
	}
	all.Wait()
}

// A balancer tries another server if its connection is refused, but not if that is accepted and then reset.
func TestAClosingPortResetsNoConnection(t *testing.T) {
	t.Parallel()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		api.Serve(ctx, slowToAccept{l.(*net.TCPListener)}, openaitest.Backend(nil),
			api.Options{Drain: time.Minute, Linger: 50 * time.Millisecond, Balanced: true})
	})
	stop()
	for range 8 {
		running.Go(func() {
			for conn, err := net.Dial("tcp", l.Addr().String()); err == nil; conn, err = net.Dial("tcp", l.Addr().String()) {
				io.WriteString(conn, "GET /v1/models HTTP/1.0\r\n\r\n")
				if response, err := io.ReadAll(conn); !bytes.HasPrefix(response, []byte("HTTP/1.1 200")) {
					t.Errorf("a connection was accepted, and got %q and %v", response, err)
				}
				conn.Close()
			}
		})
	}
	running.Wait()
}

// slowToAccept leaves connections waiting in the kernel, as a busy server does.
type slowToAccept struct{ *net.TCPListener }

func (l slowToAccept) Accept() (net.Conn, error) {
	time.Sleep(5 * time.Millisecond)
	return l.TCPListener.Accept()
}
