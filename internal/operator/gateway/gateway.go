// Package gateway is the operator's end of a link. It runs each exchange on an engine,
// gathers what comes out into frames, and sends a frame only once the vaults hold it.
// So whatever a tap commits, the operator can later open.
package gateway

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/canon"
	"github.com/tapseal/tapseal/internal/node"
	"github.com/tapseal/tapseal/internal/operator/retention"
	"github.com/tapseal/tapseal/internal/rpc"
	"github.com/tapseal/tapseal/link"
	"github.com/tapseal/tapseal/proto/linkpb"
)

var errStopping = errors.New("the gateway is stopping")

type gateway struct {
	linkpb.UnimplementedLinkServer
	self      *node.Self
	engine    link.Engine
	capacity  uint32
	retention *retention.Client
	rounds    rounds

	observeEncoded, observeRetained func(cut time.Time)

	stopping  atomic.Bool
	running   atomic.Int64 // exchanges that have not had their last piece
	retaining atomic.Int64 // frames that were cut but not yet sent
}

// Run serves taps until ctx ends, and then gives open exchanges a moment to finish.
// Each tap keeps at most capacity exchanges open, and turns the rest away itself.
func Run(ctx context.Context, self *node.Self, engine link.Engine, capacity int) error {
	serving, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	client, err := retention.NewClient(serving, self)
	if err != nil {
		return err
	}
	g := &gateway{self: self, engine: engine, capacity: uint32(capacity), retention: client}
	g.observeEncoded = self.Stage("gateway_encode", "From cutting a frame to sending its shards and hashing its pieces.")
	g.observeRetained = self.Stage("gateway_retain", "From cutting a frame to its confirmation by the vaults.")
	self.Gauge("gateway_round_seconds", "Time between a busy connection's frames.", func() float64 { return g.rounds.length().Seconds() })
	self.SetReady(g.ready)
	self.Gauge("gateway_running_exchanges", "Exchanges in the engine.", func() float64 { return float64(g.running.Load()) })
	self.Gauge("gateway_retaining_frames", "Frames waiting for the vaults.", func() float64 { return float64(g.retaining.Load()) })

	defer context.AfterFunc(ctx, func() { g.drain(); stop() })()
	srv := self.RPC.Server(rpc.Access{linkpb.Link_Connect_FullMethodName: {audit.Tap}})
	linkpb.RegisterLinkServer(srv, g)
	return self.RPC.Serve(serving, srv)
}

// ready returns why taps should take new exchanges elsewhere, if they should.
func (g *gateway) ready() error {
	if g.stopping.Load() {
		return errStopping
	}
	return g.retention.Err()
}

func (g *gateway) drain() {
	g.stopping.Store(true)
	for end := time.Now().Add(g.self.Drain); time.Now().Before(end); {
		idle := g.running.Load()+g.retaining.Load() == 0
		time.Sleep(2 * link.HeartbeatInterval) // for taps to hear of it, and for the last frames to reach them
		if idle && g.running.Load()+g.retaining.Load() == 0 {
			return
		}
	}
}

// Connect serves one connection until either end breaks it.
func (g *gateway) Connect(stream linkpb.Link_ConnectServer) error {
	hello, err := stream.Recv()
	if err != nil {
		return err
	}
	var id link.ConnID
	if canon.Decode(hello.Data, id.Code) != nil || id.Lane.Tap != rpc.Caller(stream.Context()).Name {
		return status.Error(codes.InvalidArgument, "a connection starts with its id, in a lane of the calling tap")
	}
	c := newConn(g, stream, g.retention.Writer(id))
	defer c.close()

	ctx, fail := context.WithCancelCause(stream.Context())
	defer fail(nil)
	go func() { fail(c.receive(ctx)) }() // Recv returns only once this handler has
	go func() { fail(c.send(ctx)) }()
	c.flushFrames(ctx)
	g.self.Log.Info("connection ended", "lane", id.Lane, "conn", id.Conn, "why", context.Cause(ctx))
	return status.Error(codes.Unavailable, "the connection ended")
}
