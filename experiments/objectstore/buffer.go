// Package objectstore is a design of vault that was built for comparison: a replicated write-ahead buffer of a few
// seconds, in front of an S3 server that does its own erasure coding. journal/object-store.md has the figures.
//
// It speaks the vaults' protocol, so the product's writer and opener work unchanged. With three vaults in the accord
// a shard is a whole copy of its block, and a block is confirmed once two vaults have synced it. Read buffer.go
// first, then log.go for the buffer's disk and packs.go for the bucket.
//
// The benchmarks run each vault as a process, and the S3 server through ceph.sh or seaweedfs.sh:
//
//	go test ./objectstore -run '^$' -bench Healthy -benchtime 1x -store ./ceph.sh
//	go test ./objectstore -run '^$' -bench Faults -benchtime 1x -store ./ceph.sh -timeout 1h
//
// It does not prune the bucket, report readiness or follow amendments, all of which a real vault must.
package objectstore

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/internal/operator/vault"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

const (
	// drainInterval is how often a buffer looks for new packs, and uploads what is due.
	drainInterval = 500 * time.Millisecond
	// grace is how long the vault with a block's next copy waits for the one before it to upload the block.
	grace = 4 * time.Second
)

// A buffer is one vault of this design.
//
// A block has two commit points. It is confirmed when two buffers have synced it, and it is handed over when the
// store has accepted a pack that holds it. A buffer forgets a block only after it has seen such a pack. A crash
// between the two points can at worst make a block be uploaded twice. Buffers never talk to each other.
type buffer struct {
	vaultpb.UnimplementedVaultServer
	self  *node.Self
	log   *writeAheadLog
	packs *packs
}

// Serve runs a vault in front of a bucket until ctx ends.
func Serve(ctx context.Context, self *node.Self, client *minio.Client, bucket string) error {
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	log, err := openLog(vault.Folder(self.Dir))
	if err != nil {
		return err
	}
	b := &buffer{self: self, log: log, packs: newPacks(client, bucket, self.Accord().Own().Names(wire.Vault))}
	background.Go(func() { log.commitLoop(ctx) })
	background.Go(func() { b.drainLoop(ctx) })

	self.SetReady(func() error {
		if log.backlog() > 0 {
			return errors.New("some blocks are not in the object store yet")
		}
		return nil
	})
	srv := self.RPC.Server(rpc.Access{
		vaultpb.Vault_Write_FullMethodName: {wire.Gateway},
		vaultpb.Vault_Read_FullMethodName:  {wire.Vault},
	})
	vaultpb.RegisterVaultServer(srv, b)
	return self.RPC.Serve(ctx, srv)
}

// Write appends a gateway's shards to the log, and acknowledges them once they are synced.
func (b *buffer) Write(call vaultpb.Vault_WriteServer) error {
	if err := b.log.refusal(); err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(call.Context())
	defer fail(nil)
	var synced uint64
	acknowledge := func(shards int, err error) {
		if err == nil && ctx.Err() == nil { // An Ack counts from the call's start, so none may follow a failure.
			synced += uint64(shards)
			err = call.Send(&vaultpb.Ack{Synced: synced})
		}
		if err != nil {
			fail(err)
		}
	}
	acknowledge(0, nil)
	go func() {
		for ctx.Err() == nil {
			m, err := call.Recv()
			if err == nil {
				err = b.log.append(ctx, m.Shards, func(err error) { acknowledge(len(m.Shards), err) })
			}
			if err != nil {
				fail(err)
			}
		}
	}()
	<-ctx.Done()
	return context.Cause(ctx)
}

// Read sends what the log has of some blocks' segments. An opener asks every vault, itself included, so only that one
// also reads the store. A block that a peer hands over at that very moment can be missed, and the opener then retries.
func (b *buffer) Read(request *vaultpb.ReadRequest, call vaultpb.Vault_ReadServer) error {
	stream, err := shard.ParseStream(request.Stream)
	if err != nil {
		return err
	}
	for _, block := range request.Blocks {
		found := b.log.read(stream, block)
		if rpc.Caller(call.Context()).Name == b.self.Name {
			var stored []entry
			stored, err = b.packs.read(call.Context(), stream, block)
			found = append(found, stored...)
		}
		reply := new(vaultpb.Shards)
		for _, e := range found {
			reply.Shards = append(reply.Shards, e.encoded)
		}
		if err := errors.Join(err, call.Send(reply)); err != nil {
			return err
		}
	}
	return nil
}

func (b *buffer) drainLoop(ctx context.Context) {
	for sleep.For(ctx, drainInterval) {
		if err := b.drain(ctx); err != nil && ctx.Err() == nil {
			b.self.Log.Warn("the object store failed; retrying", "err", err)
		}
	}
}

// drain uploads the blocks that are due, and recycles the files whose blocks are all in the store. A block's first
// copy is due at once, and each later one a grace later. So the store normally gets each block once.
func (b *buffer) drain(ctx context.Context) error {
	for _, f := range b.log.sealedFiles() {
		if err := b.packs.refresh(ctx, drainInterval); err != nil {
			return err
		}
		missing := slices.DeleteFunc(slices.Clone(f.entries), b.packs.has)
		due := slices.DeleteFunc(slices.Clone(missing), func(e entry) bool {
			return time.Since(f.sealed) < time.Duration(e.Index)*grace
		})
		if len(due) > 0 {
			if err := b.packs.upload(ctx, b.self.Name, due); err != nil {
				return err
			}
		}
		if len(due) == len(missing) {
			b.log.recycle(f)
		}
	}
	return nil
}
