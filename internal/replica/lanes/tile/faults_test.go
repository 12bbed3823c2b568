package tile

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/test/support/disktest"
)

// savedTree returns a tree of three full tiles, and its records.
func savedTree(d disk.Disk) (tree Tree, records []byte, err error) {
	tree = New(d, wire.LaneID{Tap: "tap-0", Number: 1})
	for i := range uint64(3 * Records) {
		records = (&wire.Record{Number: i}).Append(records)
	}
	tree.Extend(records)
	saved, err := tree.Save()
	if err == nil {
		err = errors.Join(d.Sync(saved[0].File), d.SyncNames())
	}
	return tree, records, err
}

func TestAFailureAtEveryReadLosesNothing(t *testing.T) {
	intact := disktest.New()
	tree, records, err := savedTree(intact)
	if err != nil {
		t.Fatal(err)
	}
	otherHistory := slices.Clone(must(tree.Tile(0)))
	otherHistory[headerBytes] ^= 1

	disktest.EveryReadFailure(t, intact, func(d *disktest.Disk, fault error, endFault func()) error {
		tree.disk = d
		_, rangeErr := tree.Range(0, tree.Size())
		_, pathErr := tree.Path(1, tree.Size()-1)
		for _, err := range []error{rangeErr, pathErr, tree.Verify(0), tree.Verify(2)} {
			_, proven := disk.ProvenLoss(err)
			if proven || errors.As(err, new(Damage)) && fault != syscall.EIO {
				return fmt.Errorf("intact data was reported as damaged: %w", err)
			}
		}
		tree.RepairTile(0, otherHistory)
		endFault()
		if got, err := tree.Range(0, tree.Size()); !bytes.Equal(got, records) {
			return fmt.Errorf("data was lost: %v", err)
		}
		return nil
	})
}

func TestAFailureAtEveryWriteLeavesEachTileRightOrDamaged(t *testing.T) {
	disktest.EveryWriteFailure(t, func(d *disktest.Disk, losePower func()) error {
		tree, records, err := savedTree(d)
		if len(tree.unsaved) > 0 {
			losePower()
			tree.unsaved = nil // as after a restart
		} else {
			if err == nil {
				file, _ := tree.locate(1)
				good := must(tree.Tile(1))
				d.Flip(file, 8*Bytes)
				_, err = tree.RepairTile(1, good)
			}
			losePower()
		}
		for n := range uint64(3) {
			got, readErr := tree.Range(n*Records, (n+1)*Records)
			_, proven := disk.ProvenLoss(readErr)
			right := bytes.Equal(got, records[n*Records*wire.RecordSize:][:Records*wire.RecordSize])
			if !right && (err == nil || !proven) {
				return fmt.Errorf("the writes gave %v, and tile %d gives %v", err, n, readErr)
			}
		}
		return nil
	})
}
