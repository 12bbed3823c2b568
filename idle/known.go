package idle

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/tapseal/tapseal/core/wire"
)

// A KnownAnswer is a unit whose result is published, so that an implementation can be tested against it.
type KnownAnswer struct {
	Shape  wire.IdleShape
	Seed   wire.Hash
	Result string // in hex
}

// KnownAnswers returns units that are small enough to check at every start.
func KnownAnswers() []KnownAnswer {
	return []KnownAnswer{
		{wire.IdleShape{Rows: 1, Width: 64, Steps: 1}, wire.Hash{}, "355043a4e7547aab936432d629dbfbb306b92a71d4637efd4a8a61ea30616911"},
		{wire.IdleShape{Rows: 4, Width: 64, Steps: 16}, wire.Hash{1}, "f6c9012db2c6d8224935e99bed2a788ebf3ad1da84b8eea31c815b694b0aab03"},
		{wire.IdleShape{Rows: 33, Width: 320, Steps: 3}, wire.Hash{31: 2}, "36c4a7d3287eba322174a2fadace456e8d7d2bc5324d0e37d20016d55ed6453a"},
	}
}

// ErrWrongAnswer means that a worker runs, but computes another function.
var ErrWrongAnswer = errors.New("the idle worker does not give the known answers")

// Check returns nil if w gives all the known answers. A gateway that used a worker which fails them would earn
// mismatches, and a replayer would accuse an honest operator.
func Check(ctx context.Context, w Worker) error {
	for i, k := range KnownAnswers() {
		got, err := w.Work(ctx, k.Shape, k.Seed)
		if err != nil {
			return fmt.Errorf("known answer %d of idle work: %w", i+1, err)
		}
		if hex.EncodeToString(got[:]) != k.Result {
			return fmt.Errorf("%w: number %d differs; compare it with the definition in docs/spec/idle.md", ErrWrongAnswer, i+1)
		}
	}
	return nil
}

// Checked returns a worker that passes units to w, but only once w has given the known answers. It checks them again
// after any failure, since a server that has restarted may have another build.
func Checked(w Worker) Worker { return &checked{worker: w} }

type checked struct {
	worker Worker
	passed atomic.Bool
}

func (c *checked) Work(ctx context.Context, shape wire.IdleShape, seed wire.Hash) (wire.Hash, error) {
	if !c.passed.Load() {
		err := Check(ctx, c.worker)
		if err != nil {
			return wire.Hash{}, err
		}
		c.passed.Store(true)
	}
	result, err := c.worker.Work(ctx, shape, seed)
	if err != nil && ctx.Err() == nil {
		c.passed.Store(false)
	}
	return result, err
}
