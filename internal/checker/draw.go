package checker

import (
	"context"
	"errors"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/ledger"
)

// This file makes the checkers' half of each draw (see [wire.Draw]). All three hold the same key, and it gives only one
// result. So one running checker is enough, and one that lies can neither change the samples nor hold them up.

// drawPause is the least time from one offer of a half to the next, which keeps a lying replica from making the checker spin.
const drawPause = 20 * time.Millisecond

// draw offers the checkers' half of each published epoch's draw until that epoch is drawn. It ends with ctx.
func (c *checker) draw(ctx context.Context) {
	replicas := ledger.New(c.self) // a client of its own, because it keeps changing replicas
	for sleep.For(ctx, drawPause) {
		if err := c.offerNextDraw(ctx, replicas); errors.Is(err, context.DeadlineExceeded) {
			replicas.AskAnother() // A lying replica could hide that an epoch is waiting.
		} else if err != nil && ctx.Err() == nil {
			c.fault(err)
			replicas.AskAnother()
		}
	}
}

// offerNextDraw waits for an epoch that is published and not drawn, offers its half, and waits for the draw. Each of the
// waits is short, and its end is a timeout.
func (c *checker) offerNextDraw(ctx context.Context, replicas *ledger.Client) error {
	await := func(done func(quorum.Status) bool) (quorum.Status, error) {
		ctx, cancel := context.WithTimeout(ctx, 2*quorum.PollHold)
		defer cancel()
		return replicas.Await(ctx, done)
	}
	status, err := await(func(s quorum.Status) bool { return s.Published > s.Drawn })
	if err != nil {
		return err
	}
	published, err := replicas.Seal(ctx, status.Drawn+1) // checks that a majority has cosigned it
	if err != nil {
		return err
	}
	a, seal := c.self.Accord(), &published.Seal
	half, err := evidence.NewDraw(a, seal, accord.CheckersDrawKey(accord.SecretsAt(c.self.Secrets, a.At(seal.Epoch))))
	if err != nil {
		return err
	}
	go replicas.OfferDraw(ctx, half) // A paused replica must not delay the next epoch.
	_, err = await(func(s quorum.Status) bool { return s.Drawn >= seal.Epoch })
	return err
}
