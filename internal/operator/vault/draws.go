package vault

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/retention"
)

// This file follows the draws that a vault is working on, and decides when it gives one up.
//
// A missed reveal is a final verdict against the operator. For a day, the replicas sign none unless a vault has told a tap that it
// gives up the epoch. A vault does so only if it has established, for every challenge that still lacks a reveal, that the sample
// is gone. Whatever it has not tried, is still working on, cannot find out, or has yet to hand in, keeps it from giving up.
// Such a delay costs the operator its service, and never a verdict.

// noteAttempt takes the outcome of an attempt to read a task's sample. The vault gives the sample up once every attempt during
// a whole window has shown that it is gone. That leaves time to start a vault on an old disk that still has it.
func (t *task) noteAttempt(err error, window time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case !retention.Gone(err):
		t.goneSince = time.Time{}
	case t.goneSince.IsZero():
		t.goneSince = time.Now()
	}
	t.givenUp.Store(!t.goneSince.IsZero() && time.Since(t.goneSince) >= window)
}

// openDraws are the draws that have challenges without a reveal. They must be added in order, and none may be left out. The zero
// value is ready to use, and it is safe for concurrent use.
type openDraws struct {
	// pruned is the last epoch that an earlier run of this vault saw settled. If one of those is drawn again, the inspection has gone back
	// to old disks. Its samples were pruned with good reason, so it is never given up, even before
	// a tap has seen the vault's reminder.
	pruned uint64

	mu    sync.Mutex
	draws []*openDraw // oldest first
}

type openDraw struct {
	epoch uint64
	tasks []*task // those that are not known to have a reveal
	stop  context.CancelFunc

	done   []uint32 // the indexes of the other tasks
	undone bool     // the latest reply lacked one of those, as it does after the replicas are restored
}

// add returns the tasks of a draw, and a context that ends once they all have reveals.
func (o *openDraws) add(
	ctx context.Context, keys config.Secrets, drawn *quorum.Challenges,
) (context.Context, []*task) {
	ctx, stop := context.WithCancel(ctx)
	tasks := make([]*task, len(drawn.Samples))
	for i := range tasks {
		record, _ := retention.Unmask(keys, drawn.Proofs[i].Record) // If no key fits, each attempt to open it says so.
		tasks[i] = newTask(ctx, Challenge{drawn.Samples[i], record})
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.draws = append(o.draws, &openDraw{epoch: drawn.Draw.Epoch, tasks: slices.Clone(tasks), stop: stop})
	return ctx, tasks
}

// list returns the draws' epochs, and the last epoch up to which every task without a reveal has been given up, or 0.
func (o *openDraws) list() (epochs []uint64, givenUp uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	hope := false
	for _, d := range o.draws {
		epochs = append(epochs, d.epoch)
		hope = hope || d.undone || d.epoch <= o.pruned || slices.ContainsFunc(d.tasks, func(t *task) bool { return !t.givenUp.Load() })
		if !hope {
			givenUp = d.epoch
		}
	}
	return epochs, givenUp
}

// settle settles the tasks that a tap says have reveals, and stops the work on each draw that has no others.
func (o *openDraws) settle(reply *replicapb.RevealedReply) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.draws = slices.DeleteFunc(o.draws, func(d *openDraw) bool {
		lacks := func(index uint32) bool {
			return d.epoch > reply.Settled && !wire.ChallengeSet(reply.Revealed[d.epoch]).Has(index)
		}
		d.undone = slices.ContainsFunc(d.done, lacks)
		d.tasks = slices.DeleteFunc(d.tasks, func(t *task) bool {
			if lacks(t.Index) {
				return false
			}
			t.settle()
			d.done = append(d.done, t.Index)
			return true
		})
		if len(d.tasks) == 0 {
			d.stop()
		}
		return len(d.tasks) == 0
	})
}

// pollReveals tells a tap what the vault has given up, and learns which challenges have gained a reveal. After a failure, the next poll will.
func (r *revealer) pollReveals(ctx context.Context) {
	epochs, givenUp := r.draws.list()
	if len(epochs) == 0 {
		return
	}
	if r.mayGiveUp != nil && !r.mayGiveUp() {
		givenUp = 0
	}
	if givenUp > 0 {
		r.givingUp.Do(func() {
			r.self.Log.Error("giving up samples that are lost; their reveals will be missed", "through_epoch", givenUp)
		})
		// The call may go on trying for a minute, by which time the samples may be back.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, quorum.StuckAfter)
		defer cancel()
	}
	if reply, err := r.courier.Revealed(ctx, givenUp, epochs...); err == nil {
		r.draws.settle(reply)
	}
}
