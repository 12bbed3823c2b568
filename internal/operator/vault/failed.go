package vault

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/drawn"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// A sample's shards may be pruned before its verdict, so its case cannot be replaced. This file makes cases as safe as
// shards, by the same three rules:
//
//   - Placement. A case's keepers are the first homes of a stripe, and one more than that stripe can lose.
//   - Writing. The vault that opens a sample gives the others their copies before it hands the opening in,
//     and again with what the tap has encrypted.
//   - Repair. A keeper fetches what it lacks from whoever has it, and is not caught up until it has done so.
//
// Erasures spread with the repair.

const (
	copyFailedEvery = 5 * time.Second
	// mostUnreadable is how many of its unreadable cases, taken at random, a vault asks a peer for in a round. The peer may have none of them.
	mostUnreadable = 16
	// leastCopyRate is the bytes a second below which the copying of a case is given up.
	leastCopyRate = 256 << 10
	// largeCase is the size above which cases are copied one at a time.
	largeCase = 4 << 20
)

// copyTimeout returns how long a case of some size may take from one vault to another.
func copyTimeout(size int64) time.Duration {
	return peerTimeout + time.Duration(size)*time.Second/leastCopyRate
}

// homesOf returns the vaults that should have a copy of a case, and those that stand in for any that is down.
func homesOf(rings *shard.Rings, name drawn.Name) (keepers, others []string) {
	first := (name.Epoch + uint64(name.Index)) % uint64(len(rings.Vaults()))
	p := shard.Placement{Ring: rings.Current(), First: uint32(first)}
	shape := rings.Shape(p)
	homes := rings.Homes(p, shape)
	return homes[:shape.Parity+1], homes[shape.Parity+1:]
}

// spread stores copies of a case on other vaults, so that with this vault's own there are as many as it has keepers.
// Repair makes good any that fails. load returns the case's file, of about the given size, or nil if it is gone.
//
// A copy on its way takes several times its size in memory, at both ends. So a vault has only one large one under way.
func (r *revealer) spread(ctx context.Context, name drawn.Name, size int, load func() []byte) {
	if size > largeCase {
		r.spreading.Lock()
		defer r.spreading.Unlock()
	}
	file := load()
	if file == nil {
		return
	}
	keepers, others := homesOf(r.rings.Of(r.self.Accord()), name)
	candidates := make(chan string, shard.Widest)
	for _, name := range slices.Concat(keepers, others) {
		if name != r.self.Name {
			candidates <- name
		}
	}
	close(candidates)
	var copying sync.WaitGroup
	for range len(keepers) - 1 {
		copying.Go(func() {
			for name := range candidates {
				err := r.copyTo(ctx, name, file)
				if status.Code(err) == codes.InvalidArgument {
					err = r.copyTo(ctx, name, underPresentKey(file, r.self.Secrets))
				}
				if err == nil {
					return
				}
			}
		})
		if size > largeCase {
			copying.Wait()
		}
	}
	copying.Wait()
}

// underPresentKey returns a case's file for a vault that has yet to be restarted with a rotation's next key.
func underPresentKey(file []byte, s config.Secrets) []byte {
	k, _, err := drawn.Decrypt(s, file)
	if err != nil {
		return file
	}
	return k.Encrypt(config.Secrets{Retention: s.Retention})
}

// copyTo has a vault store the file of a case. One that has lately been silent is passed over.
func (r *revealer) copyTo(ctx context.Context, vault string, file []byte) error {
	if since, ok := r.silentSince.Load(vault); ok && time.Since(since.(time.Time)) < copyFailedEvery {
		return context.DeadlineExceeded
	}
	ctx, cancel := context.WithTimeout(ctx, copyTimeout(int64(len(file))))
	defer cancel()
	_, err := vaultpb.NewVaultClient(r.self.RPC.Dial(vault)).Keep(ctx, &vaultpb.KeepRequest{File: file})
	if status.Code(err) == codes.DeadlineExceeded {
		r.silentSince.Store(vault, time.Now())
	}
	return err
}

// Keep stores a copy of a case that the caller is revealing.
func (s server) Keep(_ context.Context, request *vaultpb.KeepRequest) (*vaultpb.KeepReply, error) {
	size := max(s.self.Accord().OpeningWeight(len(request.File)), mostUnkept/256) // Even a small one takes a sync.
	defer s.copiesUnkept.Add(-size)
	if s.copiesUnkept.Add(size) > mostUnkept {
		return nil, errSlowDisk
	}
	if !s.drawn.Loaded() {
		return nil, errUnreadable
	}
	err := s.drawn.KeepCopy(request.File)
	if errors.Is(err, drawn.ErrUndecryptable) {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return new(vaultpb.KeepReply), err
}

// Failed lists the cases that the caller should keep too, and those that it must not.
func (s server) Failed(ctx context.Context, _ *vaultpb.FailedRequest) (*vaultpb.FailedReply, error) {
	if !s.awaitCases(ctx) {
		return nil, ctx.Err()
	}
	list := func(g drawn.Group, wanted func(drawn.Name) bool) (cases []*vaultpb.KeptCase) {
		for n, k := range g {
			if wanted(n) {
				cases = append(cases, &vaultpb.KeptCase{Epoch: n.Epoch, Index: n.Index, Size: k.Size, Exchange: k.Exchange[:]})
			}
		}
		return cases
	}
	rings, caller := s.rings.Of(s.self.Accord()), rpc.Caller(ctx).Name
	callers := func(name drawn.Name) bool {
		keepers, _ := homesOf(rings, name)
		return slices.Contains(keepers, caller)
	}
	failures, waiting, erased := s.drawn.Groups()
	maps.Copy(failures, erased) // Their marks must outlast the disks too, or a backup would bring the text back.
	return &vaultpb.FailedReply{
		Cases:   list(failures, callers),
		Waiting: list(waiting, func(n drawn.Name) bool { return callers(n) && n.Epoch <= s.watermarks.settled.Load() }),
		Erased:  list(erased, func(drawn.Name) bool { return true }),
	}, nil
}

func groupOf(cases []*vaultpb.KeptCase) drawn.Group {
	g := drawn.Group{}
	for _, k := range cases {
		g[drawn.Name{Epoch: k.Epoch, Index: k.Index}] = drawn.Listed{Size: k.Size, Exchange: exchangeID(k.Exchange)}
	}
	return g
}

// awaitCases waits until the vault has read the cases in its folder, if it is going to. It returns false if ctx ends.
func (v *Vault) awaitCases(ctx context.Context) bool {
	if v.casesRead != nil {
		select {
		case <-v.casesRead:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// A caseRepair records from which peers a vault has copied all that it should. It is safe for concurrent use.
type caseRepair struct {
	from  sync.Map      // from a peer's name to the number of the ring under which that was last done
	rings atomic.Uint32 // it is complete for the rings below this number
}

// note completes the repair under a ring, once it covers all the peers that the repair of shards has heard.
func (c *caseRepair) note(ring uint32, heard []string) {
	for _, peer := range heard {
		if under, ok := c.from.Load(peer); !ok || under.(uint32) != ring {
			return
		}
	}
	c.rings.Store(ring + 1)
}

// lacksCases reports whether the vault may lack cases that it should keep, after its start or a change of the ring.
func (v *Vault) lacksCases() bool {
	return v.casesRead != nil && v.cases.rings.Load() <= v.rings.Of(v.self.Accord()).Current()
}

// copyFailed keeps fetching the cases that this vault should keep and lacks, and those that it cannot read, until ctx
// ends. It also deletes those whose term is over.
func (v *Vault) copyFailed(ctx context.Context) {
	var copying sync.WaitGroup
	defer copying.Wait()
	var busy sync.Map // the peers that it is copying from, so that a silent one holds up no other
	for next, last := "", time.Now(); v.awaitCases(ctx); {
		due := time.Since(last) >= copyFailedEvery
		if due {
			last, next = time.Now(), v.tendCases(next)
		}
		ring := v.rings.Of(v.self.Accord()).Current()
		for _, peer := range v.self.Admitted(wire.Vault) {
			if under, _ := v.cases.from.Load(peer); peer == v.self.Name || under == ring && !due {
				continue
			}
			if _, asking := busy.LoadOrStore(peer, true); asking {
				continue
			}
			copying.Go(func() {
				defer busy.Delete(peer)
				if v.copyFailedFrom(ctx, vaultpb.NewVaultClient(v.self.RPC.Dial(peer))) == nil {
					v.cases.from.Store(peer, ring)
				}
			})
		}
		if v.lacksCases() {
			sleep.For(ctx, eagerPause)
		} else {
			sleep.Beat(ctx, time.Second)
		}
	}
}

// tendCases reads back the next few cases, as [drawn.Store.Scrub] does, and deletes those whose term is over.
func (v *Vault) tendCases(after string) (next string) {
	unreadable := len(v.drawn.Unreadable())
	next, err := v.drawn.Scrub(after)
	if len(v.drawn.Unreadable()) > unreadable {
		v.self.Log.Warn("cannot read some samples that were kept", "err", err)
	}
	if err := v.drawn.Expire(v.termIsOver); err != nil {
		v.self.Log.Warn("cannot erase failed samples whose term is over; retrying", "err", err)
	}
	return next
}

// copyFailedFrom copies all of a peer's cases that this vault should keep, lacks, and has room for.
func (v *Vault) copyFailedFrom(ctx context.Context, peer vaultpb.VaultClient) error {
	listing, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	listed, err := peer.Failed(listing, new(vaultpb.FailedRequest))
	unreadable := v.drawn.Unreadable()
	if err != nil || len(listed.Cases)+len(listed.Waiting)+len(listed.Erased)+len(unreadable) == 0 {
		return err
	}
	v.fetchingCases.Lock() // Several peers list each case, and it is fetched from one.
	defer v.fetchingCases.Unlock()
	err = v.eraseLike(groupOf(listed.Erased))
	failures, waiting, erased := v.drawn.Groups()
	maps.Copy(failures, erased)
	offered, offeredWaiting := groupOf(listed.Cases), groupOf(listed.Waiting)
	maps.DeleteFunc(offered, func(n drawn.Name, _ drawn.Listed) bool { return v.termIsOver(n.Epoch) })
	wanted := slices.Concat(v.drawn.Wanted(failures, offered), v.drawn.Wanted(waiting, offeredWaiting))
	maps.Copy(offered, offeredWaiting)
	for _, name := range append(wanted, unreadable[:min(len(unreadable), mostUnreadable)]...) {
		if failures[name].Size+waiting[name].Size > 0 {
			continue
		}
		fetchErr := v.fetchCase(ctx, peer, name, offered[name].Size)
		err = errors.Join(err, fetchErr)
		if status.Code(fetchErr) == codes.DeadlineExceeded {
			break
		}
	}
	return err
}

// fetchCase copies one case, if the peer still has it and it can be read.
func (v *Vault) fetchCase(ctx context.Context, peer vaultpb.VaultClient, name drawn.Name, size int64) error {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout(size))
	defer cancel()
	for _, without := range []bool{false, true} {
		reply, err := peer.Drawn(ctx, &vaultpb.DrawnRequest{Epoch: name.Epoch, Index: name.Index, WithoutNextKey: without})
		if len(reply.GetFile()) == 0 {
			return err
		}
		if k, _, err := drawn.Decrypt(v.self.Secrets, reply.File); err == nil {
			return v.drawn.Keep(k)
		}
	}
	return nil
}
