package disk

import (
	"bytes"
	"crypto/rand"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestALargeWriteLeavesLittleForItsSyncToQueue(t *testing.T) {
	folder, data := Folder(t.TempDir()), make([]byte, 8<<20+5)
	rand.Read(data)
	if err := folder.Write("a", 3, data); err != nil {
		t.Fatal(err)
	}
	if got, err := os.ReadFile(folder.path("a")); err != nil || !bytes.Equal(got, append(make([]byte, 3), data...)) {
		t.Fatalf("the file differs: %v", err)
	}
	var pages unix.Cachestat_t
	var system unix.Statfs_t
	err := folder.withDescriptor("a", "stat", unix.O_RDWR, func(fd int) error {
		_ = unix.Fstatfs(fd, &system)
		return unix.Cachestat(uint(fd), new(unix.CachestatRange), &pages, 0)
	})
	if err != nil || system.Type != unix.EXT4_SUPER_MAGIC && system.Type != unix.XFS_SUPER_MAGIC {
		t.Skip("this needs ext4 or XFS, and a kernel that counts a file's dirty pages:", err)
	}
	if left := int(pages.Dirty+pages.Writeback) * os.Getpagesize(); left > writeSlice {
		t.Errorf("%d bytes have yet to reach the disk", left)
	}
}
