package accord_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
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

func TestOfficesWhoseKeysAreMadeTogetherShareEachDrawKey(t *testing.T) {
	generate := func(dir, name string, previous config.Secrets) config.Secrets {
		err := accord.Keygen(dir, name, previous)
		s, loadErr := config.LoadSecrets(filepath.Join(dir, name+".key"))
		if err = errors.Join(err, loadErr); err != nil {
			t.Fatal(err)
		}
		return s
	}
	var first, second config.Secrets
	for round := range 3 {
		dir, before := t.TempDir(), first.Draw
		first = generate(dir, "office-0", first)
		second = generate(dir, "office-1", second)
		for _, s := range []config.Secrets{second, generate(dir, "office-2", config.Secrets{})} {
			shares := s.Draw == first.Draw && slices.Equal(s.Retired, first.Retired)
			if !shares || s.Signing == first.Signing || s.Draw == before || len(s.Retired) != round {
				t.Fatalf("after %d replacements an office has %d earlier keys; shared: %t", round, len(s.Retired), shares)
			}
		}
	}

	dir := t.TempDir()
	generate(dir, "office-0", config.Secrets{})
	os.Remove(filepath.Join(dir, "office-0.key"))
	generate(dir, "office-1", config.Secrets{})
	terms := wire.Terms{Nodes: []wire.Node{{Name: "office-0", Role: wire.Office}, {Name: "office-1", Role: wire.Office}}}
	if err := accord.Assemble(&terms, dir); err == nil || !strings.Contains(err.Error(), "office-1 has another draw key") {
		t.Errorf("for keys that were made apart: %v", err)
	}
}
