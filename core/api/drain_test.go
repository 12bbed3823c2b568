package api_test

import (
	"bytes"
	"context"
	"net"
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
	call.Release(&link.Piece{Text: bytes.Repeat([]byte("a"), 70_000), Finish: wire.Stop}, nil)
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
	call.Release(&link.Piece{Finish: wire.Stop}, nil)
	c.wantStatus(1, 200)
}

// Python's client fails on any frame after that.
func TestHTTPXIsSentNothingAfterGoAway(t *testing.T) {
	t.Parallel()
	c, call, _ := draining(t, window(1<<20), http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: 100},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: 65536})
	c.WriteWindowUpdate(0, 1<<20)
	time.Sleep(time.Second / 2)
	call.Release(&link.Piece{Text: bytes.Repeat([]byte("a"), 70_000), Finish: wire.Stop}, nil)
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
