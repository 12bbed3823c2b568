package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"golang.org/x/time/rate"

	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/test/support/disktest"
)

// plain is a file with no mask.
var plain file

// reusing opens a store that reuses files of any size.
func reusing(d disk.Disk) (*Store, error) {
	s, err := Open(d)
	if err == nil {
		s.ReuseSmallFiles()
		s.AllowSpares(1 << 30)
	}
	return s, err
}

// A history is a run of epochs, each of which stores one segment in a few writes, and prunes the one before the last.
type history struct{ acknowledged, pruned uint64 }

func (h *history) run(s *Store, epochs int) error {
	for range epochs {
		for _, group := range []uint64{1, 6, 3} {
			var shards [][]byte
			for block := range group {
				shards = append(shards, sample(h.acknowledged+block, 700))
			}
			if err := s.Put(shards...); err != nil {
				return err
			}
			h.acknowledged += group
		}
		s.FinishFiles()
		h.pruned = h.acknowledged - 10
		if err := errors.Join(s.SaveIndexes(), prune(s, h.pruned)); err != nil {
			return err
		}
	}
	return nil
}

func filesWith(d disk.Disk, part string) []string {
	names, _ := d.List()
	return slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, part) })
}

// wantNoOldShards fails if a reused file shows a shard of another epoch than its own, or a spare shows any.
func wantNoOldShards(d disk.Disk) error {
	for _, name := range filesWith(d, spareSuffix) {
		if content, _ := disk.ReadFile(d, name); bytes.Contains(content, sample(0, 700)[100:108]) {
			return fmt.Errorf("%s has old shards", name)
		}
	}
	files, _ := listFiles(d)
	for _, f := range files {
		content, _ := disk.ReadFile(d, f.name(shardsSuffix))
		for _, section := range f.scan(content).sections {
			for _, entry := range section.entries {
				if entry.Start != f.number*10 {
					return fmt.Errorf("%s has shards of segment %d", f.stem, entry.Start)
				}
			}
		}
	}
	return nil
}

func TestAFailureAtEveryWriteToReusedFilesLosesNothingAndRevivesNothing(t *testing.T) {
	t.Run("keys in names", func(t *testing.T) { failEveryWrite(t, reusing) })
	t.Run("heads", func(t *testing.T) { failEveryWrite(t, withHeads) })
}

func failEveryWrite(t *testing.T, reusing func(disk.Disk) (*Store, error)) {
	synctest.Test(t, func(t *testing.T) {
		reused := false
		disktest.EveryWriteFailure(t, func(d *disktest.Disk, losePower func()) error {
			var h history
			if s, err := reusing(d); err == nil {
				_ = h.run(s, 5)
			}
			losePower()
			reused = reused || len(filesWith(d, reusedMark)) > 0
			s, err := reusing(d)
			if err != nil {
				return err
			}
			defer s.Close()
			for block := h.pruned; block < h.acknowledged; block++ {
				if !slices.Contains(blocks(s, block), block) {
					return fmt.Errorf("block %d was acknowledged, and is lost", block)
				}
			}
			if torn := s.files; len(torn) > 0 && torn[len(torn)-1].reused {
				f := torn[len(torn)-1]
				if content, _ := disk.ReadFile(d, f.name(shardsSuffix)); f.scan(content).holes > 0 {
					return errors.New("a torn write counts as damage")
				}
			}
			return wantNoOldShards(d)
		})
		if !reused {
			t.Error("no file was reused")
		}
	})
}

// crashed returns a store on a real folder, and its active file, which is reused and has three shards.
func crashed(t *testing.T) (dir string, s *Store, active *file) {
	dir = t.TempDir()
	s, err := reusing(disk.Folder(dir))
	if err := errors.Join(err, new(history).run(s, 2)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	put(t, s, 20, 23, 700)
	active = s.active[small]
	if !active.reused {
		t.Fatal("the file is not reused")
	}
	return dir, s, active
}

func TestTheNoiseAfterAReusedFilesShardsIsNoDamageButALostShardIs(t *testing.T) {
	dir, s, f := crashed(t)
	if err := s.SaveIndexes(); err != nil { // for the tally
		t.Fatal(err)
	}
	if r, err := Check(dir); err != nil || len(r.Damage) > 0 || r.Shards != 13 {
		t.Errorf("%+v, %v", r, err)
	}
	content, _ := os.ReadFile(s.path(f, shardsSuffix))
	content[f.size-5] ^= 1
	if err := os.WriteFile(s.path(f, shardsSuffix), content, 0o600); err != nil {
		t.Fatal(err)
	}
	if r, err := Check(dir); err != nil || len(r.Damage) != 1 {
		t.Errorf("with a bit flipped: %+v, %v", r, err)
	}
}

func TestAStoreThatCrashedOnAReusedFileStartsWithNoLoss(t *testing.T) {
	dir, _, _ := crashed(t)
	s := open(t, dir)
	defer s.Close()
	for next, err := s.Scrub(t.Context(), 0, rate.NewLimiter(rate.Inf, 0)); next > 0 && err == nil; {
		next, err = s.Scrub(t.Context(), next, rate.NewLimiter(rate.Inf, 0))
	}
	if got := blocks(s, 22); len(got) != 3 || len(blocks(s, 19)) != 10 || s.Reread() != nil || s.Stats().Losses > 0 {
		t.Errorf("it has blocks %v: %+v", got, s.Stats())
	}
}

func TestALoneChecksumThatFitsInNoiseMakesNoShard(t *testing.T) {
	f, noise := newFile(0, true, true), make([]byte, 20_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	copy(noise, sample(0, 2000))
	copy(noise[9000:], sample(1, 2000))
	if x := f.scan(f.mask.apply(noise, 0)); x.shards != 1 {
		t.Errorf("it found %d shards", x.shards)
	}
}

func TestMaskedFilesAreCarriedAndSurviveAnotherOfTheirNumber(t *testing.T) {
	dir, s, _ := crashed(t)
	s.Close()
	carried := disk.Folder(t.TempDir())
	if _, err := Carry(os.DirFS(dir), carried); err != nil {
		t.Fatal(err)
	}
	if err := carried.Write(digitsOf(0)+shardsSuffix, 0, sample(50, 5)); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		s = open(t, string(carried))
		if len(blocks(s, 19)) != 10 || len(blocks(s, 22)) != 3 || !slices.Equal(blocks(s, 50), []uint64{50}) || s.Stats().Losses > 0 {
			t.Errorf("%+v", s.Stats())
		}
		s.Close()
	}
}

func TestSparesCountAsFreeAndGoWhenTheyAreNotNeededOrRoomIsShort(t *testing.T) {
	for name, then := range map[string]func(*Store) *Store{
		"a quiet epoch": func(s *Store) *Store { s.FinishFiles(); return s },
		"room is short": func(s *Store) *Store { s.AllowSpares(-5); return s },
		"a restart":     func(s *Store) *Store { s.Close(); s, _ = reusing(s.disk); return s },
	} {
		synctest.Test(t, func(t *testing.T) {
			d := disktest.New()
			s, err := reusing(d)
			if err := errors.Join(err, new(history).run(s, 3)); err != nil || s.Stats().Spare == 0 {
				t.Fatal("there is no spare:", err)
			}
			before, _, _ := s.Free()
			s = then(s)
			err = prune(s, 20)
			after, _, _ := s.Free()
			if spares := filesWith(d, spareSuffix); err != nil || len(spares) > 0 || s.Stats().Spare > 0 || after != before {
				t.Errorf("after %s it has %v, and %d bytes free, not %d: %v", name, spares, after, before, err)
			}
		})
	}
}

func TestAFullDiskTakesWhatFitsInASpareAndRefusesTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := disktest.New()
		s, err := reusing(d)
		if err := errors.Join(err, new(history).run(s, 2)); err != nil {
			t.Fatal(err)
		}
		d.SetFree(0)
		put(t, s, 20, 25, 700)
		if s.Put(sample(25, 20_000)) == nil {
			t.Error("it took more than fits")
		}
		d.SetFree(1 << 20)
		put(t, s, 25, 26, 20_000)
		d.LosePower(rand.New(rand.NewPCG(1, 1)))
		if s, err = reusing(d); err != nil || len(blocks(s, 25)) != 6 {
			t.Errorf("it has %v: %v", blocks(s, 25), err)
		}
	})
}

func TestOnlyABusyStoreMasksItsFiles(t *testing.T) {
	d := disktest.New()
	s, _ := Open(d)
	for block := uint64(0); len(filesWith(d, "-")) == 0; block++ {
		put(t, s, block, block+1, 100<<10)
	}
	if held := s.Stats().Bytes; held < 8*leastReused || held > 10*leastReused {
		t.Errorf("it began at %d bytes", held)
	}
	name := filesWith(d, "-")[0]
	content, _ := disk.ReadFile(d, name)
	if _, _, err := shard.Parse(content); err == nil {
		t.Error("the file is not masked")
	}
	if _, _, err := shard.Parse(Unmask(name, content)); err != nil {
		t.Error(err)
	}
}
