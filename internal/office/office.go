// Package office is the inspectors' node. When the replicas publish an epoch's root, which is the hash
// that fixes all of the epoch's traffic, the office checks and saves it. That is called accepting the
// root. The office then makes its half of that epoch's draw. It also serves the console.
//
// The office draws only for a root that a majority of replicas has cosigned and that extends the last
// root it accepted. An epoch has only one possible draw, so neither a crash nor a lost disk can change
// the samples. The office handles hashes, counts and verdicts, and has no key that can decrypt users'
// text. An accord may have several offices, which share the draw key and need not know of each other.
//
// Start at the step method in office.go. Package recount gathers what the office's standing is judged
// from, and package console displays it. Package archive keeps a copy of the evidence elsewhere.
// Package followup opens further samples of a suspect link.
package office

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/core/failpoint"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/office/archive"
	"github.com/tapseal/tapseal/internal/office/console"
	"github.com/tapseal/tapseal/internal/office/epochlog"
	"github.com/tapseal/tapseal/internal/office/followup"
)

// errRewritten means that the replicas contradict a root that the office has accepted. Honest replicas
// with intact disks never do.
var errRewritten = errors.New("the replicas' history contradicts the last root that the office accepted")

// An office follows the ledger and draws each epoch. Its only durable state is the last accepted seal
// (accepted.go), and its reminder (remind.go).
type office struct {
	self   *node.Self
	ledger *ledger.Client
	last   atomic.Pointer[wire.Published] // the last accepted seal, or nil

	memory    *quorum.Memory
	witnessed atomic.Uint64 // by [epochlog.MostWitnessed] at the start, or the highest number until then

	accepted, published, drawn atomic.Uint64             // the last epoch known to have reached each stage
	lastErr                    atomic.Pointer[error]     // why the last step failed; it points to a nil error if all is well
	saving                     atomic.Pointer[time.Time] // since when it has been saving a seal, or nil
	reminded                   sync.Map                  // from a replica's name to the time at which it last took a reminder
}

// Run runs the office as self until ctx ends. It serves the console if the accord gives the office a
// public address. If archiveAt names a folder, it copies every epoch's evidence there.
func Run(ctx context.Context, self *node.Self, options console.Options, archiveAt string) error {
	if len(options.Witnesses) > 0 && self.Node().Public == "" {
		return errors.New("witnesses need the console: give the office a public address in the accord")
	}
	if strings.Contains(archiveAt, "://") {
		return errors.New("--archive takes a folder: copy that to a bucket with a tool such as rclone")
	}
	last, err := LastAccepted(self)
	if err != nil {
		return err
	}
	o := &office{self: self, ledger: ledger.New(self), memory: quorum.LoadMemory(self)}
	if last != nil {
		o.accept(last)
	}
	o.lastErr.Store(new(errors.New("waiting for the replicas")))
	self.SetReady(func() error { return cmp.Or(*o.lastErr.Load(), o.checkInTouch(), o.checkDisk()) })
	for name, epoch := range map[string]*atomic.Uint64{"published": &o.published, "accepted": &o.accepted, "drawn": &o.drawn} {
		self.Gauge("office_"+name+"_epoch", "The last epoch that the office knows to be "+name+".", func() float64 { return float64(epoch.Load()) })
	}
	g, ctx := errgroup.WithContext(ctx)
	if archiveAt != "" {
		g.Go(func() error { archive.Run(ctx, self, archiveAt, o.accepted.Load); return nil })
	}
	if len(options.Witnesses) > 0 {
		o.witnessed.Store(math.MaxUint64)
		g.Go(func() error { o.witnessed.Store(epochlog.MostWitnessed(ctx, self, options.Witnesses)); return nil })
	}
	g.Go(func() error { o.follow(ctx); return nil })
	g.Go(func() error { followup.Run(ctx, self, o.accepted.Load); return nil })
	g.Go(func() error { ledger.RunMemory(ctx, self, o.memory, o.remind); return nil })
	if self.Node().Public != "" {
		g.Go(func() error { return console.Serve(ctx, self, options, o.alarm) })
	}
	return g.Wait()
}

// setErr records why a step failed, or clears the error if err is nil. It never replaces errRewritten
// with a lesser error or with nil. That error is an alarm, which the console shows, and only accepting a
// root ends it.
func (o *office) setErr(err error) {
	if o.alarm() == nil || errors.Is(err, errRewritten) {
		o.lastErr.Store(&err)
	}
}

// hungAfter is how long saving a seal may take before the disk counts as hung.
const hungAfter = 5 * time.Second

func (o *office) checkDisk() error {
	if since := o.saving.Load(); since != nil && time.Since(*since) > hungAfter {
		return errors.New("its disk does not answer, so it cannot accept a root or draw")
	}
	return nil
}

// alarm returns an error while the office refuses to draw because history was rewritten.
func (o *office) alarm() error {
	if err := *o.lastErr.Load(); errors.Is(err, errRewritten) {
		return err
	}
	return nil
}

// follow runs step after step until ctx ends, and waits a second after each failure.
func (o *office) follow(ctx context.Context) {
	for ctx.Err() == nil {
		if err := o.step(ctx); err != nil && ctx.Err() == nil {
			o.self.Log.Error("cannot draw", "accepted", o.accepted.Load(), "error", err)
			o.setErr(err)
			o.ledger.AskAnother()
			sleep.For(ctx, time.Second)
		}
	}
}

// step accepts one root, and makes sure that its epoch has a draw.
//
// It has two commit points. Saving the seal commits the office to the root, and the ledger's accepting
// the proof commits the draw. After a crash between them, the next step finds that the last accepted
// epoch has no draw, and repeats it. Each step starts from what the ledger and the disk say, so
// recovery from a crash, an old disk or an empty disk needs no other code.
func (o *office) step(ctx context.Context) error {
	status, err := o.ledger.Status(ctx)
	if err != nil {
		return err
	}
	accepted := o.accepted.Load()
	if status.Published < accepted { // That is one replica's word. If it is true, the reminders raise the alarm.
		return fmt.Errorf("the office accepted epoch %d, and a replica has only %d published", accepted, status.Published)
	}
	o.drawn.Store(status.Drawn)
	// Normally this step's epoch is the one after the last accepted. If the ledger has draws of later
	// epochs, the office's disk is out of date, so the step skips to the last epoch that was drawn. If
	// the last accepted epoch has no draw, the step repeats that epoch.
	epoch := max(accepted+1, status.Drawn)
	if status.Drawn < accepted {
		epoch = accepted
	}
	if status.Published < epoch { // Otherwise there is work to do, and only doing it shows that the last failure has passed.
		o.setErr(nil)
	}
	publishedOrRolledBack := func(s quorum.Status) bool { return s.Published >= epoch || s.Published < accepted }
	status, err = o.ledger.Await(ctx, publishedOrRolledBack)
	if err != nil {
		return err
	}
	o.published.Store(status.Published)
	published, err := o.ledger.Seal(ctx, epoch) // checks the taps' signatures and the cosignatures
	if err != nil {
		return err
	}
	var between []evidence.Summary
	if epoch > accepted+1 {
		if between, err = o.listSkipped(ctx, accepted, &published.Seal); err != nil {
			return err
		}
	}
	seal := &published.Seal
	last := cmp.Or(o.last.Load(), new(wire.Published))
	if err := extends(o.self.Accord(), &last.Seal, between, seal); err != nil && epoch > accepted+1 {
		return err // The summaries are one replica's word too.
	} else if err != nil {
		return fmt.Errorf("%w: %v", errRewritten, err)
	}
	// Save the seal before drawing, so that the office can never draw for a root and then forget it.
	o.saving.Store(new(time.Now()))
	err = saveAccepted(o.self, published)
	o.saving.Store(nil)
	if err != nil {
		return err
	}
	o.accept(published)
	failpoint.At("accept")
	return o.draw(ctx, seal, status.Drawn)
}

// listSkipped returns the summaries of the epochs between the last accepted one and a seal. Some may be holes, if
// the replicas have lost them. Nothing then links the seal to what the office remembers, so it must have its own draw
// as proof that it accepted that seal before.
func (o *office) listSkipped(ctx context.Context, accepted uint64, seal *wire.Seal) ([]evidence.Summary, error) {
	between, err := o.ledger.EpochsOrHoles(ctx, accepted+1, int(seal.Epoch-accepted-1))
	if err != nil || !slices.ContainsFunc(between, func(s evidence.Summary) bool { return s.Unverified }) {
		return between, err
	}
	drawn, err := o.ledger.Bundle(ctx, seal.Epoch)
	if err == nil && drawn.Draw.Root != seal.Root() {
		err = fmt.Errorf("epoch %d was drawn for another root", seal.Epoch)
	}
	return between, err
}

// accept makes a seal the last accepted one in memory, and clears any error or alarm.
func (o *office) accept(p *wire.Published) {
	o.last.Store(p)
	o.accepted.Store(p.Seal.Epoch)
	o.lastErr.Store(new(error))
}

// extends checks that seal is either the last accepted seal again, or a descendant of that seal. The
// slice between has the summaries of any epochs that lie between the two. The office checked those epochs
// in full when it drew for them, before its disk fell out of date, so it is enough to check that their
// roots form a chain.
func extends(a *wire.Accord, last *wire.Seal, between []evidence.Summary, seal *wire.Seal) error {
	epoch, root := uint64(0), a.ID()
	if last != nil && last.Epoch > 0 {
		epoch, root = last.Epoch, last.Root()
	}
	switch {
	case seal.Epoch == epoch && seal.Root() != root:
		return fmt.Errorf("epoch %d had the root %s, and now has %s", epoch, root, seal.Root())
	case seal.Epoch == epoch:
		return nil
	case len(between) == 0:
		return evidence.CheckFollows(seal, last)
	}
	for _, e := range append(between, evidence.Summary{Epoch: seal.Epoch, Previous: seal.Previous}) {
		besideHole := e.Unverified || root == wire.Hash{}
		if e.Epoch != epoch+1 || e.Previous != root && !besideHole {
			return fmt.Errorf("epoch %d does not name the root of epoch %d", e.Epoch, epoch)
		}
		epoch, root = e.Epoch, e.Root
	}
	return nil
}

// drawTimeout is how long the office repeats a draw that is too early, before it looks again at which epoch is next.
const drawTimeout = 2 * time.Second

// draw submits the office's half of a sealed epoch's draw, and waits a while for the ledger to accept it. It is safe to repeat,
// because the proof is deterministic. drawn is the last epoch that is said to be drawn.
//
// A replica that lied about the draws may have led the office past some epochs. draw then goes back to the first of those.
func (o *office) draw(ctx context.Context, seal *wire.Seal, drawn uint64) error {
	for began := time.Now(); ; {
		a := o.self.Accord()
		draw, err := evidence.NewDraw(a, seal, accord.SecretsAt(o.self.Secrets, a.At(seal.Epoch)).Draw)
		if err != nil {
			return err
		}
		switch _, err := o.ledger.Draw(ctx, draw); {
		case err == nil || errors.Is(err, quorum.ErrFrozen):
			o.self.Log.Info("drew", "epoch", seal.Epoch, "root", draw.Root, "samples", seal.SampleCount(a))
			return nil
		case !errors.Is(err, quorum.ErrNotYet):
			return err
		case seal.Epoch-1 > drawn:
			before, err := o.ledger.Seal(ctx, seal.Epoch-1)
			if err != nil {
				return err
			}
			if before.Seal.Root() != seal.Previous {
				return fmt.Errorf("%w: epoch %d does not name the root of epoch %d", errRewritten, seal.Epoch, seal.Epoch-1)
			}
			seal = &before.Seal
		case time.Since(began) > drawTimeout:
			return nil
		default:
			sleep.For(ctx, 50*time.Millisecond) // for example, the vaults are still revealing earlier epochs
		}
	}
}
