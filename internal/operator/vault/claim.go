package vault

import (
	"errors"
	"fmt"
	"strings"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/nodedisk"
)

// A data folder has two empty files, which are named after its accord's identity and its vault.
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

var errFolderChanged = errors.New("its data folder is not the one that it started on, so it takes no writes: mount the disk again, or restart it if the disk is gone for good")

// A pinnedFolder is the folder of shards, in a data folder that may be unmounted under the running vault. Shards that were
// confirmed on the bare mount point would be lost once the disk was back. So while the vault's mark is missing, the calls
// with which the store begins and ends the making of a file both fail.
type pinnedFolder struct {
	disk.Disk
	data disk.Disk
	mark string // empty if the disk had no room for one
}

func pin(shards, data disk.Disk, vault string) pinnedFolder {
	p := pinnedFolder{shards, data, vault + ownerSuffix}
	if p.check() != nil {
		p.mark = ""
	}
	return p
}

func (p pinnedFolder) check() error {
	if p.mark == "" {
		return nil
	}
	if _, err := p.data.Size(p.mark); disk.Classify(err) == disk.Absent {
		return errFolderChanged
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
