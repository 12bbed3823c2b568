package site

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/process"
	"github.com/tapseal/tapseal/internal/replica"
)

// Succeed moves the nodes whose keys are in d from an accord that has ended to its successor. An accord
// ends when a majority of its replicas have lost their disks: see [wire.Loss].
//
// The nodes must be stopped. The argument data is the folder that holds each node's data folder, under
// the node's name. Nothing is deleted: the old accord's file and the old data folders are kept, with the
// start of the old accord's identity appended to their names.
//
// The commit point is the saving of the old accord under its new name. After a crash before that point,
// Succeed can be run again. After that point it refuses to run. That is because it writes each replica's
// genesis, the replica's first state, and a second genesis could start a second history. Its errors then
// say how to finish by hand.
func (d Dir) Succeed(ended, successor *wire.Accord, data string) error {
	if err := d.CheckNotLeft(ended); err != nil {
		return err
	}
	suffix := endedSuffix(ended)
	kept := d.Accord() + suffix
	names := d.KeyNames()
	for _, name := range names {
		if _, isNode := successor.Node(name); isNode {
			if err := setAside(filepath.Join(data, name), suffix); err != nil {
				return err
			}
		}
	}
	if err := config.UpdateAccord(kept, ended); err != nil {
		return err
	}
	if err := config.UpdateAccord(d.Accord(), successor); err != nil {
		return err
	}
	for _, name := range names {
		if n, _ := successor.Node(name); n.Role != wire.Replica {
			continue
		}
		secrets, err := config.LoadSecrets(d.Key(name))
		if err == nil {
			err = replica.Genesis(successor, secrets, filepath.Join(data, name))
		}
		if err != nil {
			return fmt.Errorf(`%w; the successor is in place, so run "tapseal genesis" for %s and any other replica here that lacks one`, err, name)
		}
	}
	return nil
}

// FinishSwitch is what may be left to do after a crash in [Dir.Succeed].
const FinishSwitch = `if the switch was cut short, run "tapseal genesis" for each replica here that has never had one under the successor`

func endedSuffix(ended *wire.Accord) string { return "." + ended.ID().String()[:12] }

// CheckNotLeft returns an error if [Dir.Succeed] has already moved this host on from an accord.
func (d Dir) CheckNotLeft(ended *wire.Accord) error {
	kept := d.Accord() + endedSuffix(ended)
	if _, err := os.Stat(kept); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(err, fmt.Errorf("%s shows that this host has already left that accord: put the successor's file in place of %s; %s", kept, d.Accord(), FinishSwitch))
	}
	return nil
}

// setAside puts an empty folder in place of a stopped node's data folder, unless that holds nothing. The new one has the same
// owner, and is on the same disk, even if the node reaches it by a link. One that was missing gets the owner of its parent.
func setAside(folder, suffix string) error {
	entry, err := os.Lstat(folder)
	missing := errors.Is(err, fs.ErrNotExist)
	if err != nil && !missing {
		return err
	}
	lock, err := process.Lock(folder)
	if err != nil {
		return fmt.Errorf("%w; stop this host's nodes first", err)
	}
	defer lock.Close()
	if missing {
		parent, err := os.Stat(filepath.Dir(folder))
		if err != nil {
			return err
		}
		return giveTo(folder, parent)
	}
	entries, err := os.ReadDir(folder)
	if err != nil || len(entries) == 0 || len(entries) == 1 && entries[0].Name() == "lost+found" {
		return err
	}
	old, err := lock.Stat()
	if err != nil {
		return err
	}
	owner, _ := disk.OwnerOf(old)
	if user, _ := disk.OwnerOf(entry); user != 0 && user != owner { // A user could otherwise have root move any folder.
		return fmt.Errorf("%s is a link to a folder of another user's; make the link as root, and run this again", folder)
	}
	if folder, err = filepath.EvalSymlinks(folder); err != nil {
		return err
	}
	if err := os.Rename(folder, folder+suffix); err != nil {
		return fmt.Errorf("%w; move the folder's contents elsewhere, and run this again", err)
	}
	if err := os.Mkdir(folder, old.Mode().Perm()); err != nil {
		return err
	}
	// The commit point may be on another disk, and must not outlast this in a power cut.
	return errors.Join(giveTo(folder, old), disk.Folder(filepath.Dir(folder)).SyncNames())
}

// giveTo gives a folder that root has made to the owner of another.
func giveTo(folder string, like fs.FileInfo) error {
	if os.Geteuid() != 0 {
		return nil
	}
	user, group := disk.OwnerOf(like)
	return os.Lchown(folder, user, group)
}
