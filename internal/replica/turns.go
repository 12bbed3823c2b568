package replica

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/node"
)

// turnsAtOnce is how many of one party's calls a replica works on at a time.
const turnsAtOnce = 8

// turns share a replica's processors and disk between its callers. A call beyond its party's turns
// waits, in order, behind that party's calls alone. The operator has many keys, so its gateways are
// one party and its vaults another. No turn is held while waiting for a caller, who may have paused.
type turns struct{ parties sync.Map }

// take waits for a turn for the caller of ctx.
func (t *turns) take(ctx context.Context) (done func(), _ error) {
	caller := node.Caller(ctx)
	party := caller.Role
	if party != audit.Gateway && party != audit.Vault {
		party += audit.Role("/" + caller.Name)
	}
	held, _ := t.parties.LoadOrStore(party, semaphore.NewWeighted(turnsAtOnce))
	queue := held.(*semaphore.Weighted)
	return func() { queue.Release(1) }, queue.Acquire(ctx, 1)
}
