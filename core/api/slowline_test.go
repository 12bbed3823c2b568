package api_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/openaitest"
)

func TestADrainWithNoBalancerWaitsForAClientThatReadsItsWindowSlowly(t *testing.T) {
	longtest.Only(t)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go api.Serve(ctx, l, openaitest.Backend(func(c *api.Call) (func(wire.FinishReason), error) {
		openaitest.To(c).Release(&link.Piece{Text: bytes.Repeat([]byte("a"), 70_000), Finish: wire.Stop}, nil)
		stop()
		return func(wire.FinishReason) {}, nil
	}), api.Options{Drain: time.Minute, ClientTimeout: time.Second})
	c := (&stage{T: t, address: l.Addr().String()}).dialHTTP2()
	c.post(1, unstreamed)
	broken, read := errors.New("it was cut"), 0
	for frame, err := c.ReadFrame(); err == nil && broken != nil; frame, err = c.ReadFrame() {
		if data, ok := frame.(*http2.DataFrame); ok {
			time.Sleep(time.Second / 2)
			read += len(data.Data())
			if data.StreamEnded() {
				broken = nil
			} else if read == 65535 {
				c.WriteWindowUpdate(0, 65535)
				c.WriteWindowUpdate(1, 65535)
			}
		}
	}
	if broken != nil {
		t.Error(broken)
	}
}

func TestADrainWithNoBalancerWaitsForAClientThatReadsItsSocketSlowly(t *testing.T) {
	longtest.Only(t)
	for _, second := range []bool{false, true} {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go api.Serve(ctx, l, openaitest.Backend(func(c *api.Call) (func(wire.FinishReason), error) {
			openaitest.To(c).Release(&link.Piece{Text: bytes.Repeat([]byte("a"), 8<<20), Finish: wire.Stop}, nil)
			stop()
			return func(wire.FinishReason) {}, nil
		}), api.Options{Drain: time.Minute, ClientTimeout: time.Second})
		transport := &http.Transport{Protocols: new(http.Protocols)}
		transport.Protocols.SetHTTP1(!second)
		transport.Protocols.SetUnencryptedHTTP2(second)
		response, err := (&http.Client{Transport: transport}).Post("http://"+l.Addr().String()+"/v1/chat/completions",
			"application/json", strings.NewReader(unstreamed))
		for ; err == nil; time.Sleep(50 * time.Millisecond) {
			_, err = io.CopyN(io.Discard, response.Body, 64<<10)
		}
		if err != io.EOF {
			t.Errorf("with HTTP/2 %t: %v", second, err)
		}
		transport.CloseIdleConnections()
	}
}
