package vault

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/nodedisk"
	"github.com/tapseal/tapseal/internal/operator/vault/store"
)

// A data folder has two files, which are named after its accord's identity and its vault.
//
// Each accord numbers its lanes from 1, so two accords' shards would have the same names, and the vault could prune one
// accord's shards because the other's were no longer needed. Another vault's folder would pass for a disk that has lost nothing.
const (
	accordPrefix = "accord-"
	ownerSuffix  = ".owner"
)

// CheckFolder fails if the node's data folder is that of another accord or another vault. It changes nothing.
func CheckFolder(self *node.Self) error {
	if err := checkFolder(nodedisk.Of(self), self.Accord(), self.Name); err != nil {
		return fmt.Errorf("%s: %w", self.Dir, err)
	}
	return nil
}

func checkFolder(folder disk.Disk, a *wire.Accord, vault string) error {
	own := a.ID().String()
	names, err := folder.List()
	if err != nil && disk.Classify(err) != disk.Absent {
		return fmt.Errorf("cannot tell which accord it belongs to: %w", err)
	}
	for _, name := range names {
		if id, ok := strings.CutPrefix(name, accordPrefix); ok && len(id) == len(own) && id != own {
			return fmt.Errorf("it belongs to another accord, %s: check the data folder, or empty it", id)
		}
		if owner, ok := strings.CutSuffix(name, ownerSuffix); ok && owner != vault {
			return fmt.Errorf("it is the data folder of %s, and this key is that of %s: check --data and --key, or start on an empty folder", owner, vault)
		}
	}
	return nil
}

// claimFolder marks a data folder as belonging to a vault of an accord, unless it belongs to another.
func claimFolder(folder disk.Disk, a *wire.Accord, vault string) error {
	if err := checkFolder(folder, a, vault); err != nil {
		return err
	}
	// Errors are ignored, since a vault with a full disk must still start and serve its shards.
	_ = folder.Mkdir()
	_ = disk.WriteUnsynced(folder, accordPrefix+a.ID().String(), nil)
	_ = disk.WriteUnsynced(folder, vault+ownerSuffix, nil)
	return nil
}

var (
	errFolderGone    = errors.New("its data folder is not the one that it started on, so it takes no writes: mount the disk again, or restart it if the disk is gone for good")
	errFolderSwapped = errors.New("its data folder has been replaced by one from another of its runs, as when a disk is mounted or unmounted: start it again, on the right disk")
)

// A pinnedFolder is the folder of shards, in a data folder that may be mounted or unmounted under the running vault. Shards
// that were confirmed on a mount point would be lost once the disk was back. So unless the owner's file has this run's mark,
// the calls with which the store begins and ends the making of a file both fail. That adds to what [disk.Pinned] notices:
// a folder that stays in place, and is emptied or filled with another's files.
type pinnedFolder struct {
	disk.Disk
	data  disk.Disk
	owner string // the file's name, or nothing if the disk had no room for it
	mark  []byte // a random number, twice, so that damage does not pass for another run's
}

func pin(shards, data disk.Disk, vault string) pinnedFolder {
	p := pinnedFolder{shards, data, vault + ownerSuffix, bytes.Repeat(binary.BigEndian.AppendUint64(nil, rand.Uint64()), 2)}
	if disk.WriteUnsynced(data, p.owner, p.mark) != nil {
		p.owner = ""
	}
	return p
}

func (p pinnedFolder) check() error {
	if folder, ok := p.Disk.(*disk.Pinned); ok { // The folder of shards may be a mount of its own.
		if err := folder.Check(); errors.Is(err, disk.ErrSwapped) {
			return errFolderSwapped
		} else if errors.Is(err, disk.ErrAway) {
			return errFolderGone
		}
	}
	if p.owner == "" {
		return nil
	}
	mark, err := disk.ReadPrefix(p.data, p.owner)
	half := len(p.mark) / 2
	switch {
	case disk.Classify(err) == disk.Absent || err == nil && len(mark) == 0:
		return errFolderGone
	case len(mark) == len(p.mark) && !bytes.Equal(mark, p.mark) && bytes.Equal(mark[:half], mark[half:]) && binary.BigEndian.Uint64(mark) != 0:
		return errFolderSwapped
	}
	return nil
}

func (p pinnedFolder) Mkdir() error {
	if err := p.check(); err != nil {
		return err
	}
	return p.Disk.Mkdir()
}

func (p pinnedFolder) SyncNames() error { return errors.Join(p.Disk.SyncNames(), p.check()) }

// carryShards copies the shards into a folder of this vault's that has taken the place of theirs, since the next run will see only
// that one. If no draw needed anything when the vault started, nothing showed that it was on a mount point. The store must be closed.
func (v *Vault) carryShards() {
	own, ok := v.pinned.Disk.(*disk.Pinned)
	if !ok || !errors.Is(own.Check(), disk.ErrSwapped) {
		return
	}
	var files int
	err := checkFolder(disk.Folder(v.self.Dir), v.self.Accord(), v.self.Name)
	if err == nil {
		files, err = store.Carry(own.Own(), disk.Folder(Folder(v.self.Dir)))
	}
	if err != nil {
		v.self.Log.Error("cannot copy all shards from the folder that has been hidden; keep it until they are audited", "copied", files, "err", err)
		return
	}
	v.self.Log.Warn("copied the shards from the folder that has been hidden", "files", files)
}
