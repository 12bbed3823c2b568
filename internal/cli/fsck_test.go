package cli

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/tap/lanewriter"
	"github.com/tapseal/tapseal/internal/chapter"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/office/epochlog"
	"github.com/tapseal/tapseal/internal/process"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestFsckJudgesTheFoldersOfOtherRoles(t *testing.T) {
	a, c := nodetest.New(t, nil).Accord, fsckCmd{Data: t.TempDir()}
	want := func(problems int, setUp ...error) {
		t.Helper()
		rows, err := c.check(a)
		for _, row := range rows {
			problems -= len(row.Problems)
		}
		if err := errors.Join(append(setUp, err)...); err != nil || problems != 0 {
			t.Fatalf("got %v, %v", rows, err)
		}
	}
	amended := filepath.Join(c.Data, "amended.toml")
	leaves := chapter.Of(disk.Folder(filepath.Join(c.Data, "log")), a.Domain("log-leaves"), "leaves", chapter.Epochs, 1)
	want(0, process.MarkLevel(c.Data, 1))
	want(0, config.UpdateAccord(amended, a), leaves.Put(1, []byte("root")))
	want(1, os.WriteFile(amended, []byte("damaged"), 0o600))
	want(2, leaves.Disk.Write(leaves.Name, 9, []byte{0x55}))
	for i, name := range []string{"unsealed", "ticks", "violations.v5"} {
		want(3+i, os.WriteFile(filepath.Join(c.Data, name), []byte("this file is damaged"), 0o600))
	}
	opening := filepath.Join(c.Data, "openings", fmt.Sprintf("0000000001-%x", sha256.Sum256([]byte("blob"))))
	want(5, os.Mkdir(filepath.Dir(opening), 0o700), os.WriteFile(opening, []byte("blob"), 0o600))
	want(6, os.WriteFile(opening, []byte("blot"), 0o600))
}

func TestFsckFindsAZeroedSectorInALogOfRoots(t *testing.T) {
	a, dir := nodetest.New(t, nil).Accord, t.TempDir()
	leaves := chapter.Of(disk.Folder(filepath.Join(dir, "log")), a.Domain("log-leaves"), "leaves", chapter.Epochs, 1)
	for epoch := uint64(1); epoch <= 5; epoch++ {
		if err := leaves.Put(epoch, []byte("root")); err != nil {
			t.Fatal(err)
		}
	}
	_, before := epochlog.Check(dir, a)
	err := leaves.Disk.Write(leaves.Name, 0, make([]byte, 512))
	if _, after := epochlog.Check(dir, a); err != nil || len(before) != 0 || len(after) != 1 {
		t.Errorf("it found %v, and then %v: %v", before, after, err)
	}
}

func TestFsckTellsATapsTornWriteFromDamage(t *testing.T) {
	body := append([]byte{0, 0, 0, 0, 0, 0, 0, 8, 0}, bytes.Repeat([]byte{1}, 2048)...) // no start, no head, and records
	entry := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(len(body))), crc32.ChecksumIEEE(body))
	entry = append(entry, body...)
	file := func() []byte { return slices.Concat(entry, entry, make([]byte, 4096)) }
	if checkUnsealed(entry) != nil || checkUnsealed(file()) != nil {
		t.Error("a sound file fails")
	}
	for at := len(entry); at < 2*len(entry); at += 512 - at%512 {
		torn := file()
		clear(torn[at : at+512-at%512])
		if err := checkUnsealed(torn); err != nil {
			t.Errorf("with the sector at %d unwritten: %v", at, err)
		}
		sound := file()
		for _, stopped := range [][]byte{torn, sound} {
			copy(stopped[2*len(entry)+lanewriter.StopGap:], lanewriter.StopMark)
		}
		if checkUnsealed(torn) == nil || checkUnsealed(sound) != nil {
			t.Errorf("after a clean stop, zeros at %d give %v, and none %v", at, checkUnsealed(torn), checkUnsealed(sound))
		}
	}
	for at := range len(entry) {
		damaged := file()
		damaged[at] ^= 1
		if checkUnsealed(damaged) == nil {
			t.Errorf("a flipped bit at %d passes", at)
		}
	}
}
