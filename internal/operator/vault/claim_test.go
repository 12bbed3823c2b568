package vault

import (
	"fmt"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/test/support/disktest"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestAFolderThatCannotBeListedIsNotTakenForUnclaimed(t *testing.T) {
	ours, theirs := nodetest.New(t, nil).Accord, disktest.New()
	if err := disk.WriteUnsynced(theirs, "accord-"+wire.Hash{1}.String(), nil); err != nil {
		t.Fatal(err)
	}
	disktest.EveryReadFailure(t, theirs, func(d *disktest.Disk, _ error, endFault func()) error {
		err := claimFolder(d, ours, "vault-0")
		endFault()
		if names, _ := d.List(); err == nil || len(names) != 1 {
			return fmt.Errorf("another accord's folder was claimed, and has %v", names)
		}
		return nil
	})
}

func TestAVaultRefusesAPeersFolder(t *testing.T) {
	a, folder := nodetest.New(t, nil).Accord, disktest.New()
	for i, name := range []string{"vault-0", "vault-1", "vault-0"} {
		if err := claimFolder(folder, a, name); (err == nil) != (name == "vault-0") {
			t.Errorf("start %d, as %s: %v", i, name, err)
		}
	}
}
