package vault

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/internal/rpc"
	"github.com/tapseal/tapseal/internal/sleep"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// Gateways write and never read. Nobody but another vault reads, and then only ciphertext.
var access = rpc.Access{
	vaultpb.Vault_Write_FullMethodName:     {audit.Gateway},
	vaultpb.Vault_Read_FullMethodName:      {audit.Vault},
	vaultpb.Vault_Inventory_FullMethodName: {audit.Vault},
}

// readMessage is the size at which an answer to Read goes on in another message.
const readMessage = 1 << 20

type server struct {
	vaultpb.UnimplementedVaultServer
	*Vault
}

var errFull = status.Error(codes.ResourceExhausted, "the vault is out of space")

func (s server) Write(call vaultpb.Vault_WriteServer) error {
	ctx, fail := context.WithCancelCause(call.Context())
	defer fail(nil)
	var mu sync.Mutex
	var last *vaultpb.Ack
	// acknowledge counts more shards as synced, and tells the gateway if anything has changed.
	// A count covers every shard before it, so none may be added after a failure.
	acknowledge := func(shards int) {
		mu.Lock()
		defer mu.Unlock()
		room := spaceState(s.space.Load())
		if room == full {
			fail(errFull)
		}
		ack := &vaultpb.Ack{Synced: last.GetSynced() + uint64(shards), NearlyFull: room == nearlyFull}
		if last == nil {
			ack.Key = shard.Fingerprint(s.self.Secrets.Retention[:])
		}
		if ctx.Err() == nil && (last == nil || shards > 0 || ack.NearlyFull != last.NearlyFull) {
			if err := call.Send(ack); err != nil {
				fail(err)
			}
			last = ack
		}
	}
	// stored runs on the store's goroutine, in order. Sending an ack does not hold that up:
	// a pipe queues far more of them than a gateway leaves unanswered.
	stored := func(shards int, err error) {
		if err != nil {
			s.writeFailed(err)
			fail(status.Error(codes.Unavailable, "the vault's disk refused a write"))
		}
		acknowledge(shards)
	}
	go func() {
		for ctx.Err() == nil {
			m, err := call.Recv()
			if err == nil {
				err = s.store.Append(m.Shards, func(err error) { stored(len(m.Shards), err) })
			}
			if err != nil {
				fail(err)
			}
		}
	}()
	for pause := time.Duration(0); sleep.For(ctx, pause); pause = maintenanceInterval {
		acknowledge(0)
	}
	return context.Cause(ctx)
}

func (s server) Read(request *vaultpb.ReadRequest, call vaultpb.Vault_ReadServer) error {
	stream, err := shard.ParseStream(request.Stream)
	if err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	var shards [][]byte
	var size int
	for b := range s.store.Read(stream, request.Blocks...) {
		if size >= readMessage {
			if err := call.Send(&vaultpb.Shards{Shards: shards}); err != nil {
				return err
			}
			shards, size = nil, 0
		}
		shards, size = append(shards, b), size+len(b)
	}
	if len(shards) == 0 {
		return nil
	}
	return call.Send(&vaultpb.Shards{Shards: shards})
}

func (s server) Inventory(_ context.Context, request *vaultpb.InventoryRequest) (*vaultpb.InventoryPage, error) {
	page, err := s.inventory(request, s.conditions(), s.report())
	if err != nil {
		return nil, status.Error(codes.Unavailable, "the vault cannot read one of its files")
	}
	return page, nil
}
