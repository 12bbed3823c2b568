package saved

import (
	"bytes"
	"cmp"
	"fmt"
	"syscall"
	"testing"

	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/test/support/disktest"
)

var header = []byte("header")

func open(t testing.TB, d disk.Disk) *Store {
	t.Helper()
	s := New(d, header)
	if err := s.Open(); err != nil && disk.Classify(err) != disk.Absent {
		t.Fatal(err)
	}
	return s
}

func put(s *Store, key string, size int) error {
	s.Update(func(draft *kv.View) {
		draft.Apply(kv.Txn{Put: []kv.Entry{{Key: key, Value: bytes.Repeat([]byte(key[:1]), size)}}})
	})
	return s.Sync()
}

func TestWhatWasSyncedOutlivesAnyFailedWrite(t *testing.T) {
	disktest.EveryWriteFailure(t, func(d *disktest.Disk, losePower func()) error {
		s, synced := open(t, d), []string{}
		for _, key := range []string{"a", "b", "c"} {
			if put(s, key, 10) == nil && put(s, "overwritten", slack) == nil { // The second fills the file, until it is rewritten.
				synced = append(synced, key)
			}
			put(s, "overwritten", 1)
		}
		losePower()
		view := open(t, d).View()
		for _, key := range synced {
			if e, _ := view.Get(key); len(e.Value) != 10 {
				return fmt.Errorf("%s is lost", key)
			}
		}
		return nil
	})
}

func TestAFailedWriteIsMadeGoodByTheNext(t *testing.T) {
	d := disktest.New()
	s := open(t, d)
	put(s, "a", 10)
	d.FailAfter(0, false)
	if put(s, "b", 10) == nil {
		t.Fatal("the write did not fail")
	}
	d.FailAfter(-1, false)
	if err := s.Sync(); err != nil || open(t, d.Durable()).View().Len() != 2 {
		t.Errorf("an entry is lost; the error is %v", err)
	}
}

func TestTheFileDoesNotGrowWithWhatIsDeleted(t *testing.T) {
	d := disktest.New()
	s := open(t, d)
	for i := range 100 {
		s.Update(func(draft *kv.View) { draft.Apply(kv.Txn{DeletePrefix: []string{"vote"}}) })
		put(s, fmt.Sprint("vote", i), 10_000)
	}
	if size, err := d.Size(FileName); err != nil || size > 2*slack {
		t.Errorf("the file has %d bytes: %v", size, err)
	}
}

func TestDamageCostsOnlyTheRecordsFromThereOnAndAFailedReadCostsNothing(t *testing.T) {
	d := disktest.New()
	s := open(t, d)
	put(s, "a", 10)
	first, _ := d.Size(FileName)
	put(s, "b", 10)
	size, _ := d.Size(FileName)
	for at := range size {
		broken, want := d.Copy(), 0
		broken.Flip(FileName, int(8*at))
		if at >= first {
			want = 1
		}
		// A length that has grown looks like a record that a crash cut short. The replica catches up after either.
		inLength := at >= first && at < first+4 || at >= int64(len(header)) && at < int64(len(header))+4
		s := New(broken, header)
		if err := s.Open(); err != ErrDamaged && (err != nil || !inLength) || s.View().Len() != want {
			t.Fatalf("with damage at byte %d, the error is %v", at, err)
		}
	}
	d.FailReads(FileName, syscall.EIO)
	if err := New(d, header).Open(); err == nil || err == ErrDamaged {
		t.Error("a file that could not be read was taken for empty")
	}
}

func TestAnAppendThatIsCutShortLeavesNothingOfItsChange(t *testing.T) {
	d := disktest.New()
	s := open(t, d)
	put(s, "a", 10)
	s.Update(func(draft *kv.View) {
		for i := range 1000 {
			draft.Apply(kv.Txn{Put: []kv.Entry{{Key: fmt.Sprint(i)}}})
		}
	})
	err := s.Sync()
	data, _ := disk.ReadFile(d, FileName)
	if err := cmp.Or(err, disk.Replace(d, FileName, data[:len(data)/2])); err != nil {
		t.Fatal(err)
	}
	if n := open(t, d).View().Len(); n != 1 {
		t.Errorf("the store has %d entries, which it never had before", n)
	}
}

func FuzzRecord(f *testing.F) {
	f.Add(appendRecord(nil, []kv.Entry{{Key: "a", Value: []byte("b")}}))
	f.Fuzz(func(t *testing.T, log []byte) {
		entries, rest, ok := cutRecord(log)
		if ok && len(entries) == 1 && !bytes.Equal(append(appendRecord(nil, entries), rest...), log) {
			t.Error("a record has two encodings")
		}
	})
}
