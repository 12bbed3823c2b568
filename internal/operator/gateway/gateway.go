// Package gateway is the operator's end of a link. It runs each exchange on an engine, which is the model behind
// [inference.Engine]. It gathers the engine's output into frames, and lets the tap commit one only once the vaults have
// confirmed it, which means that a quorum of them has it on disk. So whatever a tap commits, the operator can later
// reveal.
//
// Read conn.go first: it has the pipeline of one connection. rounds.go decides how often frames are flushed,
// hold.go keeps large requests from delaying them, and idle.go answers the seeds of idle work.
package gateway

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/proto/linkpb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/operator/reports"
	"github.com/tapseal/tapseal/internal/operator/requestlog"
	"github.com/tapseal/tapseal/internal/operator/retention"
	"github.com/tapseal/tapseal/proto/fleetpb"
	"github.com/tapseal/tapseal/proto/logpb"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

var errStopping = errors.New("the gateway is stopping")

// Engines answer a gateway's exchanges.
type Engines struct {
	Requests inference.Engine // for those of clients
	Seeds    inference.Engine // for seeds of idle work, usually an [Idler]; if it is nil, they are refused

	// Lacks, if set, returns the digests of the profiles that Requests cannot serve now, one after another. Taps send
	// those requests to another gateway.
	Lacks func() []byte

	// Read, if set, has Requests emit the output that has reached this process. It is the first step of each round.
	Read func()

	// Crowded, if set, reports whether Requests has all the work that it can begin soon. More then waits in a [line].
	Crowded func() bool

	// Starting, if set, reports whether Requests has yet to find out what it can serve. The gateway is not ready meanwhile.
	Starting func() bool

	// SeedsFail, if set, reports whether Seeds cannot do all the idle work that it should. Only people are told.
	SeedsFail func() bool

	// Fleet, if set, tells the operator's other nodes about the servers behind Requests.
	Fleet fleetpb.FleetServer

	// Log says where to write what became of each request.
	Log requestlog.Options

	// HideDelays keeps taps from being told that streams are behind the pace. Only a cheat sets it.
	HideDelays bool
}

func (e *Engines) lacks() []byte {
	if e.Lacks == nil {
		return nil
	}
	return e.Lacks()
}

func (e *Engines) read() {
	if e.Read != nil {
		e.Read()
	}
}

// gateway is the state that all connections from taps share.
type gateway struct {
	linkpb.UnimplementedLinkServer
	self      *node.Self
	engines   Engines
	capacity  uint32
	line      line
	memory    memory
	retention *retention.Client
	log       *requestlog.Log
	started   time.Time
	told      sync.Map // the names of the taps that have been told that the gateway is serving

	// These add the time since a frame was flushed to a histogram. The first is called when the frame has been
	// encoded, and the second when the vaults have confirmed it.
	observeEncoded, observeRetained func(flushed time.Time)

	rounds    rounds
	framesDue chan struct{} // has a value when a connection may have a frame to flush

	stopping atomic.Bool
	conns    sync.Map     // its keys are each open *conn
	running  atomic.Int64 // clients' exchanges that have not had their last piece
}

// Run serves taps until ctx ends, and then gives open exchanges up to self.Drain to finish. Each tap keeps at most
// capacity exchanges open on this gateway, or an eighth more during a flood, and refuses further requests itself.
func Run(ctx context.Context, self *node.Self, engines Engines, capacity int) error {
	serving, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	withdrawals := ledger.LoadWithdrawals(self)
	withdrawals.CatchUp(ctx)
	client, err := retention.NewClient(serving, self)
	if err != nil {
		return err
	}
	var remembering sync.WaitGroup
	defer func() { stop(); remembering.Wait() }()
	remembering.Go(func() { client.Remember(serving) })
	remembering.Go(func() { withdrawals.Follow(serving) })
	g := &gateway{self: self, engines: engines, capacity: uint32(capacity), retention: client, started: time.Now()}
	g.line.crowded, g.framesDue = engines.Crowded, make(chan struct{}, 1)
	g.memory.size = self.Memory / 2
	log, finishLog, err := requestlog.Open(self, engines.Log, client.Late)
	if err != nil {
		return err
	}
	defer finishLog()
	g.log = log
	g.observeEncoded = self.Stage("gateway_encode", "From flushing a frame to sending its shards and hashing its pieces.")
	g.observeRetained = self.Stage("gateway_retain", "From flushing a frame to its confirmation by the vaults.")
	self.SetReady(g.readyForTaps)
	self.SetDetails(node.Details{Answer: g.answer})
	self.Gauge("gateway_running_exchanges", "Exchanges in the engine.", func() float64 { return float64(g.running.Load()) })
	self.Gauge("gateway_memory_fullness", "The part of the memory for exchanges that they hold. From about 0.8, whoever holds most gets 429.", g.memory.fullness)
	self.Gauge("gateway_retaining_frames", "Frames and large requests waiting for the vaults.",
		func() float64 { return float64(g.retaining()) })

	go g.flushRounds(serving)
	go reports.Export(serving, self)

	defer context.AfterFunc(ctx, func() { g.drain(context.Cause(ctx)); stop() })()
	srv := self.RPC.Server(ledger.WithdrawalsAccess, rpc.Access{
		linkpb.Link_Connect_FullMethodName:   {wire.Tap},
		vaultpb.Gateway_Packs_FullMethodName: {wire.Gateway},
		fleetpb.Fleet_Follow_FullMethodName:  {wire.Gateway},
		fleetpb.Fleet_Slow_FullMethodName:    {wire.Gateway, wire.Vault},
		logpb.RequestLog_Find_FullMethodName: {wire.Gateway, wire.Vault},
	})
	if engines.Fleet != nil {
		fleetpb.RegisterFleetServer(srv, engines.Fleet)
	}
	withdrawals.Register(srv)
	vaultpb.RegisterGatewayServer(srv, client.Peers())
	logpb.RegisterRequestLogServer(srv, log.Service())
	linkpb.RegisterLinkServer(srv, g)
	return self.RPC.Serve(serving, srv)
}

// retaining returns how many frames, large requests and renewals are waiting for the vaults.
func (g *gateway) retaining() (n int64) {
	for key := range g.conns.Range {
		c := key.(*conn)
		frames, _ := c.outbox.waiting()
		c.mu.Lock()
		n += int64(frames + len(c.holds))
		c.mu.Unlock()
	}
	return n
}

// answer answers the questions of "tapseal status" and "tapseal keys retention".
func (g *gateway) answer(question string) bool {
	if tap, ok := strings.CutPrefix(question, inference.AskLacksTap); ok {
		return !g.connectedTo(tap)
	}
	if question == inference.AskIdleWorkFails {
		return g.engines.SeedsFail != nil && g.engines.SeedsFail()
	}
	for profile := range g.self.Accord().Profiles() {
		if question == inference.AskEngine(profile) {
			return !bytes.Contains(g.engines.lacks(), profile[:])
		}
	}
	return retention.AnswerAsGateway(g.self.Secrets, question)
}

// ready returns nil if the gateway accepts new exchanges, and otherwise the reason why taps should use another
// gateway.
func (g *gateway) ready() error {
	if g.stopping.Load() {
		return errStopping
	}
	return g.retention.Err()
}

// takesSeeds reports whether the gateway can go on with idle work. One that is stopping does so until its last answer
// ends, and one whose vaults are nearly full until they have no room at all.
//
// A tap charges the operator for the time in which no gateway can. Clients can fill the vaults, so that is no reason to
// say no where there is no idle work to lose.
func (g *gateway) takesSeeds() bool {
	err := g.retention.SeedErr()
	if err == retention.ErrNearlyFull && !g.self.Policy().Compute.Declared() {
		err = nil
	}
	return (!g.stopping.Load() || g.running.Load() > 0) && err == nil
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
	c.trace = g.log.Conn(id.Lane.Tap, maxRetaining)
	defer c.trace.Close()
	defer c.close()
	g.conns.Store(c, nil)
	defer g.conns.Delete(c)

	ctx, fail := context.WithCancelCause(stream.Context())
	defer fail(nil)
	go func() { fail(c.receive(ctx)) }() // Recv blocks until this handler returns, so the handler cannot wait for it.
	fail(c.send(ctx))
	g.self.Log.Info("connection ended", "lane", id.Lane, "conn", id.Conn, "why", context.Cause(ctx))
	return status.Error(codes.Unavailable, "the connection ended")
}
