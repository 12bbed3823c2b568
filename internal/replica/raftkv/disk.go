package raftkv

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/proto/raftkvpb"
)

// This file keeps a store's persistentState in one file. The file begins with a whole state, and each change is
// appended to it. It is compacted or repaired by writing a new file from memory and renaming that into place. A scrub
// is a periodic re-reading of the file, which finds damage while memory can still repair it. state.go has the
// encoding.

// The files of a store, in the replica's data folder.
const (
	fileName    = "ledger"
	draftName   = "ledger.new"            // a rewrite in progress
	damagedName = fileName + disk.Damaged // the last corrupt file, kept for diagnosis
)

// Create writes the genesis of a cluster, which is a first state that holds the given entries, into a replica's data
// folder. It needs no network. Run it once for each replica, when the cluster is founded. Never run it to revive a
// cluster that has lost its disks: the start-up guard would take the second genesis for an old copy, and would not see
// that the disks were lost.
func Create(folder disk.Disk, accord audit.Hash, entries ...Entry) error {
	f := &stateFile{folder: folder}
	defer f.close()
	switch _, err := f.folder.Size(fileName); disk.Classify(err) {
	case disk.Absent:
	case disk.OK:
		return fmt.Errorf("%v already holds a ledger: %w", folder, fs.ErrExist)
	default:
		return err
	}
	v := kv.Empty()
	v.Apply(Txn{Create: entries})
	return f.rewrite(persistentState{cluster: accord[:], term: 1, commit: 1, applied: position{1, 1}, view: v})
}

// Check verifies the file of a replica that is not running, and returns the ledger as far as that replica
// knew it to be committed. The error wraps [fs.ErrNotExist] if there is no file. A last record that a crash
// left incomplete is not an error. No check can tell that a file is an old copy.
func Check(dir string) (*View, error) {
	state, err := (&stateFile{folder: disk.Folder(dir)}).read()
	if err != nil && !errors.Is(err, errTorn) {
		return nil, err
	}
	return state.applyTo(state.commit, nil).view, nil
}

// load reads the file up to its first damaged or incomplete record. The result is an earlier state of this store,
// which the start-up guard treats like any other old copy.
//
// A read can also fail without proving that any data is gone (see disk.ProvenLoss). The same failure may be striking
// every replica, so load does not count the file as lost, and retries until ctx ends.
func (s *Store) load(ctx context.Context) error {
	state, err := s.disk.read()
	loss, proven := disk.ProvenLoss(err)
	for err != nil && !proven {
		if errors.Is(err, disk.ErrVersion) {
			return err
		}
		s.setStatus(status{err: fmt.Errorf("%w: starting: %w (if that lasts, and the other replicas are sound, empty the data folder)", ErrUnavailable, err)})
		if !sleep.For(ctx, diskRetry) {
			return nil
		}
		state, err = s.disk.read()
		loss, proven = disk.ProvenLoss(err)
	}
	damaged := errors.Is(err, errDamaged) // as opposed to absent, or torn by a crash
	if damaged {
		s.foundDamage(loss)
	}
	if state.view != nil && !bytes.Equal(state.cluster, s.cluster) {
		return fmt.Errorf("%s belongs to another accord: check the data folder, or empty it", filepath.Join(fmt.Sprint(s.disk.folder), fileName))
	}
	s.lost.Store(state.view == nil || damaged && !errors.Is(err, errUnwritten))
	s.state.Store(&state)
	return nil
}

// foundDamage logs and counts the damage, and keeps the damaged file as damagedName if it can. The file must then be
// rewritten.
func (s *Store) foundDamage(loss disk.Loss) {
	s.self.Log.Warn("ledger file is damaged; repairing it", "err", loss)
	s.metrics.repairs.Add(1)
	_ = disk.KeepDamaged(s.disk.folder, loss)
}

// needsRewrite logs what a scrub found, and reports whether the file should be rewritten from memory. A rewrite is
// harmless even after an I/O error that proves nothing, since memory holds everything that the file does.
func (s *Store) needsRewrite(scrubErr error) bool {
	if loss, proven := disk.ProvenLoss(scrubErr); proven {
		s.foundDamage(loss)
	} else if scrubErr != nil {
		s.self.Log.Warn("ledger file could not be read", "err", scrubErr)
	}
	return disk.Classify(scrubErr).NeedsRepair()
}

// A stateFile holds a persistentState, followed by the changes that have been appended to it.
// After any failed append it refuses more until it has been rewritten, since neither
// the file's tail nor a second fsync can be trusted. Only scrub may be called concurrently.
type stateFile struct {
	folder disk.Disk

	handle     disk.File // nil when a rewrite is needed
	w          recordWriter
	generation int // counts rewrites, so that the scrub of a file that has been replaced can be ignored
}

func (f *stateFile) close() {
	if f.handle != nil {
		f.handle.Close()
		f.handle = nil
	}
}

// read returns the file's state. If the error is a disk.Loss, the state is what the sound records before
// the damage amount to. After any other error it is the zero state, since part of a file must not pass for all of it.
func (f *stateFile) read() (state persistentState, err error) {
	err = disk.Decode(f.folder, fileName, func(r io.Reader) (err error) {
		state, err = readState(r)
		return err
	})
	if _, proven := disk.ProvenLoss(err); err != nil && !proven {
		return persistentState{}, err
	}
	return state, err
}

// append adds a change to the file. committed is the commit index before the change.
// The commit point is the fsync. A crash before it leaves a torn tail, which no peer has been told of.
func (f *stateFile) append(a *raftkvpb.Append, committed uint64, sync bool) error {
	if f.handle == nil {
		return errors.New("the file needs rewriting")
	}
	err := f.w.writeAppend(a, committed)
	if err == nil && sync {
		err = f.handle.Sync()
	}
	if err != nil {
		f.close()
	}
	return err
}

// rewrite replaces the file with state. The commit point is the rename: a crash leaves the old file or the
// new one, whole. After a failure before the rename, the old file can still be appended to.
func (f *stateFile) rewrite(state persistentState) error {
	if err := f.folder.Mkdir(); err != nil {
		return err
	}
	draft, err := f.folder.Open(draftName, disk.Overwrite)
	if err != nil {
		return err
	}
	w := recordWriter{w: io.NewOffsetWriter(draft, 0)}
	if err = w.writeState(state); err == nil {
		err = draft.Sync()
	}
	if err == nil {
		err = f.folder.Rename(draftName, fileName)
	}
	if err != nil {
		draft.Close()
		_ = f.folder.Remove(draftName)
		if disk.IsFull(err) {
			_ = f.folder.Remove(damagedName) // the ledger needs the space more
		}
		return err
	}
	f.close()
	f.handle, f.w = draft, w
	f.generation++
	if err := errors.Join(f.folder.SyncNames(), f.folder.SyncParent()); err != nil {
		f.close()
		return err
	}
	return nil
}

// scrub checks that the file still begins with the records that were written up to want.
func (f *stateFile) scrub(want recordBoundary) error {
	return disk.Decode(f.folder, fileName, func(file io.Reader) (err error) {
		r := newRecordReader(io.LimitReader(file, want.size))
		for err == nil {
			_, err = r.next()
		}
		if err != io.EOF {
			return err
		}
		if r.recordBoundary != want {
			return r.damaged("not what was written")
		}
		return nil
	})
}
