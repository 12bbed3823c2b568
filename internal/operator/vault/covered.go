package vault

import (
	"fmt"
	"path/filepath"

	"github.com/tapseal/tapseal/internal/nodedisk"
)

// Nothing tells a vault at its first start that its disk is missing, unless the host declares one. When that disk
// comes, it covers what was stored meanwhile. Those shards are not lost, so no vault gives a sample up until this one
// has been refilled, or somebody has said that they are gone.

// noticeCovered brings v.covered up to date.
func (v *Vault) noticeCovered() {
	folder := nodedisk.Of(v.self)
	if v.report().Behind == nil {
		_ = folder.Remove(nodedisk.CoveredFile) // The next tick tries again.
	}
	_, err := folder.Size(nodedisk.CoveredFile)
	v.covered.Store(err == nil)
}

func (v *Vault) mayGiveUp() bool {
	state := v.repairState.Load()
	return !v.covered.Load() && !state.PeerCovered && !state.Began.IsZero()
}

// withCoveredAdvice adds the remedy to the reason why the vault is not ready.
func (v *Vault) withCoveredAdvice(err error) error {
	return fmt.Errorf("%w; its disk was mounted over the folder that it ran on before: stop it, and copy that folder "+
		"from under the mount; if that is gone, remove %s", err, filepath.Join(v.self.Dir, nodedisk.CoveredFile))
}
