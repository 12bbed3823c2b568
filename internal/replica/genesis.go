package replica

import (
	"fmt"
	"log/slog"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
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
	return Create(self)
}
