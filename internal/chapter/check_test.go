package chapter

import (
	"errors"
	"testing"

	"github.com/tapseal/tapseal/internal/disk"
)

func TestZerosAndDamagedParityAreReported(t *testing.T) {
	f := Of(disk.Folder(t.TempDir()), nil, "facts", 1, 1)
	if err := errors.Join(f.Replace([][]byte{[]byte("a record")}), f.CheckParity(), f.Protect(), f.CheckParity()); err != nil {
		t.Fatal(err)
	}
	err := errors.Join(f.Disk.Write(f.Name+ParitySuffix, 60, []byte("damage")), disk.Replace(f.Disk, f.Name, make([]byte, 100)))
	if _, problems := f.Check(); err != nil || len(problems) == 0 || f.CheckParity() == nil {
		t.Errorf("%v; the file has %v, and its parity %v", err, problems, f.CheckParity())
	}
}
