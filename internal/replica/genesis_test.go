package replica

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/tapseal/tapseal/test/support/nodetest"
)

// Root has the keys, and the replica runs as the owner of a disk that is mounted at its data folder.
func TestAGenesisBelongsToTheOwnerOfItsFolder(t *testing.T) {
	const user = 61234
	data, c := t.TempDir(), nodetest.New(t, nil)
	must(t, os.Mkdir(filepath.Join(data, "lost+found"), 0o700))
	if os.Chown(data, user, user) != nil {
		t.Skip("it needs root")
	}
	must(t, Genesis(c.Accord, c.Secrets["replica-0"], data))
	must(t, filepath.Walk(data, func(path string, info fs.FileInfo, err error) error {
		if err == nil && (info.Sys().(*syscall.Stat_t).Uid == user) == (info.Name() == "lost+found") {
			t.Errorf("%s has the wrong owner", path)
		}
		return err
	}))
}
