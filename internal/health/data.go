package health

import (
	"context"
	"fmt"
	"strings"
	"sync"

	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/internal/operator/vault/repair"
)

// This file judges how safe the operator's stored requests and answers are. They are erasure-coded: each
// block is split into shards, which together are called a stripe, and each shard goes to a different vault.
// With nine vaults, any six of a stripe's nine shards rebuild the block. A stripe's margin is how many more
// vaults it can lose and still be read: in that example, 3 when all is well. It is -1 if too few are left
// already.

// storedData is the name of the [Line] that reports on the data in all the vaults together.
const storedData = "stored-data"

// A vaultAnswer is one vault's report on the stored data. It is the zero value for a vault that does
// not answer.
type vaultAnswer struct {
	caughtUp bool // the vault holds every shard that it should
	lost     bool // the vault knows of data that was once safely stored, and cannot be rebuilt
	margin   int  // how many more vaults its worst stripe can lose; valid only if caughtUp
}

// surveyData asks every vault about the stored data.
func surveyData(ctx context.Context, self *node.Self) Line { return judgeData(askVaults(ctx, self)) }

// askVaults returns the accord's vaults, and the report of each.
func askVaults(ctx context.Context, self *node.Self) (*shard.Rings, map[string]vaultAnswer) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	rings := shard.RingsOf(self.Accord())
	answers := map[string]vaultAnswer{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, name := range rings.Vaults() {
		asking.Go(func() {
			a := askVault(ctx, grpc_health_v1.NewHealthClient(self.RPC.Dial(name)), shard.ShapeFor(len(rings.Vaults())).Parity)
			mu.Lock()
			defer mu.Unlock()
			answers[name] = a
		})
	}
	asking.Wait()
	return rings, answers
}

// askVault collects one vault's report. Each question is sent as the service name of a gRPC health check, and
// SERVING means yes. Since a vault answers only yes or no, askVault finds the margin by asking about each
// value in turn. It starts from parity, the number of spare shards in a stripe, and goes downwards.
func askVault(ctx context.Context, vault grpc_health_v1.HealthClient, parity int) (a vaultAnswer) {
	var failed bool
	ask := func(question string) bool {
		reply, err := vault.Check(ctx, &grpc_health_v1.HealthCheckRequest{Service: question})
		failed = failed || err != nil
		return reply.GetStatus() == grpc_health_v1.HealthCheckResponse_SERVING
	}
	a.lost = !ask(repair.AskIntact) && !failed
	a.margin = parity
	for a.margin >= 0 && !failed && !ask(repair.AskBears(a.margin)) {
		a.margin--
	}
	a.caughtUp = ask(repair.AskCaughtUp) && !failed
	return a
}

// dataMargin returns the margin of the worst stripe: how many more vaults can be lost before some data is
// unreadable.
//
// It takes the lower of two figures, because each has a blind spot. The first is the margin that the vaults
// report. It covers all their stripes, but a vault notices a moment late that a peer is down. The second is
// computed here, from which vaults have just answered that they are caught up. It is up to date, but covers
// only stripes that are placed according to the accord's current list of vaults, and not an earlier list.
func dataMargin(rings *shard.Rings, answers map[string]vaultAnswer) int {
	shape := shard.ShapeFor(len(rings.Vaults()))
	margin := shape.Parity
	for first, name := range rings.Vaults() {
		homes := rings.Homes(shard.Placement{Ring: rings.Current(), First: uint32(first)}, shape)
		margin = min(margin, shape.Margin(homes, func(name string) bool { return answers[name].caughtUp }))
		if answers[name].caughtUp {
			margin = min(margin, answers[name].margin)
		}
	}
	return margin
}

// judgeData reports the margin of the worst stripe, and any data that is lost.
func judgeData(rings *shard.Rings, answers map[string]vaultAnswer) Line {
	shape, margin := shard.ShapeFor(len(rings.Vaults())), dataMargin(rings, answers)
	var lost []string
	for _, name := range rings.Vaults() {
		if answers[name].lost {
			lost = append(lost, name)
		}
	}

	const wait = "start the vaults that are down, and let all become ready before you stop another"
	bears := fmt.Sprintf("it can bear the loss of %d more of the vaults", margin)
	switch {
	case len(lost) > 0:
		return Line{storedData, Lost, "confirmed data is gone, and cannot be rebuilt on " + strings.Join(lost, ", "),
			"start any vault whose old disk still exists; otherwise the samples that fall in that data will be missed"}
	case margin == shape.Parity:
		return Line{Name: storedData, State: OK, Detail: bears}
	case margin < 0:
		return Line{storedData, Degraded, "some of it may be unreadable until vaults return or catch up", wait}
	case margin == 0:
		return Line{storedData, Degraded, "it cannot bear the loss of another vault", wait}
	}
	return Line{storedData, Degraded, bears, wait}
}
