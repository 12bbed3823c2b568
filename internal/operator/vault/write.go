package vault

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/internal/operator/vault/store"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// This file takes a gateway's shards from the socket to the disk, and acknowledges them. One loop does that for all
// gateways: it reads what has arrived, syncs it at once, and sends each an Ack. It allocates nothing for a message.

// Gateways take errFull for overload, which clients can cause, and errRefused for a fault.
var (
	errFull    = status.Error(codes.ResourceExhausted, "the vault is out of space")
	errRefused = status.Error(codes.Unavailable, "the vault's disk refused a write")
)

// fullBatch is the size in bytes at which a batch takes no further message.
const fullBatch = 1 << 20

// Write stores a gateway's shards, and acknowledges them once they are fsynced. That fsync is the commit point. If
// the vault crashes before the gateway gets the Ack, the gateway sends the shards again, and duplicates are
// harmless. A call must carry only large requests' shards or none, since those are synced apart from the others.
func (s server) Write(call vaultpb.Vault_WriteServer) error {
	c := &writeCall{Vault: s.Vault, stream: rpc.StreamOf(call.Context())}
	if c.stream == nil {
		return status.Error(codes.Unimplemented, "shards are taken only on a framed stream")
	}
	c.ctx, c.fail = context.WithCancelCause(call.Context())
	defer c.fail(nil)
	c.unheard.Store(s.askedTaps != nil && s.provisional.Load())
	go func() { c.fail(c.commitAll()) }()
	// Send the first Ack at once, and afterwards tell an idle gateway when the vault's free space changes state.
	// A gateway that waits behind others must also hear that the vault is busy, and not dead.
	for pause, syncs := time.Duration(0), s.store.Syncs(); sleep.Beat(c.ctx, pause); pause = sleep.Tick {
		before := syncs
		syncs = s.store.Syncs()
		c.working.Store(syncs > before && max(s.smallWrites.Behind(), s.largeWrites.Behind()) > sleep.Tick)
		c.acknowledge(0, nil)
	}
	return context.Cause(c.ctx)
}

// A writeCall is the vault's side of one call of Write.
type writeCall struct {
	*Vault
	stream *rpc.Stream
	ctx    context.Context
	fail   context.CancelCauseFunc
	// Only this gateway may know that the vault's folder lacks something, so a provisional vault hears it out first.
	unheard atomic.Bool
	pinged  atomic.Bool
	working atomic.Bool // for the next Ack

	message vaultpb.Shards // belongs to the loop

	mu     sync.Mutex // guards the rest, and orders the Acks
	ack    vaultpb.Ack
	begun  bool   // the first Ack has been sent
	synced uint64 // This and the following are as the gateway was last told.
	told   standing
	lost   []shard.Stream
	left   *vaultpb.Space
}

// A standing is what every Ack says of the vault.
type standing struct {
	nearlyFull, outOfSpace, takesSeeds bool
	withholding, refilled, standsIn    bool
	oldestEpoch                        uint64
	delayMicros                        uint32
}

// A batch is the shards of a call's messages that were read together. One Ack answers them all.
type batch struct {
	store.Write
	call    *writeCall
	recipes []recipe
}

type recipe struct {
	position int // in the batch
	sources  []byte
}

var batches sync.Pool

func (c *writeCall) newBatch() *batch {
	b, reused := batches.Get().(*batch)
	if !reused {
		b = new(batch)
		b.Done = b.stored
	}
	b.call = c
	return b
}

func (b *batch) release() {
	b.Reset()
	b.call, b.recipes = nil, nil
	batches.Put(b)
}

// commitAll commits the call's shards until it fails. The first show which of the two loops it belongs in.
func (c *writeCall) commitAll() error {
	first := c.newBatch()
	if err := c.read(first, 1); err != nil {
		return err
	}
	loop := c.smallWrites
	if first.Large() {
		loop = c.largeWrites
	}
	next := first
	return loop.Serve(c.stream, func() (*store.Write, int, error) {
		b := next
		if err := c.read(b, fullBatch); err != nil && (b.Len() == 0 || !errors.Is(err, rpc.ErrNotYet)) {
			return nil, 0, err
		}
		next = c.newBatch()
		return &b.Write, b.Size(), nil
	})
}

// read adds messages to a batch until it has so many bytes, and handles whatever else they say.
func (c *writeCall) read(b *batch, size int) error {
	for m := &c.message; b.Size() < size; {
		encoded, err := c.stream.Recv()
		before := b.Len()
		if err == nil {
			err = vaultpb.BorrowShards(encoded, m, b.Add)
		}
		if err != nil {
			return err
		}
		for position, sources := range m.Sources {
			b.recipes = append(b.recipes, recipe{before + int(position), sources})
		}
		if m.Key != 0 && !slices.Contains(c.keys, m.Key) {
			c.keyOffer.Store(&keyOffer{rpc.Caller(c.ctx).Name, time.Now()})
		}
		c.delay.observe(m.WaitedMicros)
		if extents := m.Extents; extents != nil {
			go func() {
				c.hearGateway(c.ctx, extents)
				c.unheard.Store(false)
				c.acknowledge(0, nil)
			}()
		}
		if m.Ping {
			c.pinged.Store(true)
			c.acknowledge(0, nil)
		}
	}
	return nil
}

// stored takes the outcome of the batch's sync. It runs on the loop's goroutine, in the order of the batches.
func (b *batch) stored(err error) {
	c := b.call
	if err != nil {
		c.writeFailed(err)
		c.fail(errRefused)
	}
	var refused []int
	for _, r := range b.recipes {
		if c.refuses(r.sources) {
			refused = append(refused, r.position)
		}
	}
	c.acknowledge(b.Len(), refused)
	b.release()
}

// acknowledge counts more shards as synced, and sends an Ack if anything has changed. An Ack's count means that the
// call's first that many shards are all synced, so no Ack may be sent after a write has failed.
//
// It does not block, because an rpc.Stream buffers far more Acks than a gateway can have messages outstanding.
func (c *writeCall) acknowledge(shards int, refused []int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	space, repairState := spaceState(c.space.Load()), c.repairState.Load()
	now := standing{
		nearlyFull: space == nearlyFull, outOfSpace: c.outOfSpace.Load(),
		withholding: c.withholding() || c.unheard.Load(),
		refilled:    c.provisional.Load() && c.refilled.Load(), standsIn: c.provisional.Load() && repairState.HeldShort,
		oldestEpoch: c.watermarks.oldestEpoch(), delayMicros: c.delay.after(c.told.delayMicros),
	}
	now.takesSeeds = now.outOfSpace && c.takesSeeds.Load()
	if space == full && now.outOfSpace {
		c.fail(errFull)
	} else if space == full {
		c.fail(errRefused)
	}

	ack := &c.ack
	*ack = vaultpb.Ack{
		Synced: c.synced + uint64(shards), NearlyFull: now.nearlyFull, OutOfSpace: now.outOfSpace, TakesSeeds: now.takesSeeds,
		Withholding: now.withholding, Refilled: now.refilled, StandsIn: now.standsIn,
		OldestEpoch: now.oldestEpoch, DelayMicros: now.delayMicros, Working: c.working.Swap(false),
	}
	for _, position := range refused {
		ack.Refused = append(ack.Refused, c.synced+uint64(position))
	}
	if !c.begun {
		ack.Key, ack.OtherKeys = c.keys[0], c.keys[1:]
	}
	if !slices.Equal(repairState.LostStreams, c.lost) {
		c.lost = repairState.LostStreams
		for _, stream := range c.lost {
			ack.Lost = append(ack.Lost, stream.Append(nil))
		}
	}
	if left := c.Vault.left.Load(); left != c.left {
		c.left, ack.Space = left, left
	}
	changed := !c.begun || shards > 0 || now != c.told || len(ack.Lost) > 0 || ack.Space != nil || ack.Working
	if wanted := c.pinged.Swap(false); c.ctx.Err() == nil && (changed || wanted) {
		if err := c.stream.SendMsg(ack); err != nil {
			c.fail(err)
		}
		c.begun, c.synced, c.told = true, ack.Synced, now
	}
}
