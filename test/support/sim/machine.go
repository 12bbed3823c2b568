package sim

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/nodedisk"
	"github.com/tapseal/tapseal/test/support/disktest"
)

// A Machine is the hardware of one node, which outlives its processes.
type Machine struct {
	net      *Network
	Name     string
	ip       net.IP
	skew     atomic.Int64 // of its wall clock, in nanoseconds
	syncTime atomic.Int64 // likewise
	byteTime atomic.Int64 // likewise
	distance atomic.Int64 // likewise

	// The data folder is on Drive, except for a few caches that nodes write with package os. Those are in Dir, which is real.
	// A dead process may still write there, so a new disk needs a new Dir, which only later processes use.
	Drive *disktest.Disk
	Dir   string

	off  bool // it has no power; guarded by net.mu, as hung is
	hung bool // syncs do not return
}

// A Process is one run of a program on a machine. It implements node.Machine.
//
// Goroutines cannot be killed. So a dead process is one that can no longer reach its network or its disk. Its role is
// then told to stop, and whatever that does has no effect.
type Process struct {
	*Machine
	dir          string // the machine's Dir when the process began
	paused, dead bool   // guarded by net.mu

	writing sync.RWMutex // held for reading during each use of the drive, so that none ends after the process has died
	spares  sync.Map     // the keys point to the io.Closers of the space that it has set aside
}

var _ nodedisk.Machine = (*Process)(nil)

// Add adds a machine with an empty drive. dir is the real folder of its node.
func (n *Network) Add(name, dir string) *Machine {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.machines++
	return &Machine{net: n, Name: name, Dir: dir, Drive: disktest.New(), ip: net.IPv4(127, 1, byte(n.machines>>8), byte(n.machines))}
}

// NewProcess returns a new process on the machine.
func (m *Machine) NewProcess() *Process { return &Process{Machine: m, dir: m.Dir} }

// SetIP sets the address from which the machine's later connections come.
func (m *Machine) SetIP(ip net.IP) { m.net.change(func() { m.ip = ip }) }

// SetOff cuts or restores the machine's power, as its network sees it. See also [Process.Die] and [disktest.Disk.LosePower].
func (m *Machine) SetOff(off bool) { m.net.change(func() { m.off = off }) }

// SetHung makes every sync on the machine's drive wait, or lets them go on.
func (m *Machine) SetHung(hung bool) { m.net.change(func() { m.hung = hung }) }

// SetSyncTime sets how long each sync on the machine's drive takes.
func (m *Machine) SetSyncTime(d time.Duration) { m.syncTime.Store(int64(d)) }

// SetByteTime sets how long each byte takes to be written to an open file. Zeros at the end of a write are free.
func (m *Machine) SetByteTime(d time.Duration) { m.byteTime.Store(int64(d)) }

// SetSkew sets how far ahead the machine's wall clock is.
func (m *Machine) SetSkew(ahead time.Duration) { m.skew.Store(int64(ahead)) }

// SetPaused freezes the process's connections and syncs, or wakes them.
func (p *Process) SetPaused(paused bool) { p.net.change(func() { p.paused = paused && !p.dead }) }

// Die ends a process. If its machine loses power, its peers are told nothing.
func (p *Process) Die(losePower bool) {
	p.writing.Lock()
	defer p.writing.Unlock()
	for taken := range p.spares.Range {
		_ = spare{p, taken.(*io.Closer)}.Close() // which cannot fail
	}
	p.net.change(func() {
		for c := range p.net.conns {
			if c.process == p {
				c.lost = losePower
				if losePower || p.paused { // what it had sent, but was still held, is gone
					c.peer.incoming = nil
				}
				c.close()
			}
		}
		for _, l := range p.net.listeners {
			if l.process == p {
				l.close()
			}
		}
		p.dead, p.paused, p.off = true, false, p.off || losePower
	})
}

// State reports whether the process is paused, and whether it is dead.
func (p *Process) State() (paused, dead bool) {
	p.net.mu.Lock()
	defer p.net.mu.Unlock()
	return p.paused, p.dead
}

// Now implements node.Machine.
func (p *Process) Now() time.Time { return time.Now().Add(time.Duration(p.skew.Load())) }

// Folder implements nodedisk.Machine.
func (p *Process) Folder(path string) disk.Disk {
	prefix := strings.TrimPrefix(strings.TrimPrefix(filepath.Clean(path), p.dir)+"/", "/")
	return folder{p, prefix}
}

// OpenFile implements node.Machine.
func (p *Process) OpenFile(path string) (node.File, error) {
	d, name := p.Folder(filepath.Dir(path)), filepath.Base(path)
	f, err := d.Open(name, disk.WriteExisting)
	if disk.Classify(err) == disk.Absent {
		f, err = d.Open(name, disk.CreateNew)
	}
	if err != nil {
		return nil, err
	}
	return &namedFile{File: f, folder: d}, nil
}

// ReplaceFile implements node.Machine.
func (p *Process) ReplaceFile(path string, data []byte) error {
	return disk.Paths(p.Folder).ReplaceFile(path, data)
}

// ReadFile implements node.Machine.
func (p *Process) ReadFile(path string) ([]byte, error) { return disk.Paths(p.Folder).ReadFile(path) }

// RemoveFile implements node.Machine.
func (p *Process) RemoveFile(path string) error { return disk.Paths(p.Folder).RemoveFile(path) }

// A namedFile's first sync also makes its name durable, as on common file systems.
type namedFile struct {
	disk.File
	folder disk.Disk
	named  atomic.Bool
}

func (f *namedFile) Sync() error {
	err := f.File.Sync()
	if err == nil && !f.named.Load() {
		err = f.folder.SyncNames()
		f.named.Store(err == nil)
	}
	return err
}

var errDead = errors.New("the process is dead")

// Use runs an operation on the drive, unless the process is dead.
func (p *Process) Use(op func() error) error {
	p.writing.RLock()
	defer p.writing.RUnlock()
	if p.dead { // Die holds writing too
		return errDead
	}
	return op()
}

// sync is like Use, but first waits while the disk hangs or the process is paused.
func (p *Process) sync(op func() error) error {
	time.Sleep(time.Duration(p.syncTime.Load()))
	p.net.mu.Lock()
	_ = p.net.await(context.Background(), func() bool { return p.dead || !p.hung && !p.paused })
	p.net.mu.Unlock()
	return p.Use(op)
}

// A folder is the files of a drive whose names have a prefix, such as "lanes/". A machine's folders thus share their
// space, and one power loss.
type folder struct {
	p      *Process
	prefix string
}

func (f folder) String() string { return filepath.Join(f.p.dir, f.prefix) }

func (f folder) Read(name string, offset int64, buf []byte) error {
	return f.p.Use(func() error { return f.p.Drive.Read(f.prefix+name, offset, buf) })
}

func (f folder) Write(name string, offset int64, data []byte) error {
	return f.p.Use(func() error { return f.p.Drive.Write(f.prefix+name, offset, data) })
}

func (f folder) Open(name string, mode disk.Mode) (opened disk.File, _ error) {
	err := f.p.Use(func() error {
		handle, err := f.p.Drive.Open(f.prefix+name, mode)
		if err == nil {
			opened = file{handle, f.p}
		}
		return err
	})
	return opened, err
}

func (f folder) List() (names []string, _ error) {
	all, err := f.p.Drive.List()
	for _, path := range all {
		if name, ok := strings.CutPrefix(path, f.prefix); ok && !strings.Contains(name, "/") {
			names = append(names, name)
		}
	}
	return names, err
}

func (f folder) Reserve(size int64) (held io.Closer, _ error) {
	err := f.p.Use(func() error {
		taken, err := f.p.Drive.Reserve(size)
		if err == nil {
			f.p.spares.Store(&taken, nil)
			held = spare{f.p, &taken}
		}
		return err
	})
	return held, err
}

// A spare is space that a process has set aside. As with a real one, the space is free as soon as the process dies.
type spare struct {
	p     *Process
	taken *io.Closer
}

func (s spare) Close() error {
	if _, held := s.p.spares.LoadAndDelete(s.taken); !held {
		return nil
	}
	return (*s.taken).Close()
}

func (f folder) Rename(from, to string) error {
	return f.p.Use(func() error { return f.p.Drive.Rename(f.prefix+from, f.prefix+to) })
}

func (f folder) Remove(name string) error {
	return f.p.Use(func() error { return f.p.Drive.Remove(f.prefix + name) })
}

func (f folder) Sync(name string) error {
	return f.p.sync(func() error { return f.p.Drive.Sync(f.prefix + name) })
}

func (f folder) Size(name string) (int64, error)        { return f.p.Drive.Size(f.prefix + name) }
func (f folder) Space() (free, total uint64, err error) { return f.p.Drive.Space() }
func (f folder) Mkdir() error                           { return f.p.Use(f.p.Drive.Mkdir) }
func (f folder) SyncNames() error                       { return f.p.sync(f.p.Drive.SyncNames) }
func (f folder) SyncParent() error                      { return f.p.sync(f.p.Drive.SyncParent) }

// A file is an open file of a process.
type file struct {
	disk.File
	p *Process
}

func (f file) WriteAt(data []byte, offset int64) (n int, _ error) {
	if each := f.p.byteTime.Load(); each > 0 {
		time.Sleep(time.Duration(each * int64(len(bytes.TrimRight(data, "\x00")))))
	}
	err := f.p.Use(func() (err error) {
		n, err = f.File.WriteAt(data, offset)
		return err
	})
	return n, err
}

func (f file) Truncate(size int64) error {
	return f.p.Use(func() error { return f.File.Truncate(size) })
}

func (f file) Sync() error     { return f.p.sync(f.File.Sync) }
func (f file) SyncData() error { return f.p.sync(f.File.SyncData) }

// SetDistance adds a delay to all that the machine sends and receives.
func (m *Machine) SetDistance(oneWay time.Duration) { m.distance.Store(int64(oneWay)) }
