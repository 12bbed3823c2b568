package rpc

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/tapseal/tapseal/core/sleep"
)

// This file closes gRPC connections whose other end has gone silent. gRPC's own keepalive cannot be used, since it goes by the wall
// clock: once that is set back, it takes nothing for a sign of life.

const (
	pingEvery = 5 * time.Second
	// deadAfter is for how long nothing must have been read. It is counted in seconds in which this process ran.
	deadAfter = 15 * time.Second

	// These are for gRPC's keepalive, which then only limits how long TCP waits for an acknowledgement.
	never      = 100 * 365 * 24 * time.Hour
	ackTimeout = 5 * time.Second
)

// A usage follows the calls on one connection.
type usage struct {
	mayIdle  bool // it need not be kept alive between calls
	open     atomic.Int32
	answered atomic.Pointer[time.Time]
}

func (u *usage) call(
	ctx context.Context, method string, in, out any, c *grpc.ClientConn, call grpc.UnaryInvoker, o ...grpc.CallOption,
) error {
	u.open.Add(1)
	defer u.open.Add(-1)
	err := call(ctx, method, in, out, c, o...)
	if err == nil {
		u.answered.Store(new(time.Now()))
	}
	return err
}

func (u *usage) stream(
	ctx context.Context, d *grpc.StreamDesc, c *grpc.ClientConn, method string, call grpc.Streamer, o ...grpc.CallOption,
) (grpc.ClientStream, error) {
	s, err := call(ctx, d, c, method, o...)
	if err == nil {
		u.open.Add(1)
		context.AfterFunc(s.Context(), func() { u.open.Add(-1) })
	}
	return s, err
}

// ping gives both ends of a connection something to read, until it is closed. A refusal does that as well as an answer.
// So does any other call, so it waits until pingEvery after the last was answered.
func (u *usage) ping(conn *grpc.ClientConn) {
	answered := &u.answered
	for state := conn.GetState(); state != connectivity.Shutdown; state = conn.GetState() {
		waiting, stop := context.WithTimeout(context.Background(), pingEvery-time.Since(*answered.Load()))
		due := !conn.WaitForStateChange(waiting, state) && time.Since(*answered.Load()) >= pingEvery
		if due {
			answered.Store(new(time.Now()))
		}
		if due && state == connectivity.Ready && (!u.mayIdle || u.open.Load() > 0) {
			calling, cancel := context.WithTimeout(context.Background(), pingEvery)
			_ = conn.Invoke(calling, pingMethod, new(grpc_health_v1.HealthCheckRequest), new(grpc_health_v1.HealthCheckResponse))
			cancel()
		}
		stop()
	}
}

// pingMethod is one that no server has, so that the reply waits for no handler.
const pingMethod = "/tapseal.rpc/Ping"

// A watchedConn closes itself if nothing is read from it for deadAfter.
type watchedConn struct {
	net.Conn
	heard atomic.Bool
	stop  context.CancelFunc
}

func watch(conn net.Conn) net.Conn {
	open, stop := context.WithCancel(context.Background())
	c := &watchedConn{Conn: conn, stop: stop}
	go func() {
		for silence := time.Duration(0); sleep.Beat(open, time.Second); {
			silence += time.Second
			if c.heard.Swap(false) {
				silence = 0
			} else if silence >= deadAfter {
				c.Close()
			}
		}
	}()
	return c
}

func (c *watchedConn) Read(b []byte) (int, error) {
	defer c.heard.Store(true)
	return c.Conn.Read(b)
}

func (c *watchedConn) Close() error {
	c.stop()
	return c.Conn.Close()
}
