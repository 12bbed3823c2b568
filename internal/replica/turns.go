package replica

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/rpc"
)

// turnsAtOnce is how many of one party's calls a replica works on at a time.
const turnsAtOnce = 8

// turns share a replica's processors and disk between its callers. A call beyond its party's turns
// waits, in order, behind that party's calls alone. The operator has many keys, so its gateways are
// one party and its vaults another. No turn is held while waiting for a caller, who may have paused.
type turns struct {
	parties sync.Map // a role, or else a node's name, to its *semaphore.Weighted
	vaults  sync.Map // the context of each vault's call that has a turn or wants one, to the ledger time when it came
}

func (t *turns) of(caller audit.Node) *semaphore.Weighted {
	var party any = caller.Name
	if caller.Role == audit.Gateway || caller.Role == audit.Vault {
		party = caller.Role
	}
	queue, ok := t.parties.Load(party)
	if !ok {
		queue, _ = t.parties.LoadOrStore(party, semaphore.NewWeighted(turnsAtOnce))
	}
	return queue.(*semaphore.Weighted)
}

// inTurn runs do once the caller of ctx has a turn.
func inTurn[T any](ctx context.Context, t *turns, b book, do func(book) (*T, error)) (*T, error) {
	caller := rpc.Caller(ctx)
	if caller.Role == audit.Vault {
		t.vaults.Store(ctx, b.now())
		defer t.vaults.Delete(ctx)
	}
	queue := t.of(caller)
	if err := queue.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer queue.Release(1)
	return do(b)
}

// vaultWaits reports whether a vault is still waiting for the answer to a call that came before a ledger time.
func (t *turns) vaultWaits(before time.Duration) bool {
	for call, came := range t.vaults.Range {
		if came.(time.Duration) < before && call.(context.Context).Err() == nil {
			return true
		}
	}
	return false
}
