package bubble

import (
	"context"
	"errors"
	"io"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/disk/disktest"
	"github.com/tapseal/tapseal/internal/node"
	"github.com/tapseal/tapseal/internal/node/nodedisk"
)

// A machine is the hardware of one node, which outlives its processes.
type machine struct {
	net  *network
	name string
	ip   net.IP
	skew atomic.Int64 // of its wall clock, in nanoseconds

	// The data folder is on drive, except for a few caches that nodes write with package os. Those are in dir, which is real.
	drive *disktest.Disk
	dir   string

	off  bool // it has no power; guarded by net.mu, as hung is
	hung bool // syncs do not return
}

// A process is one run of a program on a machine. It implements node.Machine.
//
// Goroutines cannot be killed. So a dead process is one that can no longer reach its network or its disk. Its role is
// then told to stop, and whatever that does has no effect.
type process struct {
	*machine
	paused, dead bool // guarded by net.mu

	writing sync.RWMutex // held for reading during each use of the drive, so that none ends after the process has died
}

var _ nodedisk.Machine = (*process)(nil)

// Machines returns simulated machines on one network, by name, for a test that runs a few roles by itself and needs
// no [Cluster].
func Machines(t testing.TB, names ...string) map[string]node.Machine {
	network, machines := newNetwork(), map[string]node.Machine{}
	for i, name := range names {
		machines[name] = &process{machine: &machine{net: network, name: name, ip: net.IPv4(127, 1, 0, byte(i+1)), drive: disktest.New()}}
	}
	t.Cleanup(func() {
		network.close()
		time.Sleep(lastTimeout)
	})
	return machines
}

// die ends a process. If its machine loses power, its peers are told nothing.
func (p *process) die(losePower bool) {
	p.writing.Lock()
	defer p.writing.Unlock()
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

func (p *process) state() (paused, dead bool) {
	p.net.mu.Lock()
	defer p.net.mu.Unlock()
	return p.paused, p.dead
}

// Now implements node.Machine.
func (p *process) Now() time.Time { return time.Now().Add(time.Duration(p.skew.Load())) }

// Folder implements nodedisk.Machine.
func (p *process) Folder(path string) disk.Disk {
	prefix := strings.TrimPrefix(strings.TrimPrefix(filepath.Clean(path), p.dir)+"/", "/")
	return folder{p, prefix}
}

var errDead = errors.New("the process is dead")

// use runs an operation on the drive, unless the process is dead.
func (p *process) use(op func() error) error {
	p.writing.RLock()
	defer p.writing.RUnlock()
	if p.dead { // die holds writing too
		return errDead
	}
	return op()
}

// sync is like use, but first waits while the disk hangs or the process is paused.
func (p *process) sync(op func() error) error {
	p.net.mu.Lock()
	_ = p.net.await(context.Background(), func() bool { return p.dead || !p.hung && !p.paused })
	p.net.mu.Unlock()
	return p.use(op)
}

// A folder is the files of a drive whose names have a prefix, such as "lanes/". A machine's folders thus share their
// space, and one power loss.
type folder struct {
	p      *process
	prefix string
}

func (f folder) String() string { return filepath.Join(f.p.dir, f.prefix) }

func (f folder) Read(name string, offset int64, buf []byte) error {
	return f.p.use(func() error { return f.p.drive.Read(f.prefix+name, offset, buf) })
}

func (f folder) Write(name string, offset int64, data []byte) error {
	return f.p.use(func() error { return f.p.drive.Write(f.prefix+name, offset, data) })
}

func (f folder) Open(name string, mode disk.Mode) (opened disk.File, _ error) {
	err := f.p.use(func() error {
		handle, err := f.p.drive.Open(f.prefix+name, mode)
		if err == nil {
			opened = file{handle, f.p}
		}
		return err
	})
	return opened, err
}

func (f folder) List() (names []string, _ error) {
	all, err := f.p.drive.List()
	for _, path := range all {
		if name, ok := strings.CutPrefix(path, f.prefix); ok && !strings.Contains(name, "/") {
			names = append(names, name)
		}
	}
	return names, err
}

func (f folder) SetAside(size int64) (io.Closer, error) {
	return f.p.drive.SetAside(size)
}

func (f folder) Rename(from, to string) error {
	return f.p.use(func() error { return f.p.drive.Rename(f.prefix+from, f.prefix+to) })
}

func (f folder) Link(from, to string) error {
	return f.p.use(func() error { return f.p.drive.Link(f.prefix+from, f.prefix+to) })
}

func (f folder) Remove(name string) error {
	return f.p.use(func() error { return f.p.drive.Remove(f.prefix + name) })
}

func (f folder) Sync(name string) error {
	return f.p.sync(func() error { return f.p.drive.Sync(f.prefix + name) })
}

func (f folder) Size(name string) (int64, error)        { return f.p.drive.Size(f.prefix + name) }
func (f folder) Space() (free, total uint64, err error) { return f.p.drive.Space() }
func (f folder) Mkdir() error                           { return f.p.use(f.p.drive.Mkdir) }
func (f folder) SyncNames() error                       { return f.p.sync(f.p.drive.SyncNames) }
func (f folder) SyncParent() error                      { return f.p.sync(f.p.drive.SyncParent) }

// A file is an open file of a process.
type file struct {
	disk.File
	p *process
}

func (f file) WriteAt(data []byte, offset int64) (n int, _ error) {
	err := f.p.use(func() (err error) {
		n, err = f.File.WriteAt(data, offset)
		return err
	})
	return n, err
}

func (f file) Truncate(size int64) error {
	return f.p.use(func() error { return f.File.Truncate(size) })
}

func (f file) Sync() error     { return f.p.sync(f.File.Sync) }
func (f file) SyncData() error { return f.p.sync(f.File.SyncData) }
