package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"

	"golang.org/x/time/rate"

	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/test/support/disktest"
)

// wantBlocks opens the store on a disk, and fails unless it has the first n blocks.
func wantBlocks(d *disktest.Disk, n int) error {
	s, err := Open(d)
	if err != nil {
		return err
	}
	defer s.Close()
	got := blocks(s, uint64(max(n-1, 0)))
	if len(got) < n {
		return fmt.Errorf("data was lost: %d blocks were acknowledged, and it gives %v", n, got)
	}
	return nil
}

// putTwoFiles stores three blocks in each of two files, and returns how many were acknowledged before the first error.
func putTwoFiles(d *disktest.Disk) (acknowledged int) {
	s, err := Open(d)
	if err != nil {
		return 0
	}
	defer s.Close()
	for acknowledged < 6 && s.Put(sample(uint64(acknowledged), 700)) == nil {
		acknowledged++
		if acknowledged == 3 {
			s.finishActive(small)
		}
	}
	return acknowledged
}

func TestAFailureAtEveryReadLosesNothing(t *testing.T) {
	intact := disktest.New()
	stored := putTwoFiles(intact)
	if err := intact.Remove((&file{number: 1}).name(indexSuffix)); err != nil || stored != 6 { // so a start scans one file
		t.Fatal(stored, err)
	}
	disktest.EveryReadFailure(t, intact, func(d *disktest.Disk, fault error, endFault func()) error {
		s, err := Open(d)
		if err != nil {
			endFault()
			return wantBlocks(d, stored)
		}
		blocks(s, 5)
		for number := range uint64(2) {
			s.Scrub(t.Context(), number, rate.NewLimiter(rate.Inf, 0))
			s.Inventory(Position{File: number}, func(*shard.Entry) {})
		}
		s.SaveIndexes()
		prune(s, 0)
		endFault()

		err = s.Reread()
		if got := blocks(s, 5); len(got) != stored {
			err = errors.Join(err, fmt.Errorf("data was lost: after the fault it gives blocks %v", got))
		}
		if s.Stats().Losses > 0 && fault != syscall.EIO {
			err = errors.Join(err, errors.New("intact data was reported as damaged"))
		}
		s.Close()
		return errors.Join(err, wantBlocks(d, stored))
	})
}

// Repair counts the shards that its peers send. If a peer left some out silently, repair would
// conclude that a confirmed block was a torn write, or that it was lost.
func TestAReadThatFailsDoesNotPassForAllThatTheStoreHas(t *testing.T) {
	intact := disktest.New()
	stored := putTwoFiles(intact)
	disktest.EveryReadFailure(t, intact, func(d *disktest.Disk, _ error, _ func()) error {
		s, err := Open(d)
		if err != nil {
			return nil
		}
		defer s.Close()
		got := 0
		for _, err := range s.Read(stream, 5) {
			if err != nil {
				return nil
			}
			got++
		}
		if got < stored && s.Stats().Losses == 0 { // a vault that counts a loss tells its peers that it may lack shards
			return fmt.Errorf("it gave %d shards of %d, and no error", got, stored)
		}
		return nil
	})
}

func TestAFailureAtEveryWriteKeepsWhatWasAcknowledged(t *testing.T) {
	disktest.EveryWriteFailure(t, func(d *disktest.Disk, losePower func()) error {
		acknowledged := putTwoFiles(d)
		losePower()
		return wantBlocks(d, acknowledged)
	})
}

// A file's zeros stay if its vault is killed, and come back if the power fails after it was finished. With a torn index
// beside them, they would look like lost shards.
func TestNoPowerCutLeavesATornIndexBesideZeros(t *testing.T) {
	for seed := range uint64(40) {
		d := disktest.New()
		s, _ := Open(d)
		for block := uint64(0); s.appenders[small].tail.Length-s.appenders[small].tail.End < 1000; block++ {
			put(t, s, block, block+1, 30<<10)
		}
		if killed := seed%2 == 0; killed {
			s, _ = Open(d)
		}
		s.Close()
		d.LosePower(rand.New(rand.NewPCG(seed, 0)))
		files, _ := listFiles(d)
		for _, f := range files {
			content, _ := disk.ReadFile(d, f.name(shardsSuffix))
			if _, err := readIndex(d, f); errors.Is(err, errBadIndex) && f.scan(content).gap != nil {
				t.Fatalf("seed %d: fsck would call %s damaged", seed, f.stem)
			}
		}
	}
}
