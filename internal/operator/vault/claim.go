package vault

import (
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
