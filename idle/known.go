package idle

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/tapseal/tapseal/core/wire"
)

// A KnownAnswer is a task whose result is published, so that an implementation can be tested against it.
type KnownAnswer struct {
	Task
	Result string // in hex
}

// KnownAnswers returns units without bands that are small enough to check at every start.
func KnownAnswers() []KnownAnswer {
	return []KnownAnswer{
		{Task{wire.IdleShape{Rows: 1, Width: 64, Steps: 1}, wire.Hash{}, nil},
			"355043a4e7547aab936432d629dbfbb306b92a71d4637efd4a8a61ea30616911"},
		{Task{wire.IdleShape{Rows: 4, Width: 64, Steps: 16}, wire.Hash{1}, nil},
			"f6c9012db2c6d8224935e99bed2a788ebf3ad1da84b8eea31c815b694b0aab03"},
		{Task{wire.IdleShape{Rows: 33, Width: 320, Steps: 3}, wire.Hash{31: 2}, nil},
			"36c4a7d3287eba322174a2fadace456e8d7d2bc5324d0e37d20016d55ed6453a"},
	}
}

// KnownBands is like [KnownAnswers], with a unit that has bands, and one of those. A worker needs to give them only
// under an accord that has bands.
func KnownBands() []KnownAnswer {
	shape := wire.IdleShape{Rows: 384, Width: 64, Steps: 2, Bands: 128}
	return []KnownAnswer{
		{Task{shape, wire.Hash{3}, nil}, "a6dcae40be8d8c195e631327bf69b597"},
		{Task{shape, wire.Hash{3}, new(uint32(77))},
			"3b56d3c397786b6ce2893901c7f9e8bfaa45b7519b2ad312926efcf9e63a5f6b"},
	}
}

// ErrWrongAnswer means that a worker runs, but computes another function.
var ErrWrongAnswer = errors.New("the idle worker does not give the known answers")

// Check returns nil if w gives all the [KnownAnswers]. A gateway that used a worker which fails them would earn
// mismatches, and a replayer would accuse an honest operator.
func Check(ctx context.Context, w Worker) error { return check(ctx, w, KnownAnswers()) }

// CheckWithBands is like [Check], but also tries the [KnownBands].
func CheckWithBands(ctx context.Context, w Worker) error {
	return check(ctx, w, append(KnownAnswers(), KnownBands()...))
}

func check(ctx context.Context, w Worker, known []KnownAnswer) error {
	for i, k := range known {
		got, err := w.Work(ctx, k.Task)
		if err != nil {
			return fmt.Errorf("known answer %d of idle work: %w", i+1, err)
		}
		if hex.EncodeToString(got) != k.Result {
			return fmt.Errorf("%w: number %d differs; compare it with the definition in docs/spec/idle.md", ErrWrongAnswer, i+1)
		}
	}
	return nil
}

// Checked returns a worker that passes units to w, but only once w has given the known answers. It checks them again
// after any failure, since a server that has restarted may have another build.
func Checked(w Worker) Worker { return &checked{worker: w} }

type checked struct {
	worker                  Worker
	passed, passedWithBands atomic.Bool
}

func (c *checked) Work(ctx context.Context, t Task) (result []byte, err error) {
	passed, check := &c.passed, Check
	if t.Bands > 0 {
		passed, check = &c.passedWithBands, CheckWithBands
	}
	if !passed.Load() {
		err = check(ctx, c.worker)
		passed.Store(err == nil)
	}
	if err == nil {
		result, err = c.worker.Work(ctx, t)
	}
	if err != nil && ctx.Err() == nil {
		c.forget()
	}
	return result, err
}

// Ping implements [Pinger].
func (c *checked) Ping(ctx context.Context) error {
	server, ok := c.worker.(Pinger)
	if !ok {
		return nil
	}
	err := server.Ping(ctx)
	if err != nil {
		c.forget()
	}
	return err
}

func (c *checked) forget() {
	c.passed.Store(false)
	c.passedWithBands.Store(false)
}
