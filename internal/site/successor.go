package site

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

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
// The commit point is the last step, a rename that makes the successor this host's accord. After a crash before that,
// Succeed starts afresh. After it, Succeed refuses to run, even if the old accord is put back. That is because it writes
// each replica's genesis, the replica's first state, and a second genesis could start a second history.
func (d Dir) Succeed(ended, successor *wire.Accord, data string) error {
	kept, next := d.switchFiles(ended.ID())
	if left, err := d.HasLeft(ended.ID()); err != nil {
		return err
	} else if left {
		return fmt.Errorf("%s shows that this host has already left that accord: put the successor's file in place of %s", kept, d.Accord())
	}
	if err := d.renewFolders(successor, data, endedSuffix(ended.ID())); err != nil {
		return err
	}
	if err := config.UpdateAccord(next, successor); err != nil {
		return err
	}
	if err := config.UpdateAccord(kept, ended); err != nil {
		return err
	}
	if err := os.Rename(next, d.Accord()); err != nil {
		return err
	}
	return config.SyncName(d.Accord())
}

// renewFolders gives each node an empty data folder, and then each replica its genesis.
func (d Dir) renewFolders(successor *wire.Accord, data, suffix string) error {
	names := d.KeyNames()
	for _, name := range names {
		if _, isNode := successor.Own().Node(name); isNode {
			if err := setAside(filepath.Join(data, name), suffix); err != nil {
				return err
			}
		}
	}
	for _, name := range names {
		if n, _ := successor.Own().Node(name); n.Role != wire.Replica {
			continue
		}
		secrets, err := config.LoadSecrets(d.Key(name))
		if err == nil {
			err = replica.Genesis(successor, secrets, filepath.Join(data, name))
		}
		if err != nil {
			return fmt.Errorf("%s: %w; mend that, and run this again", name, err)
		}
	}
	return nil
}

func endedSuffix(ended wire.Hash) string { return "." + ended.String()[:12] }

// switchFiles returns where an ended accord is kept, and where its successor waits until the commit point.
func (d Dir) switchFiles(ended wire.Hash) (kept, next string) {
	kept = d.Accord() + endedSuffix(ended)
	return kept, kept + ".next"
}

// HasLeft reports whether [Dir.Succeed] has passed its commit point in moving this host on from an accord.
func (d Dir) HasLeft(ended wire.Hash) (bool, error) {
	kept, next := d.switchFiles(ended)
	_, err := os.Stat(kept)
	if errors.Is(err, fs.ErrNotExist) || exists(next) {
		return false, nil
	}
	return err == nil, err
}

// setAside puts an empty folder in place of a stopped node's data folder, unless that holds nothing. The new one has the same
// owner, and is on the same disk, even if the node reaches it by a link. One that was missing gets the owner of its parent.
func setAside(folder, suffix string) error {
	if err := finishSettingAside(folder, suffix); err != nil {
		return err
	}
	_, err := os.Lstat(folder)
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
	if err := checkLinksOwner(folder, old); err != nil {
		return err
	}
	if folder, err = filepath.EvalSymlinks(folder); err != nil {
		return err
	}
	aside := folder + suffix
	for n := 2; exists(aside); n++ { // An earlier run was cut short.
		aside = fmt.Sprintf("%s%s.%d", folder, suffix, n)
	}
	if err := os.Rename(folder, aside); err != nil {
		return fmt.Errorf("%w; move the folder's contents elsewhere, and run this again", err)
	}
	return makeLike(folder, old)
}

// finishSettingAside makes the new folder, if a crash came just after the old one was renamed.
func finishSettingAside(folder, suffix string) error {
	target := folder
	if to, err := os.Readlink(folder); err == nil && filepath.IsAbs(to) {
		target = to
	} else if err == nil {
		target = filepath.Dir(folder) + "/" + to // Join would resolve ".." without following links.
	}
	target = strings.TrimRight(target, "/")
	old, err := os.Lstat(target + suffix)
	if err != nil || !old.IsDir() || exists(target) {
		return nil
	}
	if err := checkLinksOwner(folder, old); err != nil {
		return err
	}
	return makeLike(target, old)
}

// checkLinksOwner refuses one user's link to another's folder. A user could otherwise have root move any folder.
func checkLinksOwner(path string, folder fs.FileInfo) error {
	entry, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	owner, _ := disk.OwnerOf(folder)
	if user, _ := disk.OwnerOf(entry); user != 0 && user != owner {
		return fmt.Errorf("%s is a link to a folder of another user's; make the link as root, and run this again", path)
	}
	return nil
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// makeLike makes a folder with the mode and the owner of another.
func makeLike(folder string, old fs.FileInfo) error {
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
