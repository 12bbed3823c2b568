package blob

import (
	"crypto/sha256"
	"fmt"
	"syscall"
	"testing"

	"github.com/tapseal/tapseal/test/support/disktest"
)

// wantBlobs opens the store on a disk, and fails unless it has the given blobs of epoch 1.
func wantBlobs(d *disktest.Disk, blobs [][]byte) error {
	s, problems, err := Open(d)
	if err != nil || len(problems) > 0 {
		return fmt.Errorf("data was lost: the next start found %v, %v", problems, err)
	}
	for _, blob := range blobs {
		if _, ok := s.Get(1, sha256.Sum256(blob)); !ok {
			return fmt.Errorf("data was lost: blob %q is gone", blob)
		}
	}
	return nil
}

func TestAFailureAtEveryReadLosesNothing(t *testing.T) {
	for _, oneIsCorrupt := range []bool{false, true} { // a corrupt blob makes the scrub move the others
		start, _, file := filled(t)
		intact := three
		if oneIsCorrupt {
			size, _ := start.Size(file)
			start.Flip(file, 8*int(size-1))
			intact = three[:2]
		}
		disktest.EveryReadFailure(t, start, func(d *disktest.Disk, fault error, endFault func()) error {
			if s, problems, err := Open(d); err == nil {
				_, damaged, _ := s.Scrub(Pack{1, file})
				s.Get(1, sha256.Sum256(three[0]))
				s.CheckPresent()
				if fault != syscall.EIO && (len(problems) > 0 || damaged && !oneIsCorrupt || len(s.List(1)) < len(intact)) {
					return fmt.Errorf("intact data was reported as damaged: %v, and %d blobs are listed", problems, len(s.List(1)))
				}
			}
			endFault()
			return wantBlobs(d, intact)
		})
	}
}

func TestAFailureAtEveryWriteOfAScrubKeepsTheIntactBlobs(t *testing.T) {
	disktest.EveryWriteFailure(t, func(d *disktest.Disk, losePower func()) error {
		var acknowledged [][]byte
		if s, _, err := Open(d); err == nil && s.Put(1, three) == nil {
			acknowledged = three[:2]
			pack := s.Packs()[0]
			size, _ := d.Size(pack.File)
			d.Flip(pack.File, 8*int(size-1))
			s.Scrub(pack)
		}
		losePower()
		return wantBlobs(d, acknowledged)
	})
}
