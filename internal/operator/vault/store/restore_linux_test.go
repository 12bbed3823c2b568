package store

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// unsynced returns how many pages of a folder's shards a power loss would take, by the kernel's own count.
func unsynced(t *testing.T, dir string) (pages uint64) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*"+shardsSuffix))
	for _, path := range paths {
		f, err := os.Open(path)
		if err != nil {
			t.Fatal(err)
		}
		var stat unix.Cachestat_t
		err = unix.Cachestat(uint(f.Fd()), &unix.CachestatRange{}, &stat, 0)
		f.Close()
		if err != nil {
			t.Skip("this kernel does not tell which pages are unsynced:", err)
		}
		pages += stat.Dirty + stat.Writeback
	}
	return pages
}

// A backup is copied in, indexes and all, so that a start has no need to read the shards. Repair
// counts them as held, and others may then lose their own: a power loss must not take them after that.
func TestWhatWasRestoredIsOnDiskBeforeItCountsAsHeld(t *testing.T) {
	backup, dir := t.TempDir(), t.TempDir()
	s := open(t, backup)
	put(t, s, 0, 10, 100<<10)
	s.Close()
	if err := os.CopyFS(dir, os.DirFS(backup)); err != nil {
		t.Fatal(err)
	}
	if unsynced(t, backup) > 0 || unsynced(t, dir) == 0 {
		t.Skip("this file system shows no difference between synced and unsynced files")
	}
	s = open(t, dir)
	defer s.Close()
	if held, lost := blocks(s, 9), unsynced(t, dir); len(held) != 10 || lost > 0 {
		t.Errorf("it holds blocks %v, and %d pages of them are only in memory", held, lost)
	}
}
