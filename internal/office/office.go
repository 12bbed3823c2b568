// Package office is the verifier: it accepts each published root, and draws that epoch's samples.
//
// It draws only for a root that a majority of replicas cosigned, and that extends the last one it
// accepted. An epoch has one possible draw, so neither a crash nor a lost disk can change it.
// The office handles hashes, counts and verdicts, and holds no key that opens anything else.
package office

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/failpoint"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/node"
	"github.com/tapseal/tapseal/internal/office/console"
	"github.com/tapseal/tapseal/internal/sleep"
)

// errRewritten means that the replicas contradict what the office has accepted. Honest ones cannot.
var errRewritten = errors.New("the replicas' history contradicts the last root that the office accepted")

type office struct {
	self   *node.Self
	ledger *ledger.Client
	last   atomic.Pointer[audit.Seal] // the last accepted, or nil

	accepted, published, drawn atomic.Uint64
	trouble                    atomic.Pointer[error] // why the last step failed
}

// Run is the office, until ctx ends. It serves the console, if the accord gives it an address.
func Run(ctx context.Context, self *node.Self, options console.Options) error {
	last, err := LastAccepted(self)
	if err != nil {
		return err
	}
	o := &office{self: self, ledger: ledger.New(self)}
	if last != nil {
		o.accept(last)
	}
	o.trouble.Store(new(errors.New("waiting for the replicas")))
	self.SetReady(func() error { return *o.trouble.Load() })
	for name, epoch := range map[string]*atomic.Uint64{"published": &o.published, "accepted": &o.accepted, "drawn": &o.drawn} {
		self.Gauge("office_"+name+"_epoch", "The last epoch that the office knows to be "+name+".", func() float64 { return float64(epoch.Load()) })
	}
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { o.follow(ctx); return nil })
	for _, replica := range self.Accord().Names(audit.Replica) {
		g.Go(func() error { o.remind(ctx, replica); return nil })
	}
	if self.Node().Public != "" {
		g.Go(func() error { return console.Serve(ctx, self, options, o.alarm) })
	}
	return g.Wait()
}

// report notes why a step failed, or nil. Only accepting a root ends an alarm, and not some lesser trouble.
func (o *office) report(err error) {
	if o.alarm() == nil || errors.Is(err, errRewritten) {
		o.trouble.Store(&err)
	}
}

// alarm returns an error while the office refuses to draw because history was rewritten.
func (o *office) alarm() error {
	if err := *o.trouble.Load(); errors.Is(err, errRewritten) {
		return err
	}
	return nil
}

func (o *office) follow(ctx context.Context) {
	for ctx.Err() == nil {
		if err := o.step(ctx); err != nil && ctx.Err() == nil {
			o.self.Log.Error("cannot draw", "accepted", o.accepted.Load(), "error", err)
			o.report(err)
			sleep.For(ctx, time.Second)
		}
	}
}

// step accepts one root, and sees that its epoch has a draw. It starts from what the ledger and
// the disk say, so recovery from a crash at any point, or from an old or empty disk, is this same code.
func (o *office) step(ctx context.Context) error {
	status, err := o.ledger.Status(ctx)
	if err != nil {
		return err
	}
	accepted := o.accepted.Load()
	if status.Published < accepted {
		return fmt.Errorf("%w: it accepted epoch %d, and they have published only %d", errRewritten, accepted, status.Published)
	}
	o.report(nil)
	o.drawn.Store(status.Drawn)
	epoch := max(accepted+1, status.Drawn) // further on only if the disk is older than the office's draws
	if status.Drawn < accepted {
		epoch = accepted
	}
	if status, err = o.ledger.Await(ctx, func(s ledger.Status) bool { return s.Published >= epoch || s.Published < accepted }); err != nil {
		return err
	}
	o.published.Store(status.Published)
	published, err := o.ledger.Seal(ctx, epoch) // checks the taps' signatures and the cosignatures
	if err != nil {
		return err
	}
	var between []audit.Summary
	if epoch > accepted+1 {
		if between, err = o.ledger.Epochs(ctx, accepted+1, int(epoch-accepted-1)); err != nil {
			return err
		}
	}
	seal := &published.Seal
	if err := extends(o.self.Accord(), o.last.Load(), between, seal); err != nil {
		return fmt.Errorf("%w: %v", errRewritten, err)
	}
	// The seal is stored first, so that no root is drawn for and then forgotten.
	if err := saveAccepted(o.self, seal); err != nil {
		return err
	}
	o.accept(seal)
	failpoint.At("accept")
	return o.draw(ctx, seal)
}

func (o *office) accept(seal *audit.Seal) {
	o.last.Store(seal)
	o.accepted.Store(seal.Epoch)
	o.trouble.Store(new(error))
}

// extends checks that seal is the last accepted one over again, or follows it. The epochs between
// them were checked in full when the office drew for them, so the chain of their roots is enough.
func extends(a *audit.Accord, last *audit.Seal, between []audit.Summary, seal *audit.Seal) error {
	epoch, root := uint64(0), a.ID()
	if last != nil {
		epoch, root = last.Epoch, last.Root()
	}
	switch {
	case seal.Epoch == epoch && seal.Root() != root:
		return fmt.Errorf("epoch %d had the root %s, and now has %s", epoch, root, seal.Root())
	case seal.Epoch == epoch:
		return nil
	case len(between) == 0:
		return seal.Follows(last)
	}
	for _, e := range append(between, audit.Summary{Epoch: seal.Epoch, Previous: seal.Previous}) {
		if e.Epoch != epoch+1 || e.Previous != root {
			return fmt.Errorf("epoch %d does not name the root of epoch %d", e.Epoch, epoch)
		}
		epoch, root = e.Epoch, e.Root
	}
	return nil
}

// draw commits when the ledger takes the proof. Making it again gives the same one.
func (o *office) draw(ctx context.Context, seal *audit.Seal) error {
	a := o.self.Accord()
	draw, err := audit.NewDraw(a, seal, o.self.Secrets.For(a.At(seal.Epoch)).Draw)
	if err != nil {
		return err
	}
	for {
		_, err := o.ledger.Draw(ctx, draw)
		switch {
		case err == nil || errors.Is(err, ledger.ErrFrozen):
			o.self.Log.Info("drew", "epoch", seal.Epoch, "root", draw.Root, "samples", seal.SampleCount(a))
			return nil
		case !errors.Is(err, ledger.ErrNotYet):
			return err
		}
		sleep.For(ctx, 50*time.Millisecond) // the vault is still answering the epoch before
	}
}
