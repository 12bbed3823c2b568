package vault

import (
	"context"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
)

// A vault is at rest while it is ready, lacks nothing, and nobody waits for a round of its repair. It then lets peers
// and taps hold its calls until they have news. Once the rest ends, it asks them all again at once.

// A rest is safe for concurrent use. The zero value is ready.
type rest struct {
	waiters atomic.Int32 // for a round of repair

	mu   sync.Mutex
	over context.Context // ends with the present rest, or has ended
	end  context.CancelFunc
}

// resting returns a context that lasts for as long as the vault is at rest.
func (v *Vault) resting() context.Context {
	r := &v.rest
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.over == nil || r.over.Err() != nil {
		r.over, r.end = context.WithCancel(context.Background())
	}
	if v.report().Ready() != nil || !v.vetted.Load() || r.waiters.Load() > 0 || v.repairState.Load().Backlog > 0 {
		r.end()
	}
	return r.over
}

// hurry keeps the vault from resting until the result is called.
func (v *Vault) hurry() (done func()) {
	v.rest.waiters.Add(1)
	v.resting()
	return func() { v.rest.waiters.Add(-1) }
}

// watchRest notices the end of each rest. It looks so often that only a real pause leaves a gap of minPause.
func (v *Vault) watchRest(ctx context.Context) {
	for sleep.Beat(ctx, sleep.Tick) {
		v.resting()
	}
}

// askKnowing makes a call that may be held while its answer would repeat known, but not beyond the end of rest.
func askKnowing[M proto.Message](ctx, rest context.Context, known M, ask func(context.Context) (M, error)) (M, error) {
	if rest.Err() == nil && known.ProtoReflect().IsValid() {
		held, cancel := context.WithCancel(rpc.Knowing(ctx, known))
		defer cancel()
		defer context.AfterFunc(rest, cancel)()
		if answer, err := ask(held); err == nil || rest.Err() == nil {
			return answer, err
		}
	}
	return ask(ctx)
}
