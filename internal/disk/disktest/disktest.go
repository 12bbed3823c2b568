// Package disktest is a disk in memory that does everything a real one is allowed to do,
// and some things that it is not: it forgets unsynced writes, tears them, fails, fills up and rots.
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

type write struct {
	offset int64
	data   []byte
}

func (w write) onto(content []byte) []byte {
	if short := int(w.offset) + len(w.data) - len(content); short > 0 {
		content = append(content, make([]byte, short)...)
	}
	copy(content[w.offset:], w.data)
	return content
}

type file struct {
	cached, durable []byte
	unsynced        []write
}

// A Disk implements disk.Disk.
type Disk struct {
	mu              sync.Mutex
	cached, durable map[string]*file
	capacity        uint64
	fuse            int // changes left before every one fails; negative for no limit
	lands           bool
	unread          string // reads of the files whose names contain this
	readErr         error  // fail with this, if it is set
}

// New returns an empty disk of one gibibyte.
func New() *Disk {
	return &Disk{cached: map[string]*file{}, durable: map[string]*file{}, capacity: 1 << 30, fuse: -1}
}

// FailAfter lets n more changes succeed and fails the rest; a negative n mends the disk.
// If lands is set, the first change that fails takes effect all the same.
func (d *Disk) FailAfter(n int, lands bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.fuse, d.lands = n, lands && n >= 0
}

// FailReads fails each read of a file whose name contains part, and harms none. A nil err ends that.
func (d *Disk) FailReads(part string, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.unread, d.readErr = part, err
}

// SetFree resizes the disk so that it has that many bytes free.
func (d *Disk) SetFree(n uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.capacity = d.used() + n
}

func (d *Disk) used() (n uint64) {
	for _, f := range d.cached {
		n += uint64(len(f.cached))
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
		content := slices.Clone(f.durable)
		for _, w := range f.unsynced {
			keep := r.IntN(4) // in thirds: none of it to all of it
			for len(w.data) > 0 {
				n := min(len(w.data), sector-int(w.offset%sector))
				if r.IntN(3) < keep {
					content = write{w.offset, w.data[:n]}.onto(content)
				}
				w = write{w.offset + int64(n), w.data[n:]}
			}
		}
		d.durable[name] = &file{cached: slices.Clone(content), durable: content}
	}
	d.cached = maps.Clone(d.durable)
}

// Copy returns a backup of the files as they read now.
func (d *Disk) Copy() *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	backup := New()
	for name, f := range d.cached {
		backup.cached[name] = &file{cached: slices.Clone(f.cached), durable: slices.Clone(f.cached)}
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
		rest.cached[name] = &file{cached: slices.Clone(f.durable), durable: slices.Clone(f.durable)}
	}
	rest.durable = maps.Clone(rest.cached)
	return rest
}

// Restore replaces the files with those of a backup, beneath whoever is using the disk.
func (d *Disk) Restore(backup *Disk) {
	files := backup.Copy()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.cached, d.durable = files.cached, files.durable
	d.capacity = max(d.capacity, d.used())
}

// Flip inverts one bit of a file, counting round if the file is shorter.
func (d *Disk) Flip(name string, bit int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if f := d.cached[name]; f != nil && len(f.cached) > 0 {
		i := bit / 8 % len(f.cached)
		f.cached[i] ^= 1 << (bit % 8)
		if i < len(f.durable) {
			f.durable[i] ^= 1 << (bit % 8)
		}
	}
}

func (d *Disk) change(do func() error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.fuse != 0 {
		d.fuse--
		return do()
	}
	if d.lands {
		d.lands = false
		return errors.Join(ErrFailed, do())
	}
	return ErrFailed
}

func (d *Disk) Read(name string, offset int64, buf []byte) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	f := d.cached[name]
	if f == nil {
		return fs.ErrNotExist
	}
	if d.readErr != nil && strings.Contains(name, d.unread) {
		return d.readErr
	}
	if int(offset)+len(buf) > len(f.cached) {
		return io.ErrUnexpectedEOF
	}
	copy(buf, f.cached[offset:])
	return nil
}

func (d *Disk) Write(name string, offset int64, data []byte) error {
	return d.change(func() error {
		f := d.cached[name]
		if f == nil {
			f = new(file)
			d.cached[name] = f
		}
		if growth := int(offset) + len(data) - len(f.cached); growth > 0 && d.used()+uint64(growth) > d.capacity {
			return syscall.ENOSPC
		}
		w := write{offset, slices.Clone(data)}
		f.cached, f.unsynced = w.onto(f.cached), append(f.unsynced, w)
		return nil
	})
}

// Sync, if it fails, gives up on the file's unsynced writes as Linux does. They can still be read
// until the power is lost, but no later sync stores them.
func (d *Disk) Sync(name string) error {
	err := d.sync(name)
	d.mu.Lock()
	defer d.mu.Unlock()
	if f := d.cached[name]; err != nil && f != nil {
		f.unsynced = nil
	}
	return err
}

func (d *Disk) sync(name string) error {
	return d.change(func() error {
		f := d.cached[name]
		if f == nil {
			return fs.ErrNotExist
		}
		for _, w := range f.unsynced {
			f.durable = w.onto(f.durable)
		}
		f.unsynced = nil
		return nil
	})
}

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
	if f := d.cached[name]; f != nil {
		return int64(len(f.cached)), nil
	}
	return 0, fs.ErrNotExist
}

func (d *Disk) List() ([]string, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Sorted(maps.Keys(d.cached)), nil
}

func (d *Disk) Space() (free, total uint64, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.capacity - d.used(), d.capacity, nil
}
