//go:build linux

package rig

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	diskSize      = "2G" // sparse, and in memory
	smallDiskSize = "1G" // without root, where filling it takes that much memory
)

// HasDisk reports whether the node is of a role that keeps state.
func (n *Node) HasDisk() bool { return n.Role == "replica" || n.Role == "vault" || n.Role == "office" }

func (n *Node) disk() string   { return n.rig.hardware(n.machine) }
func (n *Node) medium() string { return n.disk() + ".medium" }
func (n *Node) image() string  { return filepath.Join(n.medium(), "ext4") }
func (n *Node) backup() string { return n.disk() + ".backup" }

// fitDisk moves the node's data to a file system of its own.
func (n *Node) fitDisk() error {
	if !n.HasDisk() {
		return nil
	}
	data := filepath.Join(n.disk(), "data")
	err := errors.Join(os.MkdirAll(n.Data, 0o700), os.Mkdir(n.disk(), 0o755), n.format())
	if err != nil {
		return err
	}
	err = errors.Join(run("", "mv", n.Data, data), run("", "sync", "-f", data))
	n.Argv[slices.Index(n.Argv, n.Data)], n.Data = data, data
	n.BackUp()
	return err
}

func (n *Node) format() error {
	if !RealDisks() {
		return errors.Join(syscall.Mount("disk", n.disk(), "tmpfs", 0, "size="+smallDiskSize), n.noteDevice())
	}
	return errors.Join(os.Mkdir(n.medium(), 0o755), syscall.Mount("medium", n.medium(), "tmpfs", 0, "size="+diskSize),
		run("", "mkfs.ext4", "-q", "-m0", "-b4096", "-Jsize=16", "-N32768", "-Epacked_meta_blocks=1,lazy_itable_init=0", n.image(), diskSize), n.mount())
}

func (n *Node) mount() error {
	return errors.Join(retry(func() error { return run("", "mount", "-o", "loop,discard", n.image(), n.disk()) }), n.noteDevice())
}

func (n *Node) noteDevice() error {
	var stat unix.Stat_t
	err := unix.Stat(n.disk(), &stat)
	n.switches.device.Store(int64(stat.Dev))
	return err
}

// Exhaust makes the medium under the node's file system refuse blocks that it has not stored before, as a thin
// volume does whose pool is full. The kernel then fails a sync, once, and goes on showing the data that it could not
// write, for as long as it has them in memory. Call [Node.LosePower] after undo, in case the file system has given up.
// Without [RealDisks] it does nothing.
func (n *Node) Exhaust() (undo func()) {
	if !RealDisks() {
		return func() {}
	}
	const tablesAndJournal = 26 << 20 // which format packs at the start
	must(run("", "fallocate", "-l", fmt.Sprint(tablesAndJournal), n.image()))
	resize := func(size any) error {
		return syscall.Mount("", n.medium(), "", syscall.MS_REMOUNT, fmt.Sprint("size=", size))
	}
	undone, done := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		for { // since what is deleted makes room
			var medium unix.Statfs_t
			must(unix.Statfs(n.medium(), &medium))
			resize((medium.Blocks - medium.Bfree) * uint64(medium.Bsize)) // which fails if it has grown meanwhile
			select {
			case <-undone:
				return
			case <-time.After(20 * time.Millisecond):
			}
		}
	}()
	return func() {
		close(undone)
		<-done
		must(resize(diskSize))
	}
}

// retry waits out the kernel's release of a loop device, or a forked child's hold on a file.
func retry(do func() error) (err error) {
	for range 200 {
		if err = do(); err == nil {
			break
		}
		time.Sleep(50 * time.Millisecond)
	}
	return err
}

// LosePower discards every write to a dead node's disk that the kernel has not made durable.
// Without [RealDisks] it discards nothing.
func (n *Node) LosePower() {
	if !n.HasDisk() || !RealDisks() {
		return
	}
	const shutdown, withoutFlushing = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN
	root, err := os.Open(n.disk())
	must(err)
	must(errors.Join(unix.IoctlSetPointerInt(int(root.Fd()), shutdown, withoutFlushing), root.Close()))
	must(retry(func() error { return syscall.Unmount(n.disk(), 0) }))
	must(n.mount())
}

// BackUp copies the data of a node that is paused or dead.
func (n *Node) BackUp() {
	must(errors.Join(os.RemoveAll(n.backup()), os.MkdirAll(n.Data, 0o700), run("", "cp", "-a", "--sparse=always", n.Data, n.backup())))
}

// Restore gives a dead node the data of its last backup.
func (n *Node) Restore() {
	n.Wipe()
	must(run("", "cp", "-a", n.backup(), n.Data))
}

// Wipe removes a dead node's data folder.
func (n *Node) Wipe() { must(os.RemoveAll(n.Data)) }

// Corrupt damages one of the node's files, and says how.
func (n *Node) Corrupt(rng *rand.Rand) string {
	var files []string
	filepath.WalkDir(n.Data, func(path string, d fs.DirEntry, err error) error {
		if err == nil && d.Type().IsRegular() {
			files = append(files, path)
		}
		return nil
	})
	rng.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
	for _, path := range files {
		data, _ := os.ReadFile(path)
		used := len(bytes.TrimRight(data, "\x00"))
		f, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			continue
		}
		defer f.Close()
		if used == 0 {
			continue
		}
		at, name := rng.IntN(used), path[len(n.Data)+1:]
		switch rng.IntN(6) {
		case 0:
			os.Remove(path)
			return "removed " + name
		case 1:
			f.Truncate(int64(at))
			return fmt.Sprintf("cut %s at %d", name, at)
		case 2:
			f.WriteAt(make([]byte, min(4096, used-at)), int64(at))
			return fmt.Sprintf("zeroed a page of %s at %d", name, at)
		}
		f.WriteAt([]byte{data[at] ^ 1<<rng.IntN(8)}, int64(at))
		return fmt.Sprintf("flipped a bit of %s at %d", name, at)
	}
	return "found nothing to damage"
}

// DiskFree returns the free bytes of the node's file system.
func (n *Node) DiskFree() int64 {
	var stat unix.Statfs_t
	must(unix.Statfs(n.disk(), &stat))
	return int64(stat.Bavail) * int64(stat.Bsize)
}

// DiskSize returns the size of the node's file system.
func (n *Node) DiskSize() int64 {
	var stat unix.Statfs_t
	must(unix.Statfs(n.disk(), &stat))
	return int64(stat.Blocks) * int64(stat.Bsize)
}

// Fill takes all but so many bytes of the free space on the node's disk, until free is called.
func (n *Node) Fill(leave int64) (free func()) {
	filler, err := os.Create(filepath.Join(n.disk(), "filler"))
	must(err)
	defer filler.Close()
	var at int64
	for step := int64(1 << 30); step >= 4096; {
		if unix.Fallocate(int(filler.Fd()), 0, at, step) == nil {
			at += step
		} else {
			step /= 2
		}
	}
	must(filler.Truncate(max(0, at-leave)))
	// The folder is synced, or a power loss would bring the filler back for good.
	return func() { must(errors.Join(os.Remove(filler.Name()), run("", "sync", n.disk()))) }
}
