package replica

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/recovery"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// pledge binds this replica to a chosen seal, and returns nil once it may cosign that: see rules/pledge.go. The answers
// to reminders sync the pledge, and hand it out.
func (g *guard) pledge(ctx context.Context, chosen *evidence.Certificate) (err error) {
	if err := g.checkNoDoubt(g.local()); err != nil {
		return err
	}
	g.change(func(state rules.State) (change kv.Txn) {
		change, err = state.PledgeTo(chosen)
		return change
	})
	for err == nil {
		if err := g.checkPledgeHeld(g.local()); err == nil || !sleep.For(ctx, rules.TickEvery/40) {
			return err
		}
	}
	return err
}

// checkPledgeHeld returns an error while a seal waits for other nodes to hold this replica's pledge.
func (g *guard) checkPledgeHeld(state rules.State) error {
	if !state.IsPledging() {
		return nil
	}
	taps := slices.DeleteFunc(recovery.Names(g.view(state).Waits(recovery.Cosign)), func(name string) bool {
		n, _ := state.Accord.LastListed(name)
		return n.Role != wire.Tap
	})
	if len(taps) > 0 {
		return fmt.Errorf("the seal waits to hear from an office or a checker, or else from %s", strings.Join(taps, ", "))
	}
	return nil
}
