package replica

import (
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// Genesis writes a replica's first state into its data folder. It is [Create] for a caller that has no running node,
// and it tells from the secrets which of the accord's replicas is meant. It is run once for each replica in an
// accord's life. A replica that later loses its disk starts empty, and copies from the others.
func Genesis(a *wire.Accord, secrets config.Secrets, data string) error {
	n, ok := a.NodeWithKey(secrets.Public())
	if !ok || n.Role != wire.Replica {
		return fmt.Errorf("the key is not that of a replica in the accord %q", a.Name)
	}
	if err := disk.Folder(data).MkdirForNode(); err != nil {
		return err
	}
	self, err := node.New(a, n.Name, secrets, data, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	defer self.Close()
	before, err := os.ReadDir(data)
	if err != nil {
		return err
	}
	if err := Create(self, rules.AwaitFounders()); err != nil {
		return err
	}
	return giveToOwner(data, before)
}

// giveToOwner gives what root has added to a folder to the folder's owner, who must be able to run the replica on it.
func giveToOwner(data string, before []fs.DirEntry) error {
	folder, err := os.OpenRoot(data) // so that no link leads out of it
	if err != nil {
		return err
	}
	defer folder.Close()
	info, err := folder.Stat(".")
	if err != nil {
		return err
	}
	user, group := disk.OwnerOf(info)
	if os.Geteuid() != 0 || user == 0 {
		return nil
	}
	return fs.WalkDir(folder.FS(), ".", func(path string, _ fs.DirEntry, err error) error {
		top, _, _ := strings.Cut(path, "/")
		if slices.ContainsFunc(before, func(e fs.DirEntry) bool { return e.Name() == top }) {
			return nil
		} else if err != nil {
			return err
		}
		return folder.Lchown(path, user, group)
	})
}
