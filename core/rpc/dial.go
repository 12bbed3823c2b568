package rpc

import (
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"

	"github.com/tapseal/tapseal/core/wire"
)

const (
	// MaxMessage bounds a message between nodes. It has room for the largest opening, which is a
	// sampled request with its answer.
	MaxMessage = wire.LargestOpening + 15<<20

	// Fixed flow-control windows save the pings that gRPC would otherwise send to size them.
	streamWindow = 8 << 20
	connWindow   = 32 << 20
	ioBuffer     = 256 << 10

	// AnswerTimeout is how long a node has to accept a connection, or to answer a small question, before it is
	// taken to be down.
	AnswerTimeout = 3 * time.Second

	// A server applies these to every connection, whether or not the caller has a quota (quota.go).
	maxStreams = 1024
	maxHeaders = 8 << 10
)

// maxMessage returns the largest gRPC message that this node takes. The operator's nodes pass each other a drawn exchange
// together with its openings. Other callers are held to their quotas.
func (e *Endpoint) maxMessage() int {
	if e.node().Role.Inside() {
		return 8 * MaxMessage
	}
	return MaxMessage
}

// redial is the backoff between attempts to connect, for both gRPC and framed streams.
var redial = backoff.Config{
	BaseDelay: 25 * time.Millisecond, Multiplier: 2, Jitter: 0.2, MaxDelay: 250 * time.Millisecond,
}

// Dial returns the shared connection to the named node. It connects in the
// background, and again whenever it breaks.
func (e *Endpoint) Dial(name string) *grpc.ClientConn {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.shared[name] == nil {
		e.shared[name] = e.DialNew(name)
		if e.closed {
			e.shared[name].Close()
		}
	}
	return e.shared[name]
}

// DialNew is like Dial, but the connection is the caller's own, to keep
// bulk traffic apart from urgent traffic. The caller closes it.
func (e *Endpoint) DialNew(name string) *grpc.ClientConn {
	// The operator's nodes seldom need most of the taps, so they let those connections close while no call is open.
	var idleTimeout time.Duration
	if n, _ := e.config.Accord().Directory().Node(name); n.Role == wire.Tap && e.node().Role.Inside() {
		idleTimeout = deadAfter - pingEvery
	}
	use := &usage{mayIdle: idleTimeout > 0}
	use.answered.Store(new(time.Now()))
	conn, err := grpc.NewClient("passthrough:///"+name, append(slices.Clip(e.Hooks.Dial),
		grpc.WithContextDialer(e.dialTCP),
		grpc.WithChainUnaryInterceptor(use.call), grpc.WithChainStreamInterceptor(use.stream),
		grpc.WithTransportCredentials(handshake{credentials.NewTLS(e.TLS(name)), e, nil}),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: redial, MinConnectTimeout: AnswerTimeout}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: never, Timeout: ackTimeout}),
		grpc.WithStaticStreamWindowSize(streamWindow), grpc.WithStaticConnWindowSize(connWindow),
		grpc.WithReadBufferSize(ioBuffer), grpc.WithWriteBufferSize(ioBuffer),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(e.maxMessage()), grpc.ForceCodecV2(sparing)),
		grpc.WithDisableRetry(), grpc.WithIdleTimeout(idleTimeout),
	)...)
	if err != nil {
		panic(err) // only bad options fail here
	}
	conn.Connect()
	go use.ping(conn)
	return conn
}

// dialTCP looks the address up at each attempt, since an amendment may move a node.
func (e *Endpoint) dialTCP(ctx context.Context, name string) (net.Conn, error) {
	n, ok := e.config.Accord().Directory().Node(name)
	if !ok {
		return nil, fmt.Errorf("the accord has no node named %q", name)
	} else if err := e.config.CheckKey(n); err != nil {
		return nil, err
	}
	if !MayTalk(e.node().Role, n.Role) {
		return nil, ErrOtherSide
	}
	return e.config.Network.Dial(ctx, n.Addr)
}
