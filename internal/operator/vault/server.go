package vault

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/shard"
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
		file = underPresentKey(file, s.self.Secrets)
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
