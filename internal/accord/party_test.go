package accord_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/disk"
)

func TestACheckerThatLostItsKeyFileGetsTheEarlierOpeningKeys(t *testing.T) {
	dir := t.TempDir()
	survivor := config.Secrets{Signing: accord.NewSecret(), Opening: accord.NewSecret()}
	survivor.Retired = append(survivor.Retired, accord.NewSecret())
	err := errors.Join(
		accord.Keygen(dir, "checker-1", config.Secrets{}),
		accord.ShareOpeningKey(dir, []string{filepath.Join(dir, "checker-1.pub")}, survivor),
		accord.AcceptOpeningKey(filepath.Join(dir, "checker-1.key"), filepath.Join(dir, "opening.age")),
	)
	got, loadErr := config.LoadSecrets(filepath.Join(dir, "checker-1.key"))
	if err = errors.Join(err, loadErr); err != nil {
		t.Fatal(err)
	}
	if got.Opening == survivor.Opening || !slices.Equal(got.Retired, append(survivor.Retired, survivor.Opening)) {
		t.Errorf("the new file has %d earlier keys, or no new one", len(got.Retired))
	}
}

// It is not parallel, since the umask is the whole process's.
func TestWhatRootMakesForANodeIsReadableWhateverTheUmask(t *testing.T) {
	top := t.TempDir()
	defer syscall.Umask(syscall.Umask(0o077))
	if err := errors.Join(disk.Folder(top+"/etc/tapseal/keys").MkdirForNode(), config.Replace(top+"/etc/tapseal/accord.toml", struct{}{}, 0o644)); err != nil {
		t.Fatal(err)
	}
	for path, want := range map[string]os.FileMode{"/etc": 0o755, "/etc/tapseal": 0o755, "/etc/tapseal/keys": 0o700, "/etc/tapseal/accord.toml": 0o644} {
		if info, err := os.Stat(top + path); err != nil || info.Mode().Perm() != want {
			t.Errorf("%s: %v, %v", path, info, err)
		}
	}
}
