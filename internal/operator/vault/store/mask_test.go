package store

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/time/rate"

	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/test/support/disktest"
)

// withHeads is reusing, at level 2.
func withHeads(d disk.Disk) (*Store, error) {
	s, err := reusing(d)
	if err == nil {
		s.UseHeads()
	}
	return s, err
}

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func TestFromLevel2NoNameHasAKeyAndRenamingDestroysNothing(t *testing.T) {
	d := disktest.New()
	var h history
	s, err := reusing(d)
	must(t, err, h.run(s, 3))
	s.UseHeads()
	must(t, h.run(s, 4))
	s.Close()
	names := filesWith(d, shardsSuffix)
	if all := strings.Join(names, " "); keyInName.MatchString(all) || !strings.Contains(all, reusedMark) {
		t.Fatal("its files are", names)
	}
	for i, name := range names {
		must(t, d.Rename(name, digitsOf(77+uint64(i))+shardsSuffix))
	}
	if s, err = Open(d); err != nil || len(blocks(s, 69)) != 10 {
		t.Errorf("it has %v: %v", blocks(s, 69), err)
	}
}

func TestASpareHasLostItsKey(t *testing.T) {
	d := disktest.New()
	var h history
	s, err := withHeads(d)
	must(t, err, h.run(s, 1))
	before, _ := disk.ReadFile(d, filesWith(d, shardsSuffix)[0])
	must(t, h.run(s, 1))
	after, err := disk.ReadFile(d, filesWith(d, spareSuffix)[0])
	key := before[len(headMagic):][:maskKeySize]
	if err != nil || !bytes.Equal(before[headSize:], after[headSize:]) || bytes.Contains(after, key) || plain.scan(after).shards > 0 {
		t.Error("the spare can be read:", err)
	}
}

// A failing is a disk that cannot rename or remove while it is down.
type failing struct {
	disk.Disk
	down bool
}

func (d *failing) Rename(from, to string) error {
	if d.down {
		return &os.LinkError{Op: "rename", Old: from, New: to, Err: syscall.EIO}
	}
	return d.Disk.Rename(from, to)
}

func (d *failing) Remove(name string) error {
	if d.down {
		return &os.PathError{Op: "remove", Path: name, Err: syscall.EIO}
	}
	return d.Disk.Remove(name)
}

func TestAShortFaultStrandsNoSpareAndLogsNoKey(t *testing.T) {
	for _, open := range []func(disk.Disk) (*Store, error){reusing, withHeads} {
		d := &failing{Disk: disktest.New()}
		s, err := open(d)
		must(t, err, new(history).run(s, 3))
		d.down = true
		put(t, s, 30, 40, 700)
		if err := prune(s, 30); !errors.Is(err, syscall.EIO) || keyInName.MatchString(err.Error()) {
			t.Error("pruning gave", err)
		}
		d.down = false
		s.FinishFiles()
		s.FinishFiles()
		must(t, prune(s, 40))
		if left, _ := d.List(); len(left) > 0 || s.Stats().Spare > 0 {
			t.Errorf("%v are left: %+v", left, s.Stats())
		}
	}
}

// damage puts noise into a file.
func damage(t *testing.T, path string, offset int64) {
	noise := make([]byte, 100)
	_, _ = rand.Read(noise)
	must(t, disk.Folder(filepath.Dir(path)).Write(filepath.Base(path), offset, noise))
}

func TestDamageBeforeAReusedFilesLastWriteIsFoundAfterACrash(t *testing.T) {
	for name, c := range map[string]struct {
		open    func(disk.Disk) (*Store, error)
		tally   bool
		offsets []int64
	}{
		"by a tally that lags": {reusing, true, []int64{100}},
		"by the marks":         {withHeads, false, []int64{headSize + 100}},
		"in all of the head":   {withHeads, false, []int64{0, headSize / 2}},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			s, err := c.open(disk.Folder(dir))
			must(t, err, new(history).run(s, 2))
			defer s.Close()
			put(t, s, 20, 22, 1100)
			if c.tally {
				must(t, s.SaveIndexes())
			}
			put(t, s, 22, 26, 1100)
			if r, err := Check(dir); err != nil || len(r.Damage) > 0 || !s.active[small].reused {
				t.Fatalf("while it is sound: %+v, %v", r, err)
			}
			for _, offset := range c.offsets {
				damage(t, s.path(s.active[small], shardsSuffix), offset)
			}
			if r, err := Check(dir); err != nil || len(r.Damage) != 1 || keyInName.MatchString(r.Damage[0]) {
				t.Errorf("%+v, %v", r, err)
			}
			if losses := open(t, dir).Stats().Losses; losses != 1 {
				t.Errorf("the next start counts %d losses", losses)
			}
		})
	}
}

func TestOneDamagedCopyOfAKeyLosesNothingAndIsMended(t *testing.T) {
	for _, offset := range []int64{0, headSize / 2} {
		dir := t.TempDir()
		s, err := withHeads(disk.Folder(dir))
		must(t, err)
		must(t, s.Put(sample(0, 700)), s.Put(sample(1, 50_000), sample(2, 700)))
		s.Close()
		if offset > 0 { // as after a crash
			must(t, s.removeIndex(s.files[0]))
		}
		damage(t, s.path(s.files[0], shardsSuffix), offset)
		if r, err := Check(dir); err != nil || len(r.Damage) != 1 {
			t.Errorf("%+v, %v", r, err)
		}
		s = open(t, dir)
		found := blocks(s, 2)
		must(t, s.Verify(t.Context(), rate.NewLimiter(rate.Inf, 0)))
		if r, err := Check(dir); err != nil || len(r.Damage) > 0 || !slices.Equal(found, []uint64{0, 1, 2}) || s.Stats().Losses > 0 {
			t.Errorf("it had %v, and then %+v, %v", found, r, err)
		}
	}
}
