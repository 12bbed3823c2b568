package blob

import (
	"crypto/sha256"
	"testing"

	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/test/support/disktest"
)

func TestAPackThatOnlyReadAsCorruptComesBack(t *testing.T) {
	for _, restart := range []bool{false, true} {
		d, data := disktest.New(), []byte("the only copy")
		s, _, _ := Open(d)
		if err := s.Put(1, [][]byte{data}); err != nil {
			t.Fatal(err)
		}
		pack := s.Packs()[0]
		misread := func() {
			d.Flip(pack.File, 0)
			if restart {
				s, _, _ = Open(d)
			} else {
				size, _ := d.Size(pack.File)
				d.Flip(pack.File, 0)
				d.Flip(pack.File, int(8*size-1))
				s.Scrub(pack)
				d.Flip(pack.File+disk.Damaged, int(8*size-1))
				d.Flip(pack.File+disk.Damaged, 0)
			}
		}
		misread()
		s.Revive()
		if s.Has(1, sha256.Sum256(data)) {
			t.Fatal("a corrupt pack is listed")
		}
		d.Flip(pack.File+disk.Damaged, 0)
		s.Revive()
		if _, ok := s.Get(1, sha256.Sum256(data)); !ok {
			t.Fatalf("with a restart: %v, the blob is gone", restart)
		}
		misread()
		err := s.Drop(1)
		if files, _ := d.List(); err != nil || len(files) > 0 {
			t.Errorf("a dropped epoch has left %v: %v", files, err)
		}
	}
}
