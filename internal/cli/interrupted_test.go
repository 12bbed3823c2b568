package cli

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestMakingKeysCanBeRunAgainWhereverItWasCutShort(t *testing.T) {
	keys := keysNewCmd{Dir: os.Getenv("KEYS_ON_A_FULL_DISK"), Names: []string{"checker-0", "office-0", "tap-0"}}
	if keys.Dir != "" {
		if keys.Run() == nil {
			t.Fatal("the disk is not full")
		}
		return
	}
	keys.Dir = t.TempDir()
	full := exec.Command("sh", "-c", `ulimit -f 0 && exec "$0" -test.run "$1"`, os.Args[0], t.Name())
	full.Env = append(os.Environ(), "KEYS_ON_A_FULL_DISK="+keys.Dir)
	if err := errors.Join(full.Run(), keys.Run()); err != nil {
		t.Fatal(err)
	}

	path := func(name string) string { return filepath.Join(keys.Dir, name) }
	before, _ := os.ReadFile(path("office-0.pub"))
	err := errors.Join(os.Remove(path("office-0.pub")), os.Remove(path("tap-0.key")), os.Remove(path("tap-0.pub")), keys.Run())
	if after, _ := os.ReadFile(path("office-0.pub")); err != nil || string(after) != string(before) {
		t.Fatalf("%v; the office's keys were %s, and are %s", err, before, after)
	}
	opening := keysOpeningCmd{Dir: keys.Dir, Checkers: []string{path("checker-0.pub")}}
	if err := errors.Join(opening.Run(), os.Remove(path("opening.age")), opening.Run()); err != nil {
		t.Fatal(err)
	}
	if !errors.Is(keys.Run(), fs.ErrExist) || !errors.Is(opening.Run(), fs.ErrExist) {
		t.Error("a finished command was not refused")
	}
}

func TestAWriteThatIsCutShortSpoilsNoEarlierOutput(t *testing.T) {
	if path := os.Getenv("OUT_ON_A_FULL_DISK"); path != "" {
		if writeOut(path, []byte("second")) == nil || writeOut(path+".new", []byte("second")) == nil {
			t.Fatal("the disk is not full")
		}
		return
	}
	path := filepath.Join(t.TempDir(), "proposal")
	full := exec.Command("sh", "-c", `ulimit -f 0 && exec "$0" -test.run "$1"`, os.Args[0], t.Name())
	full.Env = append(os.Environ(), "OUT_ON_A_FULL_DISK="+path)
	if err := errors.Join(os.WriteFile(path, nil, 0o600), writeOut(path, []byte("first")), full.Run()); err != nil {
		t.Fatal(err)
	}
	text, _ := os.ReadFile(path)
	files, _ := os.ReadDir(filepath.Dir(path))
	if info, _ := os.Stat(path); string(text) != "first" || len(files) != 1 || info.Mode() != 0o600 {
		t.Errorf("it holds %q, with the mode %v, among %v", text, info.Mode(), files)
	}
	err := errors.Join(os.Symlink(path, path+".link"), writeOut(path+".link", []byte("third")))
	if text, _ := os.ReadFile(path); err != nil || string(text) != "third" {
		t.Errorf("through a link: %q, %v", text, err)
	}
}

func TestASuccessorBringsNoWithdrawnKeyBack(t *testing.T) {
	a, f := nodetest.New(t, nil).Accord, lossFlags{Dir: t.TempDir()}
	tap, _ := a.Own().Node("tap-0")
	terms := *a.Latest()
	terms.Nonce = accord.NewSuccessorNonce()
	keys := keysFolder(f.Dir)
	if err := errors.Join(os.Mkdir(keys, 0o700), accord.NoteWithdrawn(keys, tap.Name, tap.Key), f.dropWithdrawn(a, &terms)); err != nil {
		t.Fatal(err)
	}
	if f.checkNoneWithdrawn(a) == nil {
		t.Error("the operator would sign for that key")
	}
	successor, _ := wire.NewAccord(terms)
	if err := errors.Join(f.checkNoneWithdrawn(successor), evidence.CheckSuccessor(a, successor, &wire.Loss{Predecessor: a.ID()})); err != nil {
		t.Error(err)
	}
}
