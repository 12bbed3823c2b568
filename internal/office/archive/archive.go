// Package archive copies each epoch's evidence bundle to a folder or an S3-compatible bucket, together with the accord that
// verifies it. The evidence then outlives the replicas, and anybody can check it with "tapseal verify".
//
// The archiver keeps nothing on disk. In each pass it lists the archive, and writes whatever is missing. So one piece of code
// does the ordinary work, and catches up after an outage or after the loss of either side's disk.
//
// The commit point of an object is [Store.Create], which is atomic and never replaces anything. Read archive.go first.
package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/ledger"
)

const (
	// maxPause is the longest wait between passes. With short epochs it is half an epoch.
	maxPause = time.Minute
	// callTimeout limits a listing, or the work on one object.
	callTimeout = 10 * time.Minute
	// checksPerPass is how many objects of earlier runs a pass reads back, so that they hold up no new bundle for long.
	checksPerPass = 50
)

// errUnsound means that some bytes are certainly not the evidence that their name stands for.
var errUnsound = errors.New("it is not the evidence that its name says")

// A document is one thing that the archive should hold.
type document struct {
	name  string
	fetch func(context.Context) ([]byte, error)
	check func(context.Context, []byte) error // errUnsound condemns the bytes, and any other error says nothing of them
}

// An archiver fills a store. The atomic fields are metrics, and the rest belongs to the goroutine that calls pass.
type archiver struct {
	self   *node.Self
	ledger *ledger.Client
	store  Store

	listed map[string]bool // the store's objects, as last seen
	sound  map[string]bool // for each of those that this process has written or read back: whether it is what its name says
	frozen uint64          // the last epoch that is known to take no more votes

	missing, unsound atomic.Int64
}

// Run archives until ctx ends. accepted returns the last epoch whose root the office has accepted.
func Run(ctx context.Context, self *node.Self, store Store, accepted func() uint64) {
	a := &archiver{self: self, ledger: ledger.New(self), store: store, listed: map[string]bool{}, sound: map[string]bool{}}
	self.Gauge("archive_missing_objects", "Bundles and copies of the accord that the archive should hold, and is not known to.",
		func() float64 { return float64(a.missing.Load()) })
	self.Gauge("archive_unsound_objects", "Objects in the archive that are not the evidence that their names say.",
		func() float64 { return float64(a.unsound.Load()) })
	for pause := time.Duration(0); sleep.For(ctx, pause); pause = min(self.Accord().Policy.Epoch.Duration/2, maxPause) {
		// Ask the replicas in turn, so that no single one can hold the archive back.
		a.ledger.AskAnother()
		status, statusErr := a.ledger.Status(ctx)
		if statusErr == nil {
			a.frozen = max(a.frozen, min(status.Frozen, accepted()))
		}
		documents, err := a.documents()
		if err == nil {
			err = a.pass(ctx, documents)
		}
		if err = errors.Join(statusErr, err); err != nil && ctx.Err() == nil {
			self.Log.Error("cannot archive; retrying", "missing", a.missing.Load(), "error", err)
		}
	}
}

// documents returns all that the archive should hold by now: the accord as it stands, and then the bundles, oldest first.
func (a *archiver) documents() ([]document, error) {
	current := a.self.Accord()
	text, err := accord.Encode(current)
	if err != nil {
		return nil, err
	}
	// With its hash in its name, a release that words the file differently writes another, and has no quarrel with this one.
	sum := sha256.Sum256(text)
	documents := []document{{
		name:  fmt.Sprintf("accord-%04d-%x.toml", len(current.Amendments()), sum[:4]),
		fetch: func(context.Context) ([]byte, error) { return text, nil },
		check: func(_ context.Context, data []byte) error {
			if !bytes.Equal(data, text) {
				return errUnsound
			}
			return nil
		},
	}}
	for epoch := uint64(1); epoch <= a.frozen; epoch++ {
		documents = append(documents, document{
			name:  fmt.Sprintf("epoch-%010d.bundle", epoch),
			fetch: func(ctx context.Context) ([]byte, error) { return a.fetchBundle(ctx, epoch) },
			check: func(ctx context.Context, data []byte) error { return a.checkBundle(ctx, epoch, data) },
		})
	}
	return documents, nil
}

func (a *archiver) fetchBundle(ctx context.Context, epoch uint64) ([]byte, error) {
	bundle, err := a.ledger.Bundle(ctx, epoch)
	if err != nil {
		return nil, err
	}
	return audit.Marshal(bundle), nil
}

// checkBundle verifies a bundle as "tapseal verify" does, and checks that it has the epoch's published root. Sound bundles of
// one epoch need not be the same bytes, since each replica signs its own.
func (a *archiver) checkBundle(ctx context.Context, epoch uint64, data []byte) error {
	published, err := a.ledger.Seal(ctx, epoch)
	if err != nil {
		return err
	}
	var bundle audit.Bundle
	err = audit.Unmarshal(data, &bundle)
	if err == nil {
		err = bundle.Verify(a.self.Accord())
	}
	if err != nil {
		return fmt.Errorf("%w: %v", errUnsound, err)
	}
	if seal := &bundle.Published.Seal; seal.Root() != published.Seal.Root() {
		return fmt.Errorf("%w: it has the root %s, of epoch %d", errUnsound, seal.Root(), seal.Epoch)
	}
	return nil
}

// pass writes the documents that the store lacks, and then reads back some that it had already. A failure of the store ends the
// pass. A document that cannot be had, or whose name turns out to be taken, holds up no other.
func (a *archiver) pass(ctx context.Context, documents []document) (firstErr error) {
	a.count(documents)
	defer a.count(documents)
	if err := a.list(ctx); err != nil {
		return err
	}
	a.count(documents)
	var unchecked []document
	for _, d := range documents {
		name := a.nameFor(d)
		if !a.listed[name] {
			err := a.write(ctx, d, name)
			if errors.Is(err, errStore) && !errors.Is(err, fs.ErrExist) || ctx.Err() != nil {
				return err
			}
			firstErr = cmp.Or(firstErr, err)
		} else if !a.sound[name] && len(unchecked) < checksPerPass {
			unchecked = append(unchecked, d)
		}
	}
	for _, d := range unchecked {
		firstErr = cmp.Or(firstErr, a.readBack(ctx, d, a.nameFor(d)))
	}
	return firstErr
}

// errStore marks the errors that came from the store.
var errStore = errors.New("the archive")

// nameFor returns where a document is, or should go. That is its own name, unless an unsound object has taken that.
// The document then goes beside it, as NAME.2 and so on.
func (a *archiver) nameFor(d document) string {
	for name, n := d.name, 2; ; name, n = fmt.Sprint(d.name, ".", n), n+1 {
		if sound, checked := a.sound[name]; sound || !checked {
			return name
		}
	}
}

func (a *archiver) list(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	names, err := a.store.List(ctx)
	if err != nil {
		return fmt.Errorf("%w: %w", errStore, err)
	}
	clear(a.listed)
	for _, name := range names {
		a.listed[name] = true
	}
	maps.DeleteFunc(a.sound, func(name string, _ bool) bool { return !a.listed[name] })
	return nil
}

// write verifies a document and stores it. If the outcome is unknown, or somebody else was first, the next pass finds the
// object in its listing and reads it back.
func (a *archiver) write(ctx context.Context, d document, name string) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	data, err := d.fetch(ctx)
	if err == nil {
		err = d.check(ctx, data)
	}
	if err != nil {
		return fmt.Errorf("making %s: %w", name, err)
	}
	if err := a.store.Create(ctx, name, data); err != nil {
		return fmt.Errorf("%w: writing %s: %w", errStore, name, err)
	}
	a.listed[name], a.sound[name] = true, true
	a.missing.Add(-1)
	a.self.Log.Info("archived", "object", name, "bytes", len(data))
	return nil
}

// readBack finds out whether an object that this process did not write is the document.
func (a *archiver) readBack(ctx context.Context, d document, name string) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	data, err := a.store.Read(ctx, name)
	if err == nil {
		err = d.check(ctx, data)
	}
	if err != nil && !errors.Is(err, errUnsound) {
		return fmt.Errorf("reading back %s: %w", name, err)
	}
	a.sound[name] = err == nil
	if err != nil {
		a.self.Log.Error("an object in the archive is unsound; leaving it, and writing the evidence beside it", "object", name, "error", err)
	}
	return nil
}

// count updates the metrics.
func (a *archiver) count(documents []document) {
	var missing, unsound int64
	for _, d := range documents {
		if !a.listed[a.nameFor(d)] {
			missing++
		}
	}
	for _, sound := range a.sound {
		if !sound {
			unsound++
		}
	}
	a.missing.Store(missing)
	a.unsound.Store(unsound)
}
