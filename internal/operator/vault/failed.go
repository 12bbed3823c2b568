package vault

import (
	"context"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/operator/drawn"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// A sample's shards are pruned before its verdict, so the case that its vault keeps cannot be replaced. This file has
// a few other vaults copy each case that has failed, or that still awaits a verdict when its epoch is settled. They
// take it from whoever has it, so lost disks and retired vaults are made good. Erasures spread in the same way.

const (
	keepers         = 3
	copyFailedEvery = 5 * time.Second
	// mostUnreadable is how many of its unreadable cases, taken at random, a vault asks a peer for in a round. The peer may have none of them.
	mostUnreadable = 16
)

// keeps reports whether a vault should have a copy of a case.
func keeps(vaults []string, vault string, name drawn.Name) bool {
	at, n := slices.Index(vaults, vault), uint64(len(vaults))
	return at >= 0 && (uint64(at)+name.Epoch+uint64(name.Index))%n < keepers
}

// Failed lists the cases that the caller should keep too, and those that it must not.
func (s server) Failed(ctx context.Context, _ *vaultpb.FailedRequest) (*vaultpb.FailedReply, error) {
	vaults := s.self.Accord().Names(wire.Vault)
	list := func(g drawn.Group, wanted func(drawn.Name) bool) (cases []*vaultpb.DrawnRequest) {
		for name := range g.Names {
			if wanted(name) {
				cases = append(cases, &vaultpb.DrawnRequest{Epoch: name.Epoch, Index: name.Index})
			}
		}
		return cases
	}
	callers := func(name drawn.Name) bool { return keeps(vaults, rpc.Caller(ctx).Name, name) }
	failures, waiting, erased := s.drawn.Groups()
	return &vaultpb.FailedReply{
		Cases:   list(failures, callers),
		Waiting: list(waiting, func(n drawn.Name) bool { return callers(n) && n.Epoch <= s.watermarks.settled.Load() }),
		Erased:  list(erased, func(drawn.Name) bool { return true }),
	}, nil
}

// Erase answers "tapseal erase".
func (s server) Erase(_ context.Context, request *vaultpb.EraseRequest) (*vaultpb.EraseReply, error) {
	if !s.drawn.Loaded() {
		return nil, errUnreadable
	}
	erased, waiting, err := s.drawn.Erase(request.Epoch, request.Index)
	return &vaultpb.EraseReply{Erased: erased, Waiting: waiting}, err
}

// termIsOver reports whether an epoch's failed samples have been kept for as long as the parties agreed. It goes by
// the settled seals, so that no wrong clock can erase anything.
func (v *Vault) termIsOver(epoch uint64) bool {
	return evidence.MustErase(v.self.Accord(), epoch, v.watermarks.settled.Load())
}

// copyFailed keeps fetching the cases that this vault should keep and lacks, and those that it cannot read, until ctx
// ends. It also deletes those whose term is over.
func (v *Vault) copyFailed(ctx context.Context) {
	for next := ""; sleep.For(ctx, copyFailedEvery); {
		unreadable := len(v.drawn.Unreadable())
		var err error
		if next, err = v.drawn.Scrub(next); len(v.drawn.Unreadable()) > unreadable {
			v.self.Log.Warn("cannot read some samples that were kept", "err", err)
		}
		if err := v.drawn.Expire(v.termIsOver); err != nil {
			v.self.Log.Warn("cannot erase failed samples whose term is over; retrying", "err", err)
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
	wanted = slices.DeleteFunc(wanted, func(r *vaultpb.DrawnRequest) bool { return v.termIsOver(r.Epoch) })
	if len(wanted)+len(listed.Waiting)+len(listed.Erased) == 0 {
		return
	}
	failures, waiting, erased := v.drawn.Groups()
	for _, r := range listed.Erased {
		if failures.Names[drawn.Name{Epoch: r.Epoch, Index: r.Index}] {
			_, _, _ = v.drawn.Erase(r.Epoch, &r.Index) // The next round tries again.
		}
	}
	held := func(epoch uint64, index uint32) bool {
		name := drawn.Name{Epoch: epoch, Index: index}
		return failures.Names[name] || waiting.Names[name] || erased.Names[name]
	}
	for i, request := range append(wanted, listed.Waiting...) {
		room := &failures.Room
		if i >= len(wanted) {
			room = &waiting.Room
		}
		if held(request.Epoch, request.Index) || *room < drawn.Size(nil) {
			continue
		}
		reply, err := peer.Drawn(ctx, request)
		if err != nil {
			return
		}
		k, _, err := drawn.Decrypt(v.self.Secrets, reply.File)
		if err != nil || held(k.Epoch, k.Challenges[0].Index) || drawn.Size(reply.File) > *room {
			continue
		}
		if v.drawn.Keep(k) == nil {
			*room -= drawn.Size(reply.File)
		}
	}
}
