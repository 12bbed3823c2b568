package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// doc returns a document whose right content is its name.
func doc(name, fetched string) document {
	return document{name,
		func(context.Context) ([]byte, error) { return []byte(fetched), nil },
		func(_ context.Context, data []byte) error {
			if string(data) != name {
				return errUnsound
			}
			return nil
		}}
}

func newArchiver(t *testing.T, dir string) *archiver {
	return &archiver{self: nodetest.New(t, nil).Self("office-0"), folder: disk.Folder(dir), sound: map[string]bool{}, hashes: map[string]wire.Hash{}}
}

func TestOnlyWhatVerifiesIsWrittenAndOneBadDocumentHoldsUpNoOther(t *testing.T) {
	dir, documents := t.TempDir(), []document{doc("a", "forged"), doc("b", "b"), doc("c", "c")}
	for run := range 2 { // the second finds files of whose writing it knows nothing
		a := newArchiver(t, dir)
		err := a.pass(t.Context(), documents)
		names, _ := a.folder.List()
		if !errors.Is(err, errUnsound) || !slices.Equal(names, []string{"b", "c"}) || !a.sound["b"] || a.missing.Load() != 1 || a.unsound.Load() != 0 {
			t.Errorf("run %d: %v; it holds %v, with %d missing and %d unsound", run, err, names, a.missing.Load(), a.unsound.Load())
		}
	}
}

func TestNothingIsOverwritten(t *testing.T) {
	dir := t.TempDir()
	a, racing := newArchiver(t, dir), doc("a", "a")
	racing.fetch = func(context.Context) ([]byte, error) { // somebody takes the name after the listing
		return []byte("a"), os.WriteFile(filepath.Join(dir, "a"), []byte("theirs"), 0o600)
	}
	if err := a.pass(t.Context(), []document{racing, doc("b", "b")}); !errors.Is(err, fs.ErrExist) || !a.sound["b"] {
		t.Errorf("after a name that was taken: %v, and the next was written: %t", err, a.sound["b"])
	}
	err := a.pass(t.Context(), []document{doc("a", "a")})
	theirs, _ := disk.ReadFile(a.folder, "a")
	if err != nil || string(theirs) != "theirs" || !a.sound["a.2"] || a.unsound.Load() != 1 {
		t.Errorf("%v; the first file has %q, and the archiver knows %v", err, theirs, a.sound)
	}
}

func TestDamageIsFoundAndMendedWhileTheArchiverRuns(t *testing.T) {
	dir := t.TempDir()
	var documents []document
	for i := range 2*checksPerPass + 1 {
		documents = append(documents, doc(fmt.Sprint(1000+i), fmt.Sprint(1000+i)))
	}
	a, last := newArchiver(t, dir), documents[len(documents)-1].name
	err := errors.Join(a.pass(t.Context(), documents), os.WriteFile(filepath.Join(dir, last), []byte("cut"), 0o600))
	for range 3 {
		err = errors.Join(err, a.pass(t.Context(), documents))
	}
	if beside, _ := disk.ReadFile(a.folder, last+".2"); err != nil || string(beside) != last || a.unsound.Load() != 1 {
		t.Errorf("%v; beside the damaged file is %q, and %d are counted as unsound", err, beside, a.unsound.Load())
	}
}
