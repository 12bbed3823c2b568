// Package disktest is a [disk.Disk] in memory that injects faults. It can fail any read or write, lose or tear
// unsynced writes in a power loss, fill up, and flip bits. [EveryReadFailure] and [EveryWriteFailure]
// run a store's test once for each call that could fail.
//
// In this package, a change is any call that could modify the disk: a write, a sync, a rename, a removal and so on.
package disktest

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// ErrFailed is the error of a disk that was told to fail.
var ErrFailed = errors.New("disktest: injected failure")

const sector = 512

// A write is one unsynced change to a file: data at an offset, or a truncation to that offset.
type write struct {
	offset   int64
	data     []byte
	truncate bool
}

// A file has the content that reads see, and the content that would survive a power loss.
type file struct {
	cached, durable content
	unsynced        [][]write // each change, page by page
}

// A Disk implements disk.Disk.
type Disk struct {
	mu              sync.Mutex
	cached, durable map[string]*file // the folder as it reads, and as it would be after a power loss
	capacity        uint64
	keptFull        bool

	changesLeft int  // how many more changes succeed before all fail; negative for no limit
	stored      bool // the next change that fails takes effect anyway

	failingFiles string // if failingErr is set, reads of the files whose names contain this fail with it
	failingErr   error
	readFault    readFault

	injected int // how many calls were made to fail
}

// A readFault lets some reads succeed, and then fails some with err. Its two numbers count how many of each are left.
type readFault struct {
	succeed, fail int
	err           error
}

// New returns an empty disk of one gibibyte.
func New() *Disk {
	return &Disk{cached: map[string]*file{}, durable: map[string]*file{}, capacity: 1 << 30, changesLeft: -1}
}

// FailAfter lets n more changes succeed and fails the rest. A negative n ends the failures.
// If stored is set, the first change that fails takes effect despite its error.
func (d *Disk) FailAfter(n int, stored bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.changesLeft, d.stored = n, stored && n >= 0
}

// FailReads makes each read of a file whose name contains part fail with err. A nil err ends the failures.
func (d *Disk) FailReads(part string, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.failingFiles, d.failingErr = part, err
}

// SetFree resizes the disk so that it has that many bytes free.
func (d *Disk) SetFree(n uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.capacity, d.keptFull = d.used()+n, false
}

// KeepFull leaves no space free, even once files are removed, until SetFree. It stands for another program that takes all it can.
func (d *Disk) KeepFull() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.keptFull = true
}

// limit returns how many bytes the files may take. The caller holds mu.
func (d *Disk) limit() uint64 {
	if d.keptFull {
		return d.used()
	}
	return d.capacity
}

func (d *Disk) used() (n uint64) {
	for _, f := range d.cached {
		n += uint64(f.cached.size)
	}
	return n
}

// LosePower keeps a random part of what was not synced: some names, and some sectors of some writes.
func (d *Disk) LosePower(r *rand.Rand) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(d.durable)) {
		if d.cached[name] == nil && r.IntN(2) == 0 {
			delete(d.durable, name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(d.cached)) {
		if r.IntN(2) == 0 {
			d.durable[name] = d.cached[name]
		}
	}
	for _, name := range slices.Sorted(maps.Keys(d.durable)) {
		f := d.durable[name]
		kept := f.durable.clone()
		for _, change := range f.unsynced {
			keep := r.IntN(4) // each sector of this change survives with a chance of keep in 3
			for _, w := range change {
				if w.truncate && keep > 1 {
					kept.apply(w)
				}
				for len(w.data) > 0 {
					n := min(len(w.data), sector-int(w.offset%sector))
					if r.IntN(3) < keep {
						kept.apply(write{offset: w.offset, data: w.data[:n]})
					}
					w = write{offset: w.offset + int64(n), data: w.data[n:]}
				}
			}
		}
		d.durable[name] = &file{cached: kept.clone(), durable: kept}
	}
	d.cached = maps.Clone(d.durable)
}

// Copy returns a backup of the files as they read now.
func (d *Disk) Copy() *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	backup := New()
	for name, f := range d.cached {
		backup.cached[name] = &file{cached: f.cached.clone(), durable: f.cached.clone()}
	}
	backup.durable = maps.Clone(backup.cached)
	return backup
}

// Durable returns a copy of the files as they would read if everything unsynced were lost.
func (d *Disk) Durable() *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	rest := New()
	for name, f := range d.durable {
		rest.cached[name] = &file{cached: f.durable.clone(), durable: f.durable.clone()}
	}
	rest.durable = maps.Clone(rest.cached)
	return rest
}

// Restore replaces the files with those of a backup. A store that is using the disk is not told.
func (d *Disk) Restore(backup *Disk) {
	files := backup.Copy()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.cached, d.durable = files.cached, files.durable
	d.capacity = max(d.capacity, d.used())
}

// Flip inverts one bit of a file. The bit's number wraps around at the end of the file.
func (d *Disk) Flip(name string, bit int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if f := d.cached[name]; f != nil && f.cached.size > 0 {
		at := int64(bit) / 8 % f.cached.size
		f.cached.flip(at, 1<<(bit%8))
		f.durable.flip(at, 1<<(bit%8))
	}
}

// change runs an operation that modifies the disk, unless FailAfter says that it must fail.
func (d *Disk) change(do func() error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.changesLeft != 0 {
		d.changesLeft--
		return do()
	}
	d.injected++
	if d.stored {
		d.stored = false
		return errors.Join(ErrFailed, do())
	}
	return ErrFailed
}

// countRead returns the error, if any, with which the next read must fail. Listing the folder, asking for
// a size and opening a file to read it all count as reads. The caller holds mu.
func (d *Disk) countRead() error {
	switch fault := &d.readFault; {
	case fault.succeed > 0:
		fault.succeed--
	case fault.fail > 0:
		fault.fail--
		d.injected++
		return fault.err
	}
	return nil
}

// readAt reads as io.ReaderAt does. The caller holds mu.
func (d *Disk) readAt(name string, f *file, buf []byte, offset int64) (int, error) {
	if d.failingErr != nil && strings.Contains(name, d.failingFiles) {
		return 0, d.failingErr
	}
	if err := d.countRead(); err != nil {
		return 0, err
	}
	n := f.cached.read(buf, offset)
	if n < len(buf) {
		return n, io.EOF
	}
	return n, nil
}

func (d *Disk) Read(name string, offset int64, buf []byte) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	f := d.cached[name]
	if f == nil {
		return fs.ErrNotExist
	}
	_, err := d.readAt(name, f, buf, offset)
	if err == io.EOF {
		return io.ErrUnexpectedEOF
	}
	return err
}

func (d *Disk) Write(name string, offset int64, data []byte) error {
	return d.change(func() error {
		if d.cached[name] == nil {
			d.cached[name] = new(file)
		}
		return d.apply(d.cached[name], pagesOf(offset, data)...)
	})
}

// apply makes an unsynced change to a file, if there is room for it. The caller holds mu.
func (d *Disk) apply(f *file, change ...write) error {
	if len(change) == 0 {
		return nil
	}
	last := change[len(change)-1]
	if growth := last.offset + int64(len(last.data)) - f.cached.size; growth > 0 && d.used()+uint64(growth) > d.limit() {
		return syscall.ENOSPC
	}
	for _, w := range change {
		f.cached.apply(w)
	}
	f.unsynced = append(f.unsynced, change)
	return nil
}

// Sync makes a file's writes durable. If it fails, it drops them as Linux does. They can still be read
// until the power is lost, but no later sync stores them.
func (d *Disk) Sync(name string) error {
	return d.sync(func() *file { return d.cached[name] })
}

// sync syncs the file that find returns. It calls find with mu held.
func (d *Disk) sync(find func() *file) error {
	err := d.change(func() error {
		f := find()
		if f == nil {
			return fs.ErrNotExist
		}
		for _, w := range slices.Concat(f.unsynced...) {
			f.durable.apply(w)
		}
		f.unsynced = nil
		return nil
	})
	d.mu.Lock()
	defer d.mu.Unlock()
	if f := find(); err != nil && f != nil {
		f.unsynced = nil
	}
	return err
}

// The folder itself always exists, but creating and syncing it can fail.
func (d *Disk) Mkdir() error      { return d.change(func() error { return nil }) }
func (d *Disk) SyncParent() error { return d.Mkdir() }

func (d *Disk) SyncNames() error {
	return d.change(func() error { d.durable = maps.Clone(d.cached); return nil })
}

func (d *Disk) Rename(from, to string) error {
	return d.change(func() error {
		if d.cached[from] == nil {
			return fs.ErrNotExist
		}
		d.cached[to] = d.cached[from]
		delete(d.cached, from)
		return nil
	})
}

func (d *Disk) Remove(name string) error {
	return d.change(func() error { delete(d.cached, name); return nil })
}

func (d *Disk) Size(name string) (int64, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.countRead(); err != nil {
		return 0, err
	}
	if f := d.cached[name]; f != nil {
		return f.cached.size, nil
	}
	return 0, fs.ErrNotExist
}

func (d *Disk) List() ([]string, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.countRead(); err != nil {
		return nil, err
	}
	return slices.Sorted(maps.Keys(d.cached)), nil
}

func (d *Disk) Space() (free, total uint64, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.limit() - d.used(), d.capacity, nil
}

// Reserve shrinks the disk until the result is closed.
func (d *Disk) Reserve(size int64) (io.Closer, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.used()+uint64(size) > d.limit() {
		return nil, syscall.ENOSPC
	}
	d.capacity -= uint64(size)
	return spare{d, uint64(size)}, nil
}

type spare struct {
	disk *Disk
	size uint64
}

func (s spare) Close() error {
	s.disk.mu.Lock()
	defer s.disk.mu.Unlock()
	s.disk.capacity += s.size
	return nil
}
