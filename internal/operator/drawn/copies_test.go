package drawn

import (
	"errors"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/disk"
)

func TestANewFailureIsCopiedThoughOldOnesFillTheirHalf(t *testing.T) {
	s := NewStore(disk.Folder(t.TempDir()), config.Secrets{Retention: wire.Key{1}}, 8*leastSize)
	for index := range uint32(4) {
		keep(t, s, 5, index)
	}
	if err := s.Judge(map[uint64][]evidence.Reason{5: slices.Repeat([]evidence.Reason{evidence.TextDiffers}, 4)}); err != nil {
		t.Fatal(err)
	}
	own, _, _ := s.Groups()
	one := Listed{Size: leastSize}
	offered := Group{{4, 0}: one, {5, 0}: one, {6, 0}: one, {7, 0}: {Size: 9 * leastSize}}
	if wanted := s.Wanted(own, offered); !slices.Equal(wanted, []Name{{6, 0}, {4, 0}}) {
		t.Errorf("with room to spare, it wants %v", wanted)
	}
	for index := range uint32(4) {
		keep(t, s, 8, index)
	}
	if wanted := s.Wanted(own, offered); !slices.Equal(wanted, []Name{{6, 0}}) {
		t.Errorf("once it is full, it wants %v", wanted)
	}
}

func TestAnErasureCoversEveryCaseOfItsExchange(t *testing.T) {
	folder, secrets := disk.Folder(t.TempDir()), config.Secrets{Retention: wire.Key{1}}
	s := NewStore(folder, secrets, 1<<20)
	fail := func(epoch uint64, salt byte) {
		x := link.Exchange{TextSalt: wire.Salt{salt}, Request: link.Request{Prompt: []byte(secret)}}
		err := s.Keep(&Case{Epoch: epoch, Challenges: []Challenge{{}}, Exchange: x})
		if err := errors.Join(err, s.Judge(map[uint64][]evidence.Reason{epoch: {evidence.TextDiffers}})); err != nil {
			t.Fatal(err)
		}
	}
	fail(1, 1)
	fail(2, 1) // The stream crossed a seal.
	fail(3, 2)
	if _, err := s.Erase(func(n Name) bool { return n.Epoch == 1 }, nil); err != nil {
		t.Fatal(err)
	}
	s = NewStore(folder, secrets, 1<<20)
	if err := s.Load(); err != nil {
		t.Fatal(err)
	}
	fail(4, 1) // A follow-up draws it again.
	failures, _, erased := s.Groups()
	if _, kept := failures[Name{3, 0}]; !kept || len(erased) != 3 {
		t.Errorf("these keep their text: %v", failures)
	}
}

func TestAnErasureByAnEarlierReleaseNamesWhatMayBeItsFollowUps(t *testing.T) {
	s := NewStore(disk.Folder(t.TempDir()), config.Secrets{Retention: wire.Key{1}}, 1<<20)
	failure := []Challenge{{Verdict: evidence.TextDiffers}}
	err := errors.Join(s.Keep(&Case{Epoch: 1, Challenges: failure, Erased: true}),
		s.Keep(&Case{Epoch: 2, Challenges: failure, Exchange: link.Exchange{TextSalt: wire.Salt{1}}}))
	if err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		epoch     uint64
		remaining int
	}{{1, 1}, {2, 0}, {1, 0}} {
		done, err := s.Erase(func(n Name) bool { return n.Epoch == step.epoch }, nil)
		if err != nil || len(done.Remaining) != step.remaining {
			t.Errorf("erasing epoch %d names the epochs %v: %v", step.epoch, done.Remaining, err)
		}
	}
}
