package raftkv

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/sleep"
	"github.com/tapseal/tapseal/proto/raftkvpb"
)

// A member's files, in its folder.
const (
	fileName    = "ledger"
	draftName   = "ledger.new"     // a rewrite in progress
	damagedName = "ledger.damaged" // the last damaged file, kept for whoever is curious
)

// Create writes the genesis of a cluster, holding the given entries, into a replica's data folder.
// It needs no network. Run it once for each replica, when the cluster is founded. Never run it to revive a
// cluster that has lost its disks: to the guard, a second genesis looks like an old copy.
func Create(dir string, accord audit.Hash, entries ...Entry) error {
	d := newDisk(dir)
	defer d.close()
	if _, err := os.Stat(d.path(fileName)); err == nil {
		return fmt.Errorf("%s already holds a ledger: %w", dir, fs.ErrExist)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	v := kv.Empty()
	v.Apply(Txn{Create: entries})
	return d.rewrite(persistentState{cluster: accord[:], term: 1, commit: 1, applied: position{1, 1}, view: v})
}

// Check verifies the file of a member that is not running, and returns the ledger as far as that
// member knew it to be committed. The error wraps [fs.ErrNotExist] if there is no file. A last
// record that a crash cut short is no fault; and no check can tell that a file is an old copy.
func Check(dir string) (*View, error) {
	state, err := readFile(filepath.Join(dir, fileName))
	if err != nil && !errors.Is(err, errTorn) {
		return nil, err
	}
	return state.applyTo(state.commit, nil).view, nil
}

func readFile(path string) (persistentState, error) {
	f, err := os.Open(path)
	if err != nil {
		return persistentState{}, err
	}
	defer f.Close()
	state, err := readImage(f)
	if err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return state, err
}

// load reads whatever is sound in the file. To the guard, the rest is no different from an old copy.
// A read that fails says nothing about the data, and may be failing on every member, so it is tried until ctx ends.
func (m *Store) load(ctx context.Context) error {
	state, err := readFile(m.disk.path(fileName))
	for errors.As(err, new(*fs.PathError)) && !errors.Is(err, fs.ErrNotExist) {
		m.setStatus(status{err: fmt.Errorf("%w: starting: %w (if that lasts, and the other replicas are sound, empty the data folder)", ErrUnavailable, err)})
		if !sleep.For(ctx, diskRetry) {
			return nil
		}
		state, err = readFile(m.disk.path(fileName))
	}
	switch {
	case err == nil, errors.Is(err, fs.ErrNotExist), errors.Is(err, errTorn):
	case errors.Is(err, errDamaged):
		m.foundDamage(err)
	default:
		return err
	}
	if state.view != nil && !bytes.Equal(state.cluster, m.cluster) {
		return fmt.Errorf("%s belongs to another accord: check the data folder, or empty it", m.disk.path(fileName))
	}
	m.lost.Store(state.view == nil || errors.Is(err, errDamaged) && !errors.Is(err, errUnwritten))
	m.state.Store(&state)
	return nil
}

// foundDamage keeps the file under a second name, if it can. The caller rewrites it.
func (m *Store) foundDamage(err error) {
	m.self.Log.Warn("ledger file is damaged; repairing it", "err", err)
	m.metrics.repairs.Inc()
	os.Remove(m.disk.path(damagedName))
	os.Link(m.disk.path(fileName), m.disk.path(damagedName))
}

// A disk is the member's file. After any failed append it refuses more until it has been
// rewritten, since neither the file's tail nor a second fsync can be trusted.
type disk struct {
	dir        string
	create     func(path string) (file, error) // tests make it fail
	file       file                            // nil when a rewrite is needed
	w          recordWriter
	generation int // counts rewrites
}

type file interface {
	io.WriteCloser
	Sync() error
}

func newDisk(dir string) *disk {
	return &disk{dir: dir, create: func(path string) (file, error) {
		return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	}}
}

func (d *disk) path(name string) string { return filepath.Join(d.dir, name) }

func (d *disk) close() {
	if d.file != nil {
		d.file.Close()
		d.file = nil
	}
}

// append commits at its fsync. A crash before that leaves a torn tail, which nobody was told of.
func (d *disk) append(a *raftkvpb.Append, committed uint64, sync bool) error {
	if d.file == nil {
		return errors.New("the file needs rewriting")
	}
	err := d.w.writeAppend(a, committed)
	if err == nil && sync {
		err = d.file.Sync()
	}
	if err != nil {
		d.close()
	}
	return err
}

// rewrite replaces the file with im. It commits at the rename: a crash leaves the old file or the
// new one, whole. After a failure before the rename, the old file can still be appended to.
func (d *disk) rewrite(state persistentState) error {
	if err := os.MkdirAll(d.dir, 0o700); err != nil {
		return err
	}
	f, err := d.create(d.path(draftName))
	if err != nil {
		return err
	}
	w := recordWriter{w: f}
	if err = w.writeImage(state); err == nil {
		err = f.Sync()
	}
	if err == nil {
		err = os.Rename(d.path(draftName), d.path(fileName))
	}
	if err != nil {
		f.Close()
		os.Remove(d.path(draftName))
		if errors.Is(err, syscall.ENOSPC) {
			os.Remove(d.path(damagedName))
		}
		return err
	}
	d.close()
	d.file, d.w = f, w
	d.generation++
	if err := errors.Join(syncDir(d.dir), syncDir(filepath.Dir(d.dir))); err != nil {
		d.close()
		return err
	}
	return nil
}

func syncDir(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	return f.Sync()
}

// scrub checks that the file at path still begins with what was written up to want.
func scrub(path string, want mark) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	r := newRecordReader(io.LimitReader(f, want.size))
	for err == nil {
		_, err = r.next()
	}
	if err != io.EOF {
		return err
	}
	if r.mark != want {
		return r.damaged("not what was written")
	}
	return nil
}
