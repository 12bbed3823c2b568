package archive

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFileThatStaysUnreadableIsWrittenAgainBehindManyThatCannotBeChecked(t *testing.T) {
	dir := t.TempDir()
	var documents []document
	err := os.Symlink("last", filepath.Join(dir, "last")) // It is listed, but cannot be opened.
	for i := range 2 * checksPerPass {
		d := doc(fmt.Sprint(i), "")
		d.check = func(context.Context, []byte) error { return errors.New("the replicas have lost its seal") }
		documents, err = append(documents, d), errors.Join(err, os.WriteFile(filepath.Join(dir, d.name), nil, 0o600))
	}
	if err != nil {
		t.Fatal(err)
	}
	a := newArchiver(t, dir)
	synctest.Test(t, func(t *testing.T) {
		for range 10 {
			a.pass(t.Context(), append(documents, doc("last", "last")))
			time.Sleep(20 * time.Second)
		}
	})
	if beside, _ := os.ReadFile(filepath.Join(dir, "last.2")); string(beside) != "last" || a.unsound.Load() != 1 {
		t.Errorf("beside it is %q, and %d are counted as unsound", beside, a.unsound.Load())
	}
}
