package blob

import (
	"crypto/sha256"
	"errors"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/disktest"
)

func TestAPackIsDeletedOnceAllItsBlobsAreFreed(t *testing.T) {
	d := disktest.New()
	s, _, err := Open(d)
	first, second := []byte("first"), []byte("second")
	if err = errors.Join(err, s.Put(1, [][]byte{first, second})); err != nil {
		t.Fatal(err)
	}
	free := func(blob []byte) (files int) {
		hash := sha256.Sum256(blob)
		if err := s.Free(1, []wire.Hash{hash}); err != nil || s.Has(1, hash) || s.Lacks(1, hash) {
			t.Fatalf("a freed blob should be neither listed nor copied again: %v", err)
		}
		names, _ := d.List()
		return len(names)
	}
	files := free(first)
	if _, whole := s.Get(1, sha256.Sum256(second)); !whole || files != 1 {
		t.Fatal("the blob that shares its pack was lost")
	}
	if free(second) != 0 {
		t.Fatal("the pack was kept")
	}
}

// Otherwise a replica's next start would differ from its clean stop, and the others would copy the blob back.
func TestAFreedPermanentBlobStaysFreedThoughItSharedAPack(t *testing.T) {
	d, freed, kept := disktest.New(), []byte("freed"), []byte("kept")
	s, _, err := Open(d)
	if err == nil {
		err = errors.Join(s.Put(Permanent, [][]byte{freed, kept}), s.Free(Permanent, []wire.Hash{sha256.Sum256(freed)}))
	}
	s, _, reopening := Open(d)
	if err != nil || reopening != nil || !slices.Equal(s.List(Permanent), []wire.Hash{sha256.Sum256(kept)}) {
		t.Errorf("it lists %v: %v, %v", s.List(Permanent), err, reopening)
	}
}
