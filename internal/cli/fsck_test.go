package cli

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/internal/chapter"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/process"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestFsckJudgesTheFoldersOfOtherRoles(t *testing.T) {
	a, c := nodetest.New(t, nil).Accord, fsckCmd{Data: t.TempDir()}
	want := func(problems int, setUp ...error) {
		t.Helper()
		rows, err := c.check(a)
		for _, row := range rows {
			problems -= len(row.Problems)
		}
		if err := errors.Join(append(setUp, err)...); err != nil || problems != 0 {
			t.Fatalf("got %v, %v", rows, err)
		}
	}
	amended := filepath.Join(c.Data, "amended.toml")
	leaves := chapter.Of(disk.Folder(filepath.Join(c.Data, "log")), a.Domain("log-leaves"), "leaves", chapter.Epochs, 1)
	want(0, process.MarkLevel(c.Data, 1))
	want(0, config.UpdateAccord(amended, a), leaves.Put(1, []byte("root")))
	want(1, os.WriteFile(amended, []byte("damaged"), 0o600))
	want(2, leaves.Disk.Write(leaves.Name, 9, []byte{0x55}))
	for i, name := range []string{"unsealed", "ticks", "violations.v5"} {
		want(3+i, os.WriteFile(filepath.Join(c.Data, name), []byte("this file is damaged"), 0o600))
	}
	opening := filepath.Join(c.Data, "openings", fmt.Sprintf("0000000001-%x", sha256.Sum256([]byte("blob"))))
	want(5, os.Mkdir(filepath.Dir(opening), 0o700), os.WriteFile(opening, []byte("blob"), 0o600))
	want(6, os.WriteFile(opening, []byte("blot"), 0o600))
}
