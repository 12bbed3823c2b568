package retention

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/chunk"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// A conversation's next call may come through any gateway, so each tells all the others of the packs that it has
// stored. No request waits for that. What a gateway has not heard of, it stores again.

const (
	// maxChunks bounds a gateway's index, to about 1 GB. That is 20 GB of new text.
	maxChunks = 1 << 24
	// memoryPerChunk keeps it within an eighth of the gateway's memory too.
	memoryPerChunk = 8 * 60
	// A peer gets each pack at once, while the whole site stores at most listRate a second on average. Beyond that, packs
	// share messages. Otherwise a large site's gateways would send each other more messages than they send the vaults.
	listRate, listBurst = 10, 100
	// listPacks is the number of packs at which a message is full.
	listPacks = 64
)

// followPeers keeps a call open to each other gateway, and frees what has expired in the index, until the client stops.
func (c *Client) followPeers() {
	following := map[string]context.CancelFunc{}
	for pause := time.Duration(0); sleep.For(c.ctx, pause); pause = sleep.AfterFailure {
		peers := c.self.Admitted(wire.Gateway)
		for name, stop := range following {
			if !slices.Contains(peers, name) {
				stop()
				delete(following, name)
			}
		}
		for _, name := range peers {
			if name != c.self.Name && following[name] == nil {
				ctx, stop := context.WithCancel(c.ctx)
				following[name] = stop
				go c.follow(ctx, name)
			}
		}
		c.index.Expire(c.horizon())
	}
}

// follow adds one peer's packs to the index, until ctx ends.
func (c *Client) follow(ctx context.Context, peer string) {
	for pause := time.Duration(0); sleep.For(ctx, pause); pause = sleep.AfterFailure {
		call, cancel := context.WithCancel(ctx)
		c.unheardPeers.Add(1)
		lists, err := c.self.RPC.Stream(call, peer, vaultpb.Gateway_Packs_FullMethodName)
		c.unheardPeers.Add(-1)
		for err == nil {
			var list vaultpb.PackList
			err = lists.RecvMsg(&list)
			for _, m := range list.Packs {
				err = errors.Join(err, c.addPack(peer, m))
			}
		}
		cancel()
	}
}

func (c *Client) addPack(peer string, m *vaultpb.Pack) error {
	const nameSize = len(chunk.Name{})
	stream, err := shard.ParseStream(m.Stream)
	if err != nil || stream.Kind != shard.Shared || len(m.Sizes) == 0 || len(m.Names) != nameSize*len(m.Sizes) ||
		slices.Min(m.Sizes) == 0 || slices.Max(m.Sizes) > math.MaxUint16 {
		return errMalformed
	}
	p := &chunk.Pack{Segment: shard.Segment{Stream: stream, Start: m.Block}, Born: m.Born, Tenant: m.Tenant, Writer: peer}
	if m.Callers {
		p.Writer = c.self.Name
	}
	p.Chunks = make([]chunk.Chunk, len(m.Sizes))
	for i, size := range m.Sizes {
		p.Chunks[i] = chunk.Chunk{Name: chunk.Name(m.Names[i*nameSize:]), Size: uint16(size)}
	}
	if known := c.index.Find(p.Chunks[0].Name, 0).Pack; known == nil || known.Segment != p.Segment {
		c.index.Add(p)
	}
	return nil
}

// Peers returns the service that the other gateways call.
func (c *Client) Peers() vaultpb.GatewayServer { return peerServer{client: c} }

type peerServer struct {
	vaultpb.UnimplementedGatewayServer
	client *Client
}

// Packs sends packs until the call ends.
func (s peerServer) Packs(call vaultpb.Gateway_PacksServer) error {
	ctx, cancel := context.WithCancel(call.Context())
	go func() {
		defer cancel()
		_, _ = call.Recv() // It returns once the caller has gone.
	}()
	limiter := rate.NewLimiter(listRate, listBurst)
	list := new(vaultpb.PackList)
	for cursor, catchingUp := uint64(0), true; ctx.Err() == nil; {
		packs, next, grown := s.client.index.Since(cursor, listPacks)
		for _, p := range packs {
			callers := catchingUp && p.Writer == rpc.Caller(ctx).Name
			if callers || p.Writer == s.client.self.Name {
				list.Packs = append(list.Packs, describe(p, callers))
			}
		}
		if n := len(list.Packs); n >= listPacks || n > 0 && grown != nil {
			if err := call.Send(list); err != nil {
				return err
			}
			list = new(vaultpb.PackList)
		}
		cursor = next
		if grown == nil {
			continue
		}
		catchingUp = false
		_ = limiter.Wait(ctx) // It fails only when ctx ends.
		select {
		case <-grown:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func describe(p *chunk.Pack, callers bool) *vaultpb.Pack {
	m := &vaultpb.Pack{
		Stream: p.Segment.Stream.Append(nil), Block: p.Segment.Start, Born: p.Born, Tenant: p.Tenant, Callers: callers,
	}
	for _, c := range p.Chunks {
		m.Names, m.Sizes = append(m.Names, c.Name[:]...), append(m.Sizes, uint32(c.Size))
	}
	return m
}
