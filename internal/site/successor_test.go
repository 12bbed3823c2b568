package site

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAFolderThatIsSetAsideIsReplacedOnItsOwnDisk(t *testing.T) {
	data, disk := t.TempDir(), t.TempDir()
	link, target := filepath.Join(data, "vault-0"), filepath.Join(disk, "data")
	if err := errors.Join(os.Mkdir(target, 0o700), os.WriteFile(target+"/shards", nil, 0o600), os.Symlink(target, link), setAside(link, ".old")); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(link+"/new", nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if entries, _ := os.ReadDir(target); len(entries) != 1 || entries[0].Name() != "new" {
		t.Errorf("the folder on the disk has %v", entries)
	}
	if _, err := os.Stat(target + ".old/shards"); err != nil {
		t.Error(err)
	}
}

func TestRootLeavesANodesFolderToItsOwner(t *testing.T) {
	const user = 1234
	data, others := t.TempDir(), t.TempDir()
	if os.Geteuid() != 0 || os.Chown(data, user, user) != nil {
		t.Skip("only root can give a folder away")
	}
	used, missing, link := filepath.Join(data, "used"), filepath.Join(data, "missing"), filepath.Join(data, "link")
	err := errors.Join(os.MkdirAll(used+"/lanes", 0o700), os.Chown(used, user, user),
		os.Mkdir(others+"/secrets", 0o700), os.Symlink(others, link), os.Lchown(link, user, user))
	if err != nil {
		t.Fatal(err)
	}
	for _, folder := range []string{used, missing} {
		if err := setAside(folder, ".old"); err != nil {
			t.Fatal(err)
		}
		if info, err := os.Stat(folder); err != nil || info.Sys().(*syscall.Stat_t).Uid != user {
			t.Errorf("%s is not the user's: %v", folder, err)
		}
	}
	if setAside(link, ".old") == nil {
		t.Error("the user has had a folder of root's moved")
	}
}

func TestAFolderIsReplacedThoughACrashFollowedItsRename(t *testing.T) {
	link, target := filepath.Join(t.TempDir(), "vault-0"), filepath.Join(t.TempDir(), "data")
	if err := errors.Join(os.MkdirAll(target+".old/shards", 0o700), os.Symlink(target, link), setAside(link, ".old")); err != nil {
		t.Fatal(err)
	}
	if info, err := os.Stat(link); err != nil || info.Mode().Perm() != 0o700 {
		t.Errorf("the new folder is %v, %v", info, err)
	}
}
