// Package archive copies each epoch's evidence bundle to a folder, together with the accord that verifies it. The
// evidence then outlives the replicas, and anybody can check it with "tapseal verify". The bundles are packed, so that
// the folder does not grow with epochs times amendments: see [evidence.Bundle.Pack].
//
// The archiver keeps no state on disk. In each pass it lists the folder, and writes whatever is missing. So one piece of code
// does the ordinary work, and catches up after an outage or after the loss of either side's disk. It never replaces a
// file, so a tool such as rclone can copy the folder to storage that forbids that.
package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/ledger"
)

const (
	// maxPause is the longest wait between passes. With short epochs it is half an epoch.
	maxPause = time.Minute
	// callTimeout limits the work on one file.
	callTimeout = 10 * time.Minute
	// checksPerPass is how many files a pass verifies, so that they hold up no new bundle for long. It also reads as many
	// again, to see that they have not changed.
	checksPerPass = 50
	// giveUpAfter is how long a file may be unreadable before it counts as unsound.
	giveUpAfter = time.Minute
)

// errUnsound means that some bytes are certainly not the evidence that their name stands for.
var errUnsound = errors.New("it is not the evidence that its name says")

// A document is one thing that the archive should hold.
type document struct {
	name  string
	fetch func(context.Context) ([]byte, error)
	check func(context.Context, []byte) error // errUnsound condemns the bytes, and any other error says nothing of them
}

// An archiver fills a folder. The atomic fields are metrics, and all others but listed belong to the goroutine that calls pass.
type archiver struct {
	self   *node.Self
	ledger *ledger.Client
	folder disk.Folder

	sound   map[string]bool      // for each file that was written or read back: whether it is what its name says
	hashes  map[string]wire.Hash // of the content that each of those had then
	reread  string               // the last file that was read again, in the order of names
	trouble map[string]trouble   // for each file that could not be judged at the last attempt
	frozen  uint64               // the last epoch that is known to take no more votes

	terms     *wire.Accord // as of this pass
	termsFile string       // the name of their document

	late map[uint64]*lateVotes

	listed sync.Map // the set of epochs in which late votes have just been listed

	missing, unsound atomic.Int64
}

// A trouble is the run of failed attempts to judge a file.
type trouble struct {
	last       time.Time
	unreadable time.Time // since when the file itself has not been read, or zero
}

// Run archives until ctx ends. accepted returns the last epoch whose root the office has accepted. Each accord numbers its
// epochs from 1, so each gets a folder of its own in dir, which must be on a file system that has hard links.
func Run(ctx context.Context, self *node.Self, dir string, accepted func() uint64) {
	a := &archiver{self: self, ledger: ledger.New(self), folder: disk.Folder(filepath.Join(dir, self.Accord().ID().String())), sound: map[string]bool{}, hashes: map[string]wire.Hash{}}
	self.Gauge("archive_missing_objects", "Bundles and copies of the accord that the archive should hold, and is not known to.",
		func() float64 { return float64(a.missing.Load()) })
	self.Gauge("archive_unsound_objects", "Objects in the archive that are not the evidence that their names say.",
		func() float64 { return float64(a.unsound.Load()) })
	a.late = map[uint64]*lateVotes{}
	var following sync.WaitGroup
	defer following.Wait()
	for _, replica := range self.Accord().Replicas() {
		following.Go(func() { a.followLateVotes(ctx, replica) })
	}
	for ; ctx.Err() == nil; a.pause(ctx) {
		// Ask the replicas in turn, so that no single one can hold the archive back.
		a.ledger.AskAnother()
		archived, statusErr := a.ledger.LastArchived(ctx) // It is proved, so a liar cannot have a bundle stored before it is final.
		a.frozen = max(a.frozen, min(archived, accepted()))
		if statusErr == nil {
			statusErr = a.countLateVotes(ctx)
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

// pause waits for the time between passes, and reports whether ctx has outlasted it.
func (a *archiver) pause(ctx context.Context) bool {
	return sleep.For(ctx, min(a.self.Policy().Epoch.Duration/2, maxPause))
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
	a.terms, a.termsFile = current, fmt.Sprintf("accord-%04d-%x.toml", current.AmendmentCount(), sum[:4])
	documents := []document{{
		name:  a.termsFile,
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
			name:  bundleName(epoch),
			fetch: func(ctx context.Context) ([]byte, error) { return a.encoded(a.ledger.FinalBundle(ctx, epoch)) },
			check: func(ctx context.Context, data []byte) error { return a.checkBundle(ctx, epoch, 0, data) },
		})
	}
	return append(documents, a.lateDocuments()...), nil
}

func bundleName(epoch uint64) string { return fmt.Sprintf("epoch-%010d.bundle", epoch) }

// encoded returns a bundle packed, if the folder surely has its amendments, and otherwise whole.
func (a *archiver) encoded(bundle *evidence.Bundle, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	whole, packed := wire.Marshal(bundle), bundle.Pack()
	unpacked, err := evidence.Unpack(a.terms, packed)
	if err != nil || !a.holds(a.termsFile) || !bytes.Equal(wire.Marshal(unpacked), whole) {
		return whole, nil
	}
	return packed, nil
}

// holds reports whether the folder is known to have a document, under its own name or beside an unsound file.
func (a *archiver) holds(document string) bool {
	for name, n := document, 2; ; name, n = fmt.Sprint(document, ".", n), n+1 {
		if sound, checked := a.sound[name]; sound || !checked {
			return sound
		}
	}
}

// checkBundle verifies a bundle as "tapseal verify" does, and checks that it has the epoch's published root, and at least
// so many votes. Sound bundles of one epoch need not be the same bytes, since each replica signs its own.
func (a *archiver) checkBundle(ctx context.Context, epoch uint64, votes int, data []byte) error {
	published, err := a.ledger.Seal(ctx, epoch)
	if err != nil {
		return err
	}
	bundle, err := evidence.Unpack(a.self.Accord(), data)
	if errors.Is(err, evidence.ErrLacksAmendments) { // Another office, which shares the folder, may be ahead.
		if err := a.ledger.CatchUp(ctx); err != nil {
			return err
		}
		bundle, err = evidence.Unpack(a.self.Accord(), data)
	}
	if err == nil {
		err = bundle.Verify(a.self.Accord())
	}
	if err != nil {
		return fmt.Errorf("%w: %v", errUnsound, err)
	}
	if seal := &bundle.Published.Seal; seal.Root() != published.Seal.Root() {
		return fmt.Errorf("%w: it has the root %s, of epoch %d", errUnsound, seal.Root(), seal.Epoch)
	}
	if has := ledger.VotesIn(bundle); has < votes {
		return fmt.Errorf("%w: it has only %d votes", errUnsound, has)
	}
	return nil
}

// pass writes the documents that the folder lacks, and reads back some that it had already. A document that cannot be
// had holds up no other. If an unsound file has taken a document's name, the document goes beside it, as NAME.2 and so on.
func (a *archiver) pass(ctx context.Context, documents []document) (firstErr error) {
	err := disk.Make(a.folder)
	names, listErr := a.folder.List()
	if err = cmp.Or(err, listErr); err != nil {
		a.missing.Store(int64(len(documents)))
		return err
	}
	listed := map[string]bool{}
	for _, name := range names {
		listed[name] = true
	}
	a.forgetChanged()
	var checks, missing, unsound int64
	retried := a.dueForRetry(listed)
	for _, d := range documents {
		name := d.name
		for n := 2; listed[name]; n++ {
			_, checked := a.sound[name]
			_, troubled := a.trouble[name]
			if troubled && !slices.Contains(retried, name) {
				missing++
			} else if troubled || !checked && checks < checksPerPass {
				if !troubled {
					checks++
				}
				if err := a.readBack(ctx, d, name); err != nil {
					firstErr, missing = cmp.Or(firstErr, err), missing+1
				}
			}
			if sound, checked := a.sound[name]; sound || !checked {
				break
			}
			name, unsound = fmt.Sprint(d.name, ".", n), unsound+1
		}
		if listed[name] {
			continue
		}
		if err := a.write(ctx, d, name); err != nil {
			firstErr, missing = cmp.Or(firstErr, fmt.Errorf("writing %s: %w", name, err)), missing+1
		}
	}
	a.missing.Store(missing)
	a.unsound.Store(unsound)
	return firstErr
}

// dueForRetry returns the troubled files whose turn it is. They have checks of their own, so they starve no others.
func (a *archiver) dueForRetry(listed map[string]bool) []string {
	maps.DeleteFunc(a.trouble, func(name string, _ trouble) bool { return !listed[name] })
	names := slices.SortedFunc(maps.Keys(a.trouble), func(x, y string) int {
		return a.trouble[x].last.Compare(a.trouble[y].last)
	})
	return names[:min(checksPerPass, len(names))]
}

// forgetChanged reads the next few of the files that have been judged. It forgets any that has changed or cannot be read,
// which is then verified again.
func (a *archiver) forgetChanged() {
	names := slices.Sorted(maps.Keys(a.sound))
	next, _ := slices.BinarySearch(names, a.reread+"\x00")
	for i := range min(checksPerPass, len(names)) {
		a.reread = names[(next+i)%len(names)]
		data, err := disk.ReadFile(a.folder, a.reread)
		if err != nil && a.sound[a.reread] || err == nil && sha256.Sum256(data) != a.hashes[a.reread] {
			delete(a.sound, a.reread)
		}
	}
}

// write verifies a document and stores it. The commit point is the link from a synced draft, which unlike a rename fails
// if the name is taken. A crash may leave the draft behind, and anybody may delete that. If the outcome is unknown, the
// next pass finds the file in its listing and reads it back.
func (a *archiver) write(ctx context.Context, d document, name string) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	delete(a.sound, name)
	data, err := d.fetch(ctx)
	if err == nil {
		err = d.check(ctx, data)
	}
	if err != nil {
		return err
	}
	draft := "." + rand.Text() + disk.Draft
	err = a.folder.Write(draft, 0, data)
	if err == nil {
		err = a.folder.Sync(draft)
	}
	if err == nil {
		err = a.folder.Link(draft, name)
	}
	if err = errors.Join(err, a.folder.Remove(draft), a.folder.SyncNames()); err != nil {
		if errors.Is(err, fs.ErrExist) && a.readBack(ctx, d, name) == nil && a.sound[name] {
			return nil // Another office shares the folder, and was first.
		}
		return err
	}
	a.sound[name], a.hashes[name] = true, sha256.Sum256(data)
	a.self.Log.Info("archived", "file", name, "bytes", len(data))
	return nil
}

// readBack finds out whether a file is the document.
func (a *archiver) readBack(ctx context.Context, d document, name string) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	data, err := disk.ReadFile(a.folder, name)
	now := trouble{last: time.Now()}
	if err == nil {
		err = d.check(ctx, data)
	} else {
		now.unreadable = cmp.Or(a.trouble[name].unreadable, now.last)
		if now.last.Sub(now.unreadable) >= giveUpAfter {
			data, err = nil, fmt.Errorf("%w: %v", errUnsound, err)
		}
	}
	if err != nil && !errors.Is(err, errUnsound) {
		if a.trouble == nil {
			a.trouble = map[string]trouble{}
		}
		a.trouble[name] = now
		return fmt.Errorf("reading back %s: %w", name, err)
	}
	delete(a.trouble, name)
	a.sound[name], a.hashes[name] = err == nil, sha256.Sum256(data)
	if err != nil {
		a.self.Log.Error("a file in the archive is unsound; leaving it, and writing the evidence beside it", "file", name, "error", err)
	}
	return nil
}
