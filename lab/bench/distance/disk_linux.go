package distance

import (
	"errors"
	"os"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// A slowDisk is a file system whose syncs can be made to take slowSync. Being a file system, it also slows a write to a
// file that was opened with O_DSYNC, which a filter of system calls would miss.
type slowDisk struct {
	fuse.RawFileSystem // which keeps the files in another folder
	folder             string
	server             *fuse.Server
	slow               atomic.Bool
}

// mountSlowDisk puts a folder, with whatever is in it, on a disk that is not slow yet.
func mountSlowDisk(folder string) (*slowDisk, error) {
	files := folder + ".files"
	if err := errors.Join(os.MkdirAll(folder, 0o700), os.Rename(folder, files), os.Mkdir(folder, 0o700)); err != nil {
		return nil, err
	}
	root, err := fs.NewLoopbackRoot(files)
	if err != nil {
		return nil, err
	}
	options := &fs.Options{MountOptions: fuse.MountOptions{
		FsName: "tapseal-slow-disk", DirectMount: true,
		DisabledCapabilities: fuse.CAP_PASSTHROUGH, // which would take writes past us
	}}
	d := &slowDisk{RawFileSystem: fs.NewNodeFS(root, options), folder: folder}
	if d.server, err = fuse.NewServer(d, folder, &options.MountOptions); err != nil {
		return nil, err
	}
	go d.server.Serve()
	if err := d.server.WaitMount(); err != nil {
		return nil, errors.Join(err, d.unmount())
	}
	return d, nil
}

// unmount uses force if it may. A container that started meanwhile has a copy of the mount, and an orderly unmount would
// wait until that container ends.
func (d *slowDisk) unmount() error {
	if unix.Unmount(d.folder, unix.MNT_FORCE) == nil {
		return nil
	}
	return d.server.Unmount()
}

func (d *slowDisk) Fsync(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	d.delay()
	return d.RawFileSystem.Fsync(cancel, in)
}

func (d *slowDisk) FsyncDir(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	d.delay()
	return d.RawFileSystem.FsyncDir(cancel, in)
}

func (d *slowDisk) delay() {
	if d.slow.Load() {
		time.Sleep(slowSync)
	}
}
