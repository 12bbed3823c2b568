package blob

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/test/support/disktest"
)

var three = [][]byte{[]byte("one"), []byte("two"), []byte("three")}

func filled(t testing.TB) (d *disktest.Disk, s *Store, file string) {
	d = disktest.New()
	s, _, err := Open(d)
	if err == nil {
		err = s.Put(1, three)
	}
	if err != nil {
		t.Fatal(err)
	}
	return d, s, s.Packs()[0].File
}

func TestAFlipAnywhereCostsAtMostOneBlob(t *testing.T) {
	d, whole, file := filled(t)
	size, _ := d.Size(file)
	for i := range int(size) {
		d, s, _ := filled(t)
		d.Flip(file, 8*i)
		if _, problems, _ := Check(d); len(problems) != 1 {
			t.Fatalf("Check misses a flip in byte %d", i)
		}
		if _, damaged, err := s.Scrub(Pack{1, file}); !damaged || err != nil || len(s.List(1)) < 2 {
			t.Fatalf("a flip in byte %d leaves %d blobs: %v", i, len(s.List(1)), err)
		}
		if err := s.Put(1, three); err != nil || !slices.Equal(s.Summaries(), whole.Summaries()) {
			t.Fatalf("after a flip in byte %d, the blobs cannot be put back: %v", i, err)
		}
		if read, problems, _ := Check(d); len(problems) > 0 || read != 11 {
			t.Fatalf("after a flip in byte %d, the disk has %d bytes of blobs, and %v", i, read, problems)
		}
	}
}

func TestAPutThatFailsIsWholeOrAbsent(t *testing.T) {
	for run := range 64 {
		d := disktest.New()
		s, _, _ := Open(d)
		d.FailAfter(run/8, run%2 == 0)
		confirmed := s.Put(1, three) == nil
		d.FailAfter(-1, false)
		d.LosePower(rand.New(rand.NewPCG(uint64(run), 0)))
		s, problems, err := Open(d)
		data, ok := s.Get(1, sha256.Sum256(three[2]))
		if err != nil || len(problems) > 0 || confirmed && !ok || ok && !bytes.Equal(data, three[2]) {
			t.Fatalf("run %d: confirmed %v, found %v: %v, %v", run, confirmed, ok, err, problems)
		}
	}
}

func TestDropSparesPermanentBlobsAndRefusesLateOnes(t *testing.T) {
	d, s, _ := filled(t)
	if s.Put(Permanent, three) != nil || s.Drop(1) != nil || s.Put(1, three) != ErrDropped {
		t.Fatal("a blob of a dropped epoch was taken")
	}
	if files, _ := d.List(); len(files) != 1 || len(s.List(Permanent)) != 3 || len(s.List(1)) != 0 {
		t.Fatalf("left are %v", files)
	}
}

func FuzzPack(f *testing.F) {
	d, _, file := filled(f)
	data, _ := disk.ReadFile(d, file)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		d := disktest.New()
		d.Write(file, 0, data)
		s, _, err := Open(d)
		if err != nil {
			return
		}
		for _, sum := range s.Summaries() {
			for _, hash := range s.List(sum.Epoch) {
				if blob, ok := s.Get(sum.Epoch, hash); ok && sha256.Sum256(blob) != hash {
					t.Fatal("a blob does not match its name")
				}
			}
		}
	})
}

func TestChosenBlobsCannotHideFromASummary(t *testing.T) {
	// Among any 257 names, Gaussian elimination finds some whose exclusive or is zero.
	type row struct{ sum, members big.Int }
	var r *row
	pivots := map[int]*row{}
	for i := 0; r == nil || r.sum.Sign() != 0; i++ {
		name := sha256.Sum256(fmt.Append(nil, i))
		r = new(row)
		r.sum.SetBytes(name[:])
		r.members.SetBit(&r.members, i, 1)
		for p := pivots[r.sum.BitLen()]; p != nil; p = pivots[r.sum.BitLen()] {
			r.sum.Xor(&r.sum, &p.sum)
			r.members.Xor(&r.members, &p.members)
		}
		pivots[r.sum.BitLen()] = r
	}
	var cancelling [][]byte
	for i := range r.members.BitLen() {
		if r.members.Bit(i) == 1 {
			cancelling = append(cancelling, fmt.Append(nil, i))
		}
	}
	s, _, err := Open(disktest.New())
	if err != nil || s.Put(1, [][]byte{[]byte("first")}) != nil {
		t.Fatal("cannot store a blob: ", err)
	}
	if before := s.Summaries()[0]; s.Put(1, cancelling) != nil || s.Summaries()[0] == before {
		t.Fatalf("a replica that lacks these %d blobs would never copy them", len(cancelling))
	}
}

func TestASpellOfReadErrorsCostsNoBlob(t *testing.T) {
	for run := range 4 {
		starting, asked := run&1 > 0, run&2 > 0
		d, s, file := filled(t)
		var err error
		d.FailReads("", syscall.EIO)
		if starting {
			s, _, err = Open(d)
		}
		if _, damaged, _ := s.Scrub(Pack{1, file}); err != nil || !damaged || len(s.List(1)) > 0 {
			t.Fatalf("what cannot be read would not be copied again: %v", err)
		}
		d.FailReads("", nil)
		if !asked {
			s.Scrub(Pack{1, file})
		} else if _, ok := s.Get(1, sha256.Sum256(three[0])); !ok {
			t.Errorf("starting %v: the blob must wait for a scrub", starting)
		}
		if len(s.List(1)) != 3 {
			t.Errorf("starting %v, asked %v: %d blobs are left", starting, asked, len(s.List(1)))
		}
	}
}

func TestAnUnreadablePackGoesWithItsEpoch(t *testing.T) {
	d, _, _ := filled(t)
	d.FailReads("", syscall.EIO)
	s, _, err := Open(d)
	if err == nil {
		err = s.Drop(1)
	}
	if files, _ := d.List(); err != nil || len(files) > 0 {
		t.Errorf("left are %v: %v", files, err)
	}
}

func TestRunningOutOfDescriptorsIsNotTakenForDamage(t *testing.T) {
	d, s, file := filled(t)
	d.FailReads("", syscall.EMFILE)
	s.Get(1, sha256.Sum256(three[0]))
	if _, damaged, err := s.Scrub(Pack{1, file}); damaged || err == nil || len(s.List(1)) != 3 {
		t.Errorf("a scrub returned %v, and left %d blobs", err, len(s.List(1)))
	}
	_, _, err := Open(d)
	d.FailReads("", nil)
	if read, _, _ := Check(d); err == nil || read != 11 {
		t.Errorf("a start returned %v, and left %d bytes of blobs", err, read)
	}
}
