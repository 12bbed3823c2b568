package health

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

// An amendment may take only one vault and one replica out of service, but a series of amendments could take them all. Whether
// the next can be spared depends on which nodes are running, and the ledger does not know that. So each party asks its own
// side before it signs: the operator the vaults, and the office the replicas.

// CheckVaultsToSpare returns an error if the terms t take a vault out of service that the stored data needs now. self must
// have one of the operator's keys.
func CheckVaultsToSpare(ctx context.Context, self *node.Self, t wire.Terms) error {
	displaced := self.Accord().Displaced(t, wire.Vault)
	if len(displaced) == 0 {
		return nil
	}
	rings, answers := askVaults(ctx, self)
	// A vault that is down, or still catching up, already counts as holding nothing. The loss of any other must leave room
	// for one fault more, if the erasure code has that much.
	needed := 0
	if answers[displaced[0]].GetCaughtUp() {
		needed = min(2, shard.ShapeFor(len(rings.Vaults())).Parity)
	}
	if dataMargin(rings, answers) >= needed {
		return nil
	}
	behind := slices.DeleteFunc(slices.Clone(rings.Vaults()), func(name string) bool { return answers[name].GetCaughtUp() })
	if len(behind) == 0 {
		behind = []string{"all answer, but they have yet to confirm the latest writes"}
	}
	return fmt.Errorf(`the stored data cannot spare %s while other vaults are down or catching up (%s): start them, and wait until "tapseal status" says that stored-data is ok`,
		displaced[0], strings.Join(behind, ", "))
}

// sparingTime is for how long the replicas may try to show that they work without one of them.
const sparingTime = 15 * time.Second

// CheckReplicasToSpare returns an error if the terms t take a replica out of service that the ledger needs for a majority. The
// ledger could then take no further amendment, even to replace a replica whose host is gone.
func CheckReplicasToSpare(ctx context.Context, self *node.Self, t wire.Terms) error {
	a := self.Accord()
	displaced := a.Displaced(t, wire.Replica)
	if len(displaced) == 0 {
		return nil
	}
	// Readiness can be some seconds old, and may rest on the very replica that is to go. So each also tries without that one.
	// A busy replica gets several tries.
	others := slices.DeleteFunc(a.Names(wire.Replica), func(name string) bool { return name == displaced[0] })
	var ready, working []string
	lacking := func(passed []string) []string {
		return slices.DeleteFunc(slices.Clone(others), func(name string) bool { return slices.Contains(passed, name) })
	}
	enough := func(passed []string) bool { return len(others)-len(lacking(passed)) >= a.Majority() }
	for began := time.Now(); time.Since(began) < sparingTime && ctx.Err() == nil; sleep.For(ctx, time.Second/2) {
		yes, _ := pollWithin(ctx, timeout, self, wire.Replica, "")
		ready = append(ready, yes...)
		works, _ := pollWithin(ctx, ledger.WorksWithin+timeout, self, wire.Replica, ledger.AskWorksWithout+displaced[0])
		working = append(working, slices.DeleteFunc(works, func(name string) bool { return !slices.Contains(ready, name) })...)
		if enough(working) {
			return nil
		}
	}
	unready := lacking(ready)
	if enough(ready) { // Otherwise those explain why the rest have no majority either.
		unready = lacking(working)
	}
	return fmt.Errorf("the ledger cannot spare %s while other replicas are down, catching up, or unable to sync or to reach each other (%s): mend or replace those first, and wait until they are ready",
		displaced[0], strings.Join(unready, ", "))
}

// AnyCheckerSays reports whether some checker answers yes to a question. Busy ones get a few tries.
func AnyCheckerSays(ctx context.Context, self *node.Self, question string) bool {
	for range 3 {
		yes, no := pollWithin(ctx, timeout, self, wire.Checker, question)
		if len(yes) > 0 || len(no) == wire.Checkers {
			return len(yes) > 0
		}
		sleep.For(ctx, time.Second)
	}
	return false
}
