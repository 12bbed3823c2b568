package replica

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/tapseal/tapseal/core/rpc"
)

// slotsPerCaller is how many of one node's calls a replica works on at a time.
const slotsPerCaller = 8

// A fairQueue shares a replica's processors and disk between its callers. Each running call takes one of its caller's
// slots. When a caller has used all its slots, its next call waits, in order, behind its own calls only.
//
// No slot is held while waiting for a caller, who may have paused.
type fairQueue struct {
	callers sync.Map // from a node's name to its *semaphore.Weighted
}

// slots returns a caller's slots.
func (q *fairQueue) slots(caller string) *semaphore.Weighted {
	slots, ok := q.callers.Load(caller)
	if !ok {
		slots, _ = q.callers.LoadOrStore(caller, semaphore.NewWeighted(slotsPerCaller))
	}
	return slots.(*semaphore.Weighted)
}

// inQueue waits for one of the caller's slots, and runs do while holding it.
func inQueue[T any](ctx context.Context, q *fairQueue, do func() (*T, error)) (*T, error) {
	slots := q.slots(rpc.Caller(ctx).Name)
	if err := slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer slots.Release(1)
	return do()
}
