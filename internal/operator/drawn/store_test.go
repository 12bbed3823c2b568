package drawn

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/disk"
)

const secret = "the user's own words"

func keep(t *testing.T, s *Store, epoch uint64, indexes ...uint32) {
	t.Helper()
	k := &Case{Epoch: epoch, Exchange: link.Exchange{Request: link.Request{Prompt: []byte(secret)}}, Answer: link.Piece{Server: "gateway-0 "}}
	for _, index := range indexes {
		k.Challenges = append(k.Challenges, Challenge{Index: index})
	}
	if err := s.Keep(k); err != nil {
		t.Fatal(err)
	}
}

// find returns a challenge's case, or nil.
func find(t *testing.T, s *Store, epoch uint64, index uint32) *Case {
	t.Helper()
	file, err := s.File(epoch, index)
	if file == nil && err == nil {
		return nil
	}
	k, _, err := Decrypt(s.secrets, file)
	if err != nil || string(k.Exchange.Prompt) != secret || k.Answer.Server != "gateway-0 " || bytes.Contains(file, []byte(secret)) {
		t.Fatalf("the case of %d/%d is %+v, %v, or its file is not encrypted", epoch, index, k, err)
	}
	return k
}

func TestACaseGoesOnlyWhenAllItsChallengesHaveMatched(t *testing.T) {
	folder, secrets := disk.Folder(t.TempDir()), config.Secrets{Retention: wire.Key{1}}
	s := NewStore(folder, secrets, 1<<20)
	keep(t, s, 1, 0, 1)
	keep(t, s, 1, 2, 3)
	keep(t, s, 1, 4, 5)
	keep(t, s, 2, 0)
	const ok = evidence.Replayed
	if err := s.Judge(map[uint64][]evidence.Reason{1: {ok, ok, ok, evidence.Undecided, ok, evidence.TextDiffers}}); err != nil {
		t.Fatal(err)
	}

	// The vault restarts at each step of a rotation of its key.
	for _, step := range []func(*config.Secrets){accord.AddRetentionKey, accord.UseNextRetentionKey, accord.DropOldRetentionKeys} {
		step(&secrets)
		s = NewStore(folder, secrets, 1<<20)
		if err := s.Load(); err != nil {
			t.Fatal(err)
		}
		if find(t, s, 1, 1) != nil || find(t, s, 1, 2) == nil || find(t, s, 1, 5).Verdict(5) != evidence.TextDiffers || find(t, s, 2, 0) == nil {
			t.Fatal("the wrong cases are kept")
		}
		if got := s.Unjudged(); !slices.Equal(got, []uint64{1, 2}) {
			t.Fatalf("it waits for the verdicts of %v", got)
		}
	}
}

func TestNeitherAFloodNorOldMismatchesPushOutARecentMismatch(t *testing.T) {
	folder := disk.Folder(t.TempDir())
	s := NewStore(folder, config.Secrets{Retention: wire.Key{1}}, 10*leastSize)
	for epoch := uint64(1); epoch <= 30; epoch++ {
		keep(t, s, epoch, 0)
		if err := s.Judge(map[uint64][]evidence.Reason{epoch: {evidence.TextDiffers}}); err != nil {
			t.Fatal(err)
		}
	}
	for index := range uint32(30) {
		keep(t, s, 31, index)
	}
	if find(t, s, 30, 0) == nil || find(t, s, 31, 29) == nil || find(t, s, 1, 0) != nil {
		t.Error("it should keep the latest mismatch and the latest case with no verdict, and not the oldest mismatch")
	}
	names, _ := folder.List()
	if cases, evicted := s.Stats(); len(names) != 10 || cases != 10 || evicted != 50 {
		t.Errorf("there are %d files for %d cases, and %d were evicted", len(names), cases, evicted)
	}
}

func TestAScrubFindsDamageAndTakesBackAFileThatReadsAgain(t *testing.T) {
	dir := t.TempDir()
	s := NewStore(disk.Folder(dir), config.Secrets{Retention: wire.Key{1}}, 1<<20)
	for index := range uint32(scrubStep + 3) {
		keep(t, s, 18, index)
	}
	const name = "0000000018-0000018"
	sound, _ := disk.ReadFile(s.folder, name)
	for _, content := range [][]byte{make([]byte, len(sound)), sound, {}, sound[:len(sound)-1], sound} {
		if err := disk.Replace(s.folder, name, content); err != nil {
			t.Fatal(err)
		}
		var want []Name
		if !bytes.Equal(content, sound) {
			want = []Name{{18, 18}}
		}
		if cases, damage, err := Check(dir); cases != scrubStep+3 || len(damage) != len(want) || err != nil {
			t.Errorf("with %d bytes, the check gives %d, %v, %v", len(content), cases, damage, err)
		}
		next, _ := s.Scrub("")
		next, _ = s.Scrub(next)
		if next != "" || !slices.Equal(s.Unreadable(), want) {
			t.Errorf("with %d bytes, the scrub ends at %q, and cannot read %v", len(content), next, s.Unreadable())
		}
	}
}

func TestACaseOfAnEarlierFormatIsReadAndGetsItsChecksum(t *testing.T) {
	dir, secrets := t.TempDir(), config.Secrets{Retention: wire.Key{1}}
	k := &Case{Epoch: 1, Challenges: []Challenge{{}}, Exchange: link.Exchange{Request: link.Request{Prompt: []byte(secret)}}, Answer: link.Piece{Server: "gateway-0 "}}
	if err := disk.Replace(disk.Folder(dir), "0000000001-0000000", cipherOf(secrets.Retention).Seal(nil, nil, canon.Encode(k.code), nil)); err != nil {
		t.Fatal(err)
	}
	s := NewStore(disk.Folder(dir), secrets, 1<<20)
	if err := s.Load(); err != nil || find(t, s, 1, 0) == nil || !s.Upgraded() {
		t.Fatal("it is not read:", err)
	}
	if cases, damage, err := Check(dir); cases != 1 || len(damage) > 0 || err != nil {
		t.Errorf("the check gives %d, %v, %v", cases, damage, err)
	}
}
