package replica

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/internal/rpc"
)

// slotsPerParty is how many of one party's calls a replica works on at a time.
const slotsPerParty = 8

// A fairQueue shares a replica's processors and disk between its callers. Callers are grouped into parties, and each
// running call takes one of its party's slots. When a party has used all its slots, its next call waits, in order,
// behind that party's calls only. Most nodes are a party by themselves. But the operator has many nodes, so all its
// gateways are one party, and all its vaults another.
//
// No slot is held while waiting for a caller, who may have paused.
type fairQueue struct {
	parties sync.Map // from a role or a node's name to that party's *semaphore.Weighted
	vaults  sync.Map // from the context of each running or waiting vault call to the ledger time at which it came
}

// slots returns the slots of a caller's party.
func (q *fairQueue) slots(caller audit.Node) *semaphore.Weighted {
	var party any = caller.Name
	if caller.Role == audit.Gateway || caller.Role == audit.Vault {
		party = caller.Role
	}
	slots, ok := q.parties.Load(party)
	if !ok {
		slots, _ = q.parties.LoadOrStore(party, semaphore.NewWeighted(slotsPerParty))
	}
	return slots.(*semaphore.Weighted)
}

// inQueue waits for one of the caller's slots, and runs do while holding it. do gets the state as it was before the
// wait.
func inQueue[T any](ctx context.Context, q *fairQueue, state rules.State, do func(rules.State) (*T, error)) (*T, error) {
	caller := rpc.Caller(ctx)
	if caller.Role == audit.Vault {
		q.vaults.Store(ctx, state.Now())
		defer q.vaults.Delete(ctx)
	}
	slots := q.slots(caller)
	if err := slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer slots.Release(1)
	return do(state)
}

// vaultWaits reports whether a vault is still waiting for the answer to a call that came before the given ledger time.
// Such a delay is this replica's doing, so watchReveals extends the vaults' deadlines while it lasts.
func (q *fairQueue) vaultWaits(before time.Duration) bool {
	for call, came := range q.vaults.Range {
		if came.(time.Duration) < before && call.(context.Context).Err() == nil {
			return true
		}
	}
	return false
}
