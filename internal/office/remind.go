package office

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
)

// remind is the office's [quorum.Reminding]. It adds the last seal that the office accepted, which the office saves
// before it draws, and raises the alarm if the replicas have stopped.
func (o *office) remind(c *quorum.Client, ctx context.Context, r wire.Reminder, q *pb.Reminder) (*pb.Reminded, error) {
	r.Seal = o.last.Load()
	if !q.KeptRunning { // Otherwise the replicas have since been found to lack nothing.
		q.Witnessed = o.witnessed.Load()
	}
	if err := o.memory.Lost(); err != nil && r.Seal != nil && o.alarm() == nil {
		o.self.Log.Error("the replicas have stopped", "accepted", r.Seal.Seal.Epoch, "error", err)
		o.setErr(fmt.Errorf("%w: %w", errRewritten, quorum.ErrHistoryLost))
	}
	reply, err := c.Remind(ctx, r, q)
	if err == nil {
		o.reminded.Store(c.Replicas[0], time.Now())
	}
	return reply, err
}

// checkInTouch returns an error unless a majority of the replicas has lately taken a reminder.
func (o *office) checkInTouch() error {
	a := o.self.Accord()
	replicas := a.Replicas()
	silent := slices.DeleteFunc(slices.Clone(replicas), func(name string) bool {
		at, ever := o.reminded.Load(name)
		return ever && time.Since(at.(time.Time)) <= quorum.StuckAfter
	})
	if len(replicas)-len(silent) < a.Majority() {
		return fmt.Errorf("cannot reach a majority of the replicas, and so cannot draw: see to %s, and the network to them", strings.Join(silent, ", "))
	}
	return nil
}
