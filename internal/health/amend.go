package health

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/rpc"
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
		needed = min(2, rings.Shape(shard.Placement{Ring: rings.Current()}).Parity)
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

// CheckVaultsToAdd returns an error if the terms t so change the vaults or their racks that those which run now could confirm no write. Gateways go by
// the new list at once, and the new vaults can start only afterwards. self has one of the operator's keys, or is nil if there is none.
func CheckVaultsToAdd(ctx context.Context, self *node.Self, a *wire.Accord, t wire.Terms) error {
	next, err := a.WithTerms(t)
	if err != nil {
		return err
	}
	was, is := a.Own().Names(wire.Vault), next.Own().Names(wire.Vault)
	running, before := was, shard.RingsOf(a)
	after := before.Next(is, shard.RacksOf(next))
	if after == before {
		return nil
	}
	if self != nil {
		_, answers := askVaults(ctx, self)
		// If too few answer even now, they may only be out of reach. And if they are down, there is no service to spare.
		if answering := slices.Collect(maps.Keys(answers)); canConfirm(before, answering) {
			running = answering
		}
	}
	displaced := a.Displaced(t, wire.Vault)
	left := slices.DeleteFunc(slices.Clone(running), func(name string) bool { return slices.Contains(displaced, name) })
	if canConfirm(after, left) {
		return nil
	}
	shape := after.Sturdiest(shard.Placement{Ring: after.Current()})
	return fmt.Errorf("every link would stop until more vaults run, since a write needs %d running vaults among %d neighbours in the list: "+
		"start any that are down, or add fewer at a time, and start each before you add more", shape.Quorum(), shape.Width())
}

// canConfirm reports whether some stripe of the latest ring has a quorum among those that are running.
func canConfirm(rings *shard.Rings, running []string) bool {
	for first := range rings.Vaults() {
		placement := shard.Placement{Ring: rings.Current(), First: uint32(first)}
		shape := rings.Sturdiest(placement)
		stripe := slices.Clone(rings.Homes(placement, shape))
		if len(slices.DeleteFunc(stripe, func(name string) bool { return !slices.Contains(running, name) })) >= shape.Quorum() {
			return true
		}
	}
	return false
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
	others := slices.DeleteFunc(a.Replicas(), func(name string) bool { return name == displaced[0] })
	var ready, working []string
	lacking := func(passed []string) []string {
		return slices.DeleteFunc(slices.Clone(others), func(name string) bool { return slices.Contains(passed, name) })
	}
	enough := func(passed []string) bool { return len(others)-len(lacking(passed)) >= a.Majority() }
	for began := time.Now(); time.Since(began) < sparingTime && ctx.Err() == nil; sleep.For(ctx, time.Second/2) {
		yes, _ := pollWithin(ctx, rpc.AnswerTimeout, self, wire.Replica, "")
		waiting, _ := pollWithin(ctx, rpc.AnswerTimeout, self, wire.Replica, wire.AwaitsQuestion) // perhaps for this very amendment
		ready = slices.Concat(ready, yes, waiting)
		question := ledger.AskWorksWithout + displaced[0]
		works, _ := pollWithin(ctx, ledger.WorksWithin+rpc.AnswerTimeout, self, wire.Replica, question)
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

// CheckSealsGoOn returns an error if the terms t stop so many of the office and the checkers that nothing is sealed until
// they are restarted. A seal needs one of those, and two while a replica is absent.
func CheckSealsGoOn(a *wire.Accord, t wire.Terms) error {
	left := func(role wire.Role) int { return len(a.Own().Names(role)) - len(a.Displaced(t, role)) }
	if left(wire.Office)+left(wire.Checker) == 0 {
		return errors.New("no epoch could be sealed until an office or a checker is restarted with its new key, and every link would soon stop: " +
			"leave one of them to another amendment, or restart those first")
	}
	if len(a.Displaced(t, wire.Replica)) == 0 || min(left(wire.Office), 1)+left(wire.Checker) >= 2 {
		return nil
	}
	return errors.New("no epoch could be sealed until these nodes are restarted, and every link would soon stop: " +
		"give the replica an amendment of its own")
}

// AnyCheckerSays reports whether some checker answers yes to a question. Busy ones get a few tries.
func AnyCheckerSays(ctx context.Context, self *node.Self, question string) bool {
	for range 3 {
		yes, no := pollWithin(ctx, rpc.AnswerTimeout, self, wire.Checker, question)
		if len(yes) > 0 || len(no) == wire.Checkers {
			return len(yes) > 0
		}
		sleep.For(ctx, time.Second)
	}
	return false
}
