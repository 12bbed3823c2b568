package vault

import (
	"context"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/drawn"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// A sample's shards are pruned before its verdict, so the case that its vault keeps cannot be replaced. This file has a few
// other vaults copy each case that has failed. They take it from whoever has it, so lost disks and retired vaults are made good.

const (
	keepers         = 3
	copyFailedEvery = 5 * time.Second
	// mostUnreadable is how many of its unreadable cases, taken at random, a vault asks a peer for in a round. The peer may have none of them.
	mostUnreadable = 16
)

// keeps reports whether a vault should have a copy of a failed case.
func keeps(vaults []string, vault string, name drawn.Name) bool {
	at, n := slices.Index(vaults, vault), uint64(len(vaults))
	return at >= 0 && (uint64(at)+name.Epoch+uint64(name.Index))%n < keepers
}

// Failed lists the failed cases that the caller should keep too.
func (s server) Failed(ctx context.Context, _ *vaultpb.FailedRequest) (*vaultpb.FailedReply, error) {
	reply, vaults := new(vaultpb.FailedReply), s.self.Accord().Names(wire.Vault)
	names, _ := s.drawn.Failed()
	for name := range names {
		if keeps(vaults, rpc.Caller(ctx).Name, name) {
			reply.Cases = append(reply.Cases, &vaultpb.DrawnRequest{Epoch: name.Epoch, Index: name.Index})
		}
	}
	return reply, nil
}

// copyFailed keeps fetching the failed cases that this vault should keep and lacks, and those that it cannot read, until ctx ends.
func (v *Vault) copyFailed(ctx context.Context) {
	for next := ""; sleep.For(ctx, copyFailedEvery); {
		unreadable := len(v.drawn.Unreadable())
		var err error
		if next, err = v.drawn.Scrub(next); len(v.drawn.Unreadable()) > unreadable {
			v.self.Log.Warn("cannot read some samples that were kept", "err", err)
		}
		for _, peer := range v.self.Admitted(wire.Vault) {
			if peer != v.self.Name {
				v.copyFailedFrom(ctx, vaultpb.NewVaultClient(v.self.RPC.Dial(peer)))
			}
		}
	}
}

// copyFailedFrom copies what it can in a short while, and evicts no failed case for it. The next round takes the rest.
func (v *Vault) copyFailedFrom(ctx context.Context, peer vaultpb.VaultClient) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	listed, err := peer.Failed(ctx, new(vaultpb.FailedRequest))
	if err != nil {
		return
	}
	wanted, unreadable := listed.Cases, v.drawn.Unreadable()
	for _, name := range unreadable[:min(len(unreadable), mostUnreadable)] {
		wanted = append(wanted, &vaultpb.DrawnRequest{Epoch: name.Epoch, Index: name.Index})
	}
	if len(wanted) == 0 {
		return
	}
	held, room := v.drawn.Failed()
	for _, request := range wanted {
		if held[drawn.Name{Epoch: request.Epoch, Index: request.Index}] || room < drawn.Size(nil) {
			continue
		}
		reply, err := peer.Drawn(ctx, request)
		if err != nil {
			return
		}
		k, _, err := drawn.Decrypt(v.self.Secrets, reply.File)
		if err != nil || held[drawn.Name{Epoch: k.Epoch, Index: k.Challenges[0].Index}] || drawn.Size(reply.File) > room {
			continue
		}
		if v.drawn.Keep(k) == nil {
			room -= drawn.Size(reply.File)
		}
	}
}
