package health

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/parallel"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/internal/operator/vault/repair"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// This file judges how safe the operator's stored requests and answers are. They are erasure-coded: each
// block is split into shards, which together are called a stripe, and each shard goes to a different vault.
// With nine vaults, any six of a stripe's nine shards rebuild the block. A stripe's margin is how many more
// vaults it can lose and still be read: in that example, 3 when all is well. It is -1 if too few are left
// already.

// storedData is the name of the [Line] that reports on the data in all the vaults together.
const storedData = "stored-data"

// askVaults returns the accord's vaults, and the status of each that answers. A vault counts as caught up only if it knows
// that list of vaults, and has compared its shards with its peers' since it was asked. So the margin is true of every write
// that was confirmed before the call, although the newest are at first on only a quorum of vaults.
func askVaults(ctx context.Context, self *node.Self) (*shard.Rings, map[string]*vaultpb.StatusReply) {
	rings := shard.RingsOf(self.Accord())
	answers := map[string]*vaultpb.StatusReply{}
	var mu sync.Mutex
	parallel.Each(rings.Vaults(), func(_ int, name string) {
		vault := vaultpb.NewVaultClient(self.RPC.Dial(name))
		status := askVault(ctx, vault, false, rpc.AnswerTimeout)
		if status.GetCaughtUp() {
			status = askVault(ctx, vault, true, repair.MaxLag+rpc.AnswerTimeout)
		}
		if status == nil {
			return
		}
		status.CaughtUp = status.CaughtUp && status.Ring == rings.Current()
		mu.Lock()
		defer mu.Unlock()
		answers[name] = status
	})
	return rings, answers
}

// askVault returns nil if the vault does not answer in time.
func askVault(ctx context.Context, vault vaultpb.VaultClient, fresh bool, limit time.Duration) *vaultpb.StatusReply {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	status, _ := vault.Status(ctx, &vaultpb.StatusRequest{Fresh: fresh})
	return status
}

// dataMargin returns the margin of the worst stripe: how many more vaults can be lost before some data is
// unreadable.
//
// It takes the lower of two figures, because each has a blind spot. The first is the margin that the vaults
// report. It covers all their stripes, but a vault notices a moment late that a peer is down. The second is
// computed here, from which vaults have just answered that they are caught up. It is up to date, but covers
// only stripes that are placed according to the accord's current list of vaults, and not an earlier list.
func dataMargin(rings *shard.Rings, answers map[string]*vaultpb.StatusReply) int {
	shape := rings.Shape(shard.Placement{Ring: rings.Current()})
	margin := shape.Parity
	for first, name := range rings.Vaults() {
		homes := rings.Homes(shard.Placement{Ring: rings.Current(), First: uint32(first)}, shape)
		margin = min(margin, shape.Margin(homes, func(name string) bool { return answers[name].GetCaughtUp() }))
		if answers[name].GetCaughtUp() {
			margin = min(margin, int(answers[name].Margin))
		}
	}
	return margin
}

// judgeData reports the margin of the worst stripe, and any data that is lost.
func judgeData(rings *shard.Rings, answers map[string]*vaultpb.StatusReply) Line {
	shape, margin := rings.Shape(shard.Placement{Ring: rings.Current()}), dataMargin(rings, answers)
	var lost []string
	var maybeLost bool
	for _, name := range rings.Vaults() {
		maybeLost = maybeLost || answers[name].GetMaybeLost()
		if answers[name].GetLost() {
			lost = append(lost, name)
		}
	}

	const wait = "start the vaults that are down, and let all become ready before you stop another"
	bears := fmt.Sprintf("it can bear the loss of %d more of the vaults", margin)
	switch {
	case len(lost) > 0:
		return Line{storedData, Lost, "confirmed data is gone, and cannot be rebuilt on " + strings.Join(lost, ", "),
			"restart any vault whose old disk still exists on that disk, one at a time, and let each finish rebuilding; otherwise the samples that fall in that data will be missed"}
	case maybeLost:
		return Line{storedData, Degraded, "some of it may be gone, unless its writes were cut short: the tap that could tell is down or has restarted",
			"restart any vault whose old disk still exists on that disk, one at a time; otherwise the next audit will show"}
	case margin == shape.Parity && len(rings.Racks()) == 0:
		return Line{Name: storedData, State: OK, Detail: bears + "; with no racks declared, a rack's loss may stop the links"}
	case margin == shape.Parity:
		return Line{Name: storedData, State: OK, Detail: bears}
	case margin < 0:
		return Line{storedData, Degraded, "some of it may be unreadable until vaults return or catch up", wait}
	case margin == 0:
		return Line{storedData, Degraded, "it cannot bear the loss of another vault", wait}
	}
	return Line{storedData, Degraded, bears, wait}
}
