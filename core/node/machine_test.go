package node

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAFileIsReplacedWholeOrNotAtAll(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	want := func(text string) {
		t.Helper()
		got, err := os.ReadFile(path)
		if all, _ := filepath.Glob(path + "*"); err != nil || string(got) != text || len(all) != 1 {
			t.Errorf("%s hold %q, and not %q: %v", all, got, text, err)
		}
	}
	for _, text := range []string{"the longer one", "", "short"} {
		if err := (System{}).ReplaceFile(path, []byte(text)); err != nil {
			t.Fatal(err)
		}
		want(text)
	}
	if _, err := os.Stat("/dev/full"); err != nil || os.Symlink("/dev/full", path+".draft") != nil {
		t.Skip("there is nothing to stand in for a full disk")
	}
	if (System{}).ReplaceFile(path, []byte("no room")) == nil {
		t.Error("a full disk gave no error")
	}
	want("short")
}
