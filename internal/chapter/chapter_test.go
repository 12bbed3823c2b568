package chapter

import (
	"bytes"
	"cmp"
	"fmt"
	"testing"

	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/test/support/disktest"
)

func record(epoch uint64) []byte { return bytes.Repeat([]byte{byte(epoch)}, int(epoch)) }

// written returns a file of the epochs from 5 to 8.
func written(t testing.TB) File {
	f := Of(disktest.New(), []byte("test"), "records", 4, 6)
	if err := f.Replace([][]byte{record(5), record(6), record(7), record(8)}); err != nil {
		t.Fatal(err)
	}
	return f
}

// mend puts each record that is proved lost, and returns how many were. All must then be right.
func mend(t *testing.T, f File) (lost int) {
	t.Helper()
	for epoch := f.First; epoch <= f.Last; epoch++ {
		if _, err := f.Get(epoch); disk.Classify(err).NeedsRepair() {
			lost++
			if err := f.Put(epoch, record(epoch)); err != nil {
				t.Fatal(err)
			}
		}
	}
	for epoch := f.First; epoch <= f.Last; epoch++ {
		if got, err := f.Get(epoch); !bytes.Equal(got, record(epoch)) {
			t.Fatalf("epoch %d is %v: %v", epoch, got, err)
		}
	}
	return lost
}

func TestEveryFlippedBitCostsOneRecordAndEveryCutIsMended(t *testing.T) {
	whole, _ := disk.ReadFile(written(t).Disk, written(t).Name)
	for bit := range 8 * len(whole) {
		f := written(t)
		f.Disk.(*disktest.Disk).Flip(f.Name, bit)
		if lost := mend(t, f); lost != 1 {
			t.Fatalf("bit %d cost %d records", bit, lost)
		}
		if err := disk.Replace(f.Disk, f.Name, whole[:bit/8]); err != nil || mend(t, f) == 0 {
			t.Fatalf("a cut at %d cost nothing: %v", bit/8, err)
		}
	}
}

func TestAnotherAccordsFileReadsAsDamaged(t *testing.T) {
	f := written(t)
	f.Domain = []byte("other")
	if lost := mend(t, f); lost != 4 {
		t.Errorf("only %d records were refused", lost)
	}
}

func TestASyncedRecordOutlastsAnyFailedWrite(t *testing.T) {
	disktest.EveryWriteFailure(t, func(d *disktest.Disk, losePower func()) error {
		f, synced := Of(d, nil, "records", 4, 1), uint64(0)
		for synced < 4 && cmp.Or(f.Put(synced+1, record(synced+1)), f.Sync()) == nil {
			synced++
		}
		losePower()
		for epoch := f.First; epoch <= f.Last; epoch++ {
			if got, err := f.Get(epoch); (err == nil || epoch <= synced) && !bytes.Equal(got, record(epoch)) {
				return fmt.Errorf("epoch %d is %v: %v", epoch, got, err)
			}
		}
		return nil
	})
}
