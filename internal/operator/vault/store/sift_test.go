package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"golang.org/x/time/rate"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/test/support/disktest"
)

// forms are the ways in which a store can write its files.
var forms = map[string]func(disk.Disk) (*Store, error){"plain": Open, "keys in names": reusing, "heads": withHeads}

// endEpoch does what a vault does once the exchanges below ten times the epoch have expired.
func endEpoch(s *Store, epoch uint64) error {
	s.FinishFiles()
	if err := errors.Join(prune(s, 10*epoch), s.SaveIndexes()); err != nil {
		return err
	}
	oldest := func(wire.LaneID) uint64 { return 10 * epoch }
	return errors.Join(s.Sift(context.Background(), epoch, oldest, 1<<30, rate.NewLimiter(rate.Inf, 0)), s.SaveIndexes())
}

// refill stores ten epochs' segments in one file, as repair does.
func refill(s *Store) error {
	var shards [][]byte
	for block := range uint64(100) {
		shards = append(shards, sample(block, 300))
		if block%10 == 9 {
			shards = append(shards, sample(block, 0))
		}
	}
	return s.Put(shards...)
}

// oldestOnDisk returns the lowest block that has text in any file.
func oldestOnDisk(d disk.Disk) uint64 {
	oldest := ^uint64(0)
	files, _ := listFiles(d)
	for _, f := range files {
		content, _ := disk.ReadFile(d, f.name(shardsSuffix))
		f.scanEach(content, func(s *shard.Shard) {
			if len(s.Data) > 0 {
				oldest = min(oldest, s.Block)
			}
		})
	}
	return oldest
}

func wantBlocksFrom(s *Store, first uint64) error {
	for block := first; block < 100; block += 10 {
		if got := slices.Compact(blocks(s, block)); len(got) != 10 || got[0] != block {
			return fmt.Errorf("the segment at %d has the blocks %v", block, got)
		}
	}
	return nil
}

func TestTextGoesWithinAnEpochOfItsTermWhateverSharesItsFile(t *testing.T) {
	for name, open := range forms {
		t.Run(name, func(t *testing.T) {
			d := disk.Folder(t.TempDir())
			s, err := open(d)
			if err := errors.Join(err, refill(s)); err != nil {
				t.Fatal(err)
			}
			defer s.Close()
			var reading sync.WaitGroup
			ctx, stop := context.WithCancel(t.Context())
			defer reading.Wait()
			defer stop()
			reading.Go(func() {
				for ctx.Err() == nil && !t.Failed() {
					if err := wantBlocksFrom(s, 90); err != nil {
						t.Error("a reader beside it:", err)
					}
				}
			})
			for epoch := uint64(1); epoch < 10; epoch++ {
				if err := errors.Join(endEpoch(s, epoch), wantBlocksFrom(s, 10*epoch), s.Reread()); err != nil {
					t.Fatal(err)
				}
				if oldest := oldestOnDisk(d); oldest < 10*(epoch-1) {
					t.Errorf("after epoch %d, the disk still has block %d", epoch, oldest)
				}
				if r, err := Check(string(d)); err != nil || len(r.Damage) > 0 || r.Bytes != s.Stats().Bytes || s.Stats().Losses > 0 {
					t.Errorf("after epoch %d: %+v, %+v, %v", epoch, r, s.Stats(), err)
				}
			}
		})
	}
}

func TestAFailureAtEveryWriteOfSiftingLosesNothingAndLeavesNoDraft(t *testing.T) {
	for name, open := range forms {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disktest.EveryWriteFailure(t, func(d *disktest.Disk, losePower func()) error {
					s, err := open(d)
					if err != nil || refill(s) != nil {
						return nil
					}
					_, _ = endEpoch(s, 1), endEpoch(s, 2)
					if err := wantBlocksFrom(s, 20); err != nil {
						return fmt.Errorf("before the power cut, %w", err)
					}
					losePower()
					if s, err = open(d); err != nil {
						return err
					}
					defer s.Close()
					if drafts := filesWith(d, disk.Draft); len(drafts) > 0 {
						return fmt.Errorf("%v is left", drafts)
					}
					return wantBlocksFrom(s, 20)
				})
			})
		})
	}
}

func TestAChatGoesFromAFileWhoseChunksStayAndSoDoChunksBelowTheFloor(t *testing.T) {
	d := disktest.New()
	s, _ := Open(d)
	large := func(kind shard.Kind, start, born uint64, text string) []byte {
		h := shard.Shard{Block: start, Limit: 10, Shape: shard.ShapeFor(9), Born: born, Data: []byte(text)}
		h.Segment = shard.Segment{Stream: shard.Stream{Conn: stream.Conn, Kind: kind}, Start: start}
		return h.Append(nil)
	}
	if err := s.Put(large(shard.Shared, 0, 1, "old chunk"), large(shard.Bulk, 1, 0, "a chat"), large(shard.Shared, 2, 9, "new chunk")); err != nil {
		t.Fatal(err)
	}
	for epoch, want := range []string{1: "[old chunk a chat new chunk]", "[old chunk new chunk]", "[old chunk new chunk]", "[new chunk]"} {
		if epoch == 3 {
			s.RaiseFloor(2, func(wire.LaneID) uint64 { return 30 })
		}
		err := endEpoch(s, uint64(epoch))
		content, _ := disk.ReadFile(d, filesWith(d, shardsSuffix)[0])
		gone := func(text string) bool { return !bytes.Contains(content, []byte(text)) }
		if got := fmt.Sprint(slices.DeleteFunc([]string{"old chunk", "a chat", "new chunk"}, gone)); err != nil || epoch > 0 && got != want {
			t.Errorf("after epoch %d the file has %s, not %s: %v", epoch, got, want, err)
		}
	}
}

func TestAPeerWhoseCursorIsInASiftedFileMissesNothing(t *testing.T) {
	s, _ := Open(disktest.New())
	put(t, s, 0, 20, 300)
	cursor, _, _ := s.Inventory(Position{}, func(*shard.Entry) {})
	put(t, s, 90, 100, 300)
	listed := 0
	err := errors.Join(endEpoch(s, 1), endEpoch(s, 2))
	_, _, listErr := s.Inventory(cursor, func(e *shard.Entry) { listed += len(e.Blocks) })
	if err := errors.Join(err, listErr); err != nil || listed != 10 || oldestOnDisk(s.disk) != 90 {
		t.Errorf("it listed %d blocks: %v", listed, err)
	}
}

func TestAFileThatReadsAsDamagedIsNotSifted(t *testing.T) {
	d := disktest.New()
	s, _ := Open(d)
	err := errors.Join(refill(s), endEpoch(s, 1))
	name := filesWith(d, shardsSuffix)[0]
	sound, _ := disk.ReadFile(d, name)
	err = errors.Join(err, d.Write(name, 20_000, make([]byte, 512)), endEpoch(s, 2), d.Write(name, 20_000, sound[20_000:20_512]))
	if err := errors.Join(err, wantBlocksFrom(s, 20), endEpoch(s, 3)); err != nil {
		t.Error(err)
	}
}

// watchedDisk calls a function before each change of names is synced or made.
type watchedDisk struct {
	disk.Disk
	before func()
}

func (d *watchedDisk) SyncNames() error {
	d.before()
	return d.Disk.SyncNames()
}

func (d *watchedDisk) Rename(from, to string) error {
	d.before()
	return d.Disk.Rename(from, to)
}

// A gateway that lags may store a recipe at any moment, and is told whether its chunks will stay.
func TestNoRecipeIsPromisedAChunkThatIsBeingSiftedOut(t *testing.T) {
	d := &watchedDisk{disktest.New(), func() {}}
	s, _ := Open(d)
	chunk := func(start, born uint64) *shard.Shard {
		h := &shard.Shard{Block: start, Limit: 10, Shape: shard.ShapeFor(9), Born: born, Data: []byte("a chunk")}
		h.Segment = shard.Segment{Stream: shard.Stream{Conn: stream.Conn, Kind: shard.Shared}, Start: start}
		return h
	}
	old, fresh := chunk(0, 1), chunk(2, 9)
	holds := func(h *shard.Shard) bool { return s.Holds([]shard.Segment{h.Segment}) }
	err := errors.Join(s.Put(old.Append(nil), fresh.Append(nil)), endEpoch(s, 1), endEpoch(s, 2))
	s.RaiseFloor(2, func(wire.LaneID) uint64 { return 30 })
	steps := 0
	d.before = func() {
		if isAbsent(d, siftDraft) {
			return
		}
		steps++
		if holds(old) {
			t.Error("the store vouches for a chunk that it has decided to drop")
		}
	}
	err = errors.Join(err, endEpoch(s, 3), endEpoch(s, 4))
	if err != nil || steps == 0 || holds(old) || !holds(fresh) {
		t.Errorf("after %d steps, it holds the old chunk: %t, and the new: %t (%v)", steps, holds(old), holds(fresh), err)
	}
}
