package saved

import (
	"bytes"
	"cmp"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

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
		s := New(broken, header)
		if err := s.Open(); err != ErrDamaged || s.View().Len() != want {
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
	if err := cmp.Or(err, d.Remove(syncPointFile), disk.Replace(d, FileName, data[:len(data)/2])); err != nil {
		t.Fatal(err)
	}
	if n := open(t, d).View().Len(); n != 1 {
		t.Errorf("the store has %d entries, which it never had before", n)
	}
}

func TestWhatNoCrashCouldLeaveIsDamageAndIsKept(t *testing.T) {
	d := disktest.New()
	s := open(t, d)
	put(s, "a", 1000)
	first, _ := d.Size(FileName)
	put(s, "b", 1000)
	second, _ := d.Size(FileName)
	put(s, "c", 1000)
	sound, _ := disk.ReadFile(d, FileName)
	check := func(what string, data []byte, marked bool) {
		broken := d.Copy()
		disk.Replace(broken, FileName, data)
		if !marked { // as after a loss of power
			broken.Remove(syncPointFile)
		}
		s := New(broken, header)
		if err := s.Open(); err != ErrDamaged {
			t.Fatalf("%s, marked %v: the error is %v", what, marked, err)
		}
		err := put(s, "d", 1)
		if kept, _ := disk.ReadFile(broken, FileName+disk.Damaged); err != nil || !bytes.Equal(kept, data) {
			t.Fatalf("%s: the file is not kept: %v", what, err)
		}
		open(t, broken)
	}
	for size := range int64(len(sound)) {
		check(fmt.Sprint("cut to ", size), sound[:size], size >= first)
	}
	for at := 0; at < len(sound); at += 512 {
		data := bytes.Clone(sound)
		clear(data[at:min(at+512, len(data))])
		check(fmt.Sprint("a blank sector at ", at), data, int64(at)+512 > second)
	}
}

func TestABlankHeaderIsDamageAndNotAnotherAccord(t *testing.T) {
	d, long := disktest.New(), bytes.Repeat(header, 10)
	put(New(d, long), "a", 10)
	d.Write(FileName, 20, make([]byte, 30))
	if err := New(d, long).Open(); err != ErrDamaged {
		t.Error(err)
	}
}

// A slowDisk takes a second to open a file for writing, and something new comes in meanwhile.
type slowDisk struct {
	disk.Disk
	meanwhile func()
}

func (d slowDisk) Open(name string, mode disk.Mode) (disk.File, error) {
	if mode == disk.WriteExisting {
		time.Sleep(time.Second)
		d.meanwhile()
	}
	return d.Disk.Open(name, mode)
}

func TestCallersThatWaitShareOneSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s *Store
		add := func() {
			s.Update(func(draft *kv.View) { draft.Apply(kv.Txn{Put: []kv.Entry{{Key: fmt.Sprint(draft.Len())}}}) })
		}
		s = open(t, slowDisk{disktest.New(), add})
		put(s, "a", 1)
		add()
		began := time.Now()
		var callers sync.WaitGroup
		for range 10 {
			callers.Go(func() { s.Sync() })
		}
		callers.Wait()
		if took := time.Since(began); took > 2*time.Second {
			t.Errorf("they took %v", took)
		}
	})
}

func TestNothingIsWrittenAfterClose(t *testing.T) {
	d := disktest.New()
	s := open(t, d)
	if err := cmp.Or(put(s, "a", 10), s.Close()); err != nil {
		t.Fatal(err)
	}
	if put(s, "b", 10) == nil || open(t, d).Digest() != s.Digest() {
		t.Error("a late sync has spoiled the digest of a clean stop")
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
