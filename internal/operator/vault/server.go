package vault

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/drawn"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/internal/operator/vault/store"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// access says who may call what. Gateways can write but not read. Only vaults can read, and the shards that they get
// are still encrypted.
var access = rpc.Access{
	vaultpb.Vault_Write_FullMethodName:     {wire.Gateway},
	vaultpb.Vault_Read_FullMethodName:      {wire.Vault},
	vaultpb.Vault_Inventory_FullMethodName: {wire.Vault},
	vaultpb.Vault_Drawn_FullMethodName:     {wire.Vault},
	vaultpb.Vault_Keep_FullMethodName:      {wire.Vault},
	vaultpb.Vault_Failed_FullMethodName:    {wire.Vault},
	vaultpb.Vault_Erase_FullMethodName:     {wire.Vault},
	vaultpb.Vault_Status_FullMethodName:    {wire.Vault, wire.Gateway},
}

// readMessage is the size in bytes at which the answer to a Read continues in another message.
const readMessage = 1 << 20

// server implements the gRPC service of a vault.
type server struct {
	vaultpb.UnimplementedVaultServer
	*Vault
}

// Gateways take errFull for overload, which clients can cause, and errRefused for a fault.
var (
	errFull    = status.Error(codes.ResourceExhausted, "the vault is out of space")
	errRefused = status.Error(codes.Unavailable, "the vault's disk refused a write")
)

// Write stores a gateway's shards, and acknowledges them once they are fsynced. That fsync is the commit point. If
// the vault crashes before the gateway gets the Ack, the gateway sends the shards again, and duplicates are
// harmless. A call must carry only large requests' shards or none, since those are synced apart from the others.
func (s server) Write(call vaultpb.Vault_WriteServer) error {
	ctx, fail := context.WithCancelCause(call.Context())
	defer fail(nil)
	var mu sync.Mutex // guards last, and orders the Acks
	var last *vaultpb.Ack
	var lost []shard.Stream // as the gateway was last told
	var left *vaultpb.Space // likewise
	// Only this gateway may know that the vault's folder lacks something, so a provisional vault hears it out first.
	var unheard atomic.Bool
	unheard.Store(s.askedTaps != nil && s.provisional.Load())
	var pinged atomic.Bool
	// acknowledge counts more shards as synced, and sends an Ack if anything has changed. An Ack's count means that
	// the call's first that many shards are all synced, so no Ack may be sent after a write has failed.
	acknowledge := func(shards int, refused ...uint64) {
		mu.Lock()
		defer mu.Unlock()
		space := spaceState(s.space.Load())
		outOfSpace := s.outOfSpace.Load()
		if space == full && outOfSpace {
			fail(errFull)
		} else if space == full {
			fail(errRefused)
		}
		ack := &vaultpb.Ack{Synced: last.GetSynced() + uint64(shards), NearlyFull: space == nearlyFull, OutOfSpace: outOfSpace}
		ack.OldestEpoch, ack.DelayMicros = s.watermarks.oldestEpoch(), s.delay.after(last.GetDelayMicros())
		for _, position := range refused {
			ack.Refused = append(ack.Refused, last.GetSynced()+position)
		}
		if last == nil {
			ack.Key, ack.OtherKeys = s.keys[0], s.keys[1:]
		}
		ack.TakesSeeds = outOfSpace && s.takesSeeds.Load()
		ack.Withholding = s.withholding() || unheard.Load()
		ack.Refilled = s.provisional.Load() && s.refilled.Load()
		ack.StandsIn = s.provisional.Load() && s.repairState.Load().HeldShort
		if now := s.repairState.Load().LostStreams; !slices.Equal(now, lost) {
			lost = now
			for _, stream := range lost {
				ack.Lost = append(ack.Lost, stream.Append(nil))
			}
		}
		if now := s.left.Load(); now != left {
			left, ack.Space = now, now
		}
		changed := last == nil || shards > 0 || ack.NearlyFull != last.NearlyFull || ack.OutOfSpace != last.OutOfSpace ||
			ack.Withholding != last.Withholding || len(ack.Lost) > 0 || ack.OldestEpoch != last.OldestEpoch ||
			ack.DelayMicros != last.DelayMicros || ack.StandsIn != last.StandsIn || ack.Refilled != last.Refilled ||
			ack.TakesSeeds != last.TakesSeeds || ack.Space != nil
		if wanted := pinged.Swap(false); ctx.Err() == nil && (changed || wanted) {
			if err := call.Send(ack); err != nil {
				fail(err)
			}
			last = ack
		}
	}
	// stored runs on the loop's goroutine, in the order of the messages. Sending an Ack does not block that
	// goroutine, because an rpc.Stream buffers far more Acks than a gateway can have messages outstanding.
	stored := func(m *vaultpb.Shards, err error) {
		if err != nil {
			s.writeFailed(err)
			fail(errRefused)
		}
		var refused []uint64
		for position, sources := range m.Sources {
			if s.refuses(sources) {
				refused = append(refused, uint64(position))
			}
		}
		acknowledge(len(m.Shards), refused...)
	}
	// next returns the next shards, and handles whatever else the gateway says before them.
	next := func() (store.Write, error) {
		for {
			m, err := call.Recv()
			if err != nil {
				return store.Write{}, err
			}
			if m.Key != 0 && !slices.Contains(s.keys, m.Key) {
				s.keyOffer.Store(&keyOffer{rpc.Caller(ctx).Name, time.Now()})
			}
			s.delay.observe(m.WaitedMicros)
			if m.Extents != nil {
				go func() {
					s.hearGateway(ctx, m.Extents)
					unheard.Store(false)
					acknowledge(0)
				}()
			}
			if m.Ping {
				pinged.Store(true)
				acknowledge(0)
			}
			if len(m.Shards) > 0 {
				return store.NewWrite(m.Shards, func(err error) { stored(m, err) })
			}
		}
	}
	go func() { fail(s.commitAll(rpc.StreamOf(ctx), next)) }()
	// Send the first Ack at once, and afterwards tell an idle gateway when the vault's free space changes state.
	for pause := time.Duration(0); sleep.Beat(ctx, pause); pause = sleep.Tick {
		acknowledge(0)
	}
	return context.Cause(ctx)
}

// commitAll commits a stream's writes until it fails. The first shows which of the two loops the stream belongs in.
func (s server) commitAll(stream *rpc.Stream, next func() (store.Write, error)) error {
	if stream == nil {
		return status.Error(codes.Unimplemented, "shards are taken only on a framed stream")
	}
	w, err := next()
	if err != nil {
		return err
	}
	loop, begun := s.smallWrites, false
	if w.Large() {
		loop = s.largeWrites
	}
	return loop.Serve(stream, func() (store.Write, int, error) {
		if begun {
			w, err = next()
		}
		begun = true
		return w, w.Size(), err
	})
}

var errUnreadable = status.Error(codes.Unavailable, "the vault cannot read one of its files")

// Read sends the requested shards as they are on disk. The caller verifies their checksums.
// If a read from the disk fails, it sends the other shards and then fails, so that the caller knows there may be more.
func (s server) Read(request *vaultpb.ReadRequest, call vaultpb.Vault_ReadServer) error {
	stream, err := shard.ParseStream(request.Stream)
	if err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	var shards [][]byte
	var size int
	var incomplete error
	unsure := s.store.MayHide(stream) // A file may fail, or come back, while the others are read.
	for b, err := range s.store.Read(stream, request.Blocks...) {
		if err != nil {
			incomplete = errUnreadable
			continue
		}
		if size >= readMessage {
			if err := call.Send(&vaultpb.Shards{Shards: shards}); err != nil {
				return err
			}
			shards, size = nil, 0
		}
		shards, size = append(shards, b), size+len(b)
	}
	unsure = unsure || s.store.MayHide(stream) || s.folderAway.Load()
	if len(shards) > 0 || unsure {
		if err := call.Send(&vaultpb.Shards{Shards: shards, Unsure: unsure}); err != nil {
			return err
		}
	}
	return incomplete
}

// Inventory lists one page of the vault's shards, for a peer's repair. A peer that is at rest gets it only after
// a while, or as soon as this vault's own fitness changes.
func (s server) Inventory(ctx context.Context, request *vaultpb.InventoryRequest) (*vaultpb.InventoryPage, error) {
	known := func() bool {
		ring, r := s.conditions().Rings.Current(), s.report()
		return rpc.Knows(ctx, &vaultpb.InventoryPage{Ring: ring, CaughtUp: r.Behind == nil, RecipesRead: r.RecipesRead})
	}
	held, cancel := context.WithTimeout(ctx, peerTimeout/2)
	defer cancel()
	for known() && sleep.Beat(held, sleep.Tick) {
	}
	page, err := s.inventory(request, s.conditions(), s.report())
	if err != nil {
		return nil, errUnreadable
	}
	page.Covered = s.covered.Load()
	if !page.More {
		page.Extents, page.HeldShort = s.committed.encode(false), s.repairState.Load().HeldShort
	}
	return page, nil
}

// Drawn sends an encrypted case.
func (s server) Drawn(_ context.Context, request *vaultpb.DrawnRequest) (*vaultpb.DrawnReply, error) {
	file, err := s.drawn.File(request.Epoch, request.Index)
	if err != nil {
		return nil, errUnreadable
	}
	if request.WithoutNextKey {
		if k, _, err := drawn.Decrypt(s.self.Secrets, file); err == nil {
			file = underPresentKey(k, s.self.Secrets)
		}
	}
	return &vaultpb.DrawnReply{File: file}, nil
}

// Status answers "tapseal status", and the other vaults during a draw.
func (s server) Status(ctx context.Context, request *vaultpb.StatusRequest) (*vaultpb.StatusReply, error) {
	const recheck = 20 * time.Millisecond
	if request.Fresh {
		defer s.hurry()()
	}
	// Findings grow stale after repair.MaxLag, so this ends even if repair hangs.
	for asked := time.Now(); request.Fresh && s.report().Behind == nil && !s.repairState.Load().CaughtUpSince(asked); {
		if !sleep.For(ctx, recheck) {
			return nil, ctx.Err()
		}
	}
	ring, r := s.conditions().Rings.Current(), s.report()
	return &vaultpb.StatusReply{
		Ring: ring, CaughtUp: r.Behind == nil, Margin: int32(r.Margin), Lost: r.Lost > 0 && !r.Guessed, MaybeLost: r.Guessed,
		DrawnKeys: s.drawn.Keys(), Revealing: s.revealing != nil && s.revealing(), NeededRacks: r.NeededRacks,
		NearlyFull: spaceState(s.space.Load()) != hasSpace,
	}, nil
}
