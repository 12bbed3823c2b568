package logstore

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/merkle"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/replica/lanes/tile"
	"github.com/tapseal/tapseal/test/support/disktest"
)

var accord = wire.Hash{1}

// A writer makes batches. They have no signatures: see verify.
type writer struct {
	lane   wire.LaneID
	hashes merkle.CompactRange
	forges bool
	salt   uint64 // makes its records differ from another writer's
}

func (w *writer) head() *wire.Head {
	head := &wire.Head{Lane: w.lane, Size: w.hashes.Size, Root: w.hashes.Root()}
	if w.forges {
		head.Signature[0] = 1
	}
	return head
}

func (w *writer) commit(s *Store, n int) error {
	from, records := w.hashes.Size, make([]byte, 0, n*wire.RecordSize)
	for i := range uint64(n) {
		records = (&wire.Record{Number: from + i + w.salt}).Append(records)
	}
	w.hashes.Add(records)
	if _, err := s.Append(w.head(), from, records); err != nil {
		return err
	}
	return s.Sync()
}

func open(t *testing.T, d disk.Disk) *Store {
	t.Helper()
	s, _, err := Open(d, accord, verify, 4<<10, rand.Uint64())
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// TestAFailureAtEveryWrite fails each change to the disk in turn, both lost and stored, and then loses power.
func TestAFailureAtEveryWrite(t *testing.T) {
	for run, finished := 0, false; !finished; run++ {
		d, w := disktest.New(), writer{lane: wire.LaneID{Tap: "tap-0", Number: 1}}
		if err := Create(d, accord); err != nil {
			t.Fatal(err)
		}
		d.FailAfter(run/8, run%2 == 0)
		var synced State
		finished = func() bool {
			for range 2 {
				s, _, err := Open(d, accord, verify, 4<<10, rand.Uint64())
				for step, n := range []int{3, 300, 1, 600, 40} {
					if err != nil || w.commit(s, n) != nil {
						return false
					}
					synced.Head = *w.head()
					if step%2 == 1 {
						s.RaiseFlags(w.lane, Flags{Pruned: w.hashes.Size / 2})
						if s.Sweep() != nil {
							return false
						}
						synced.Pruned, err = w.hashes.Size/2, s.Snapshot()
					}
				}
			}
			return true
		}()
		d.FailAfter(-1, false)
		d.LosePower(rand.New(rand.NewPCG(uint64(run), 0)))

		s, problems, err := Open(d, accord, verify, 4<<10, rand.Uint64())
		if err != nil || len(problems) > 0 || len(s.Scan()) > 0 || !s.Metadata().Genesis {
			t.Fatalf("run %d: %v, %v, %v", run, err, problems, s.Scan())
		}
		state, _ := s.Lane(w.lane)
		if out, _ := s.Offer(&synced.Head, RecordRange{}); !out.Held || state.Pruned < synced.Pruned {
			t.Fatalf("run %d: had synced %d records, and has %d", run, synced.Head.Size, state.Head.Size)
		}
	}
}

func TestAppendsGoOnThroughSnapshots(t *testing.T) {
	d := disktest.New()
	s, writers := open(t, d), make([]writer, 16)
	var running sync.WaitGroup
	for i := range writers {
		writers[i].lane = wire.LaneID{Tap: "tap-0", Number: uint64(i + 1)}
		running.Go(func() {
			for n := range 100 {
				if err := writers[i].commit(s, n); err != nil {
					t.Error(err)
				}
				if n%16 == i {
					s.Snapshot()
					s.Sweep()
				}
			}
		})
	}
	running.Wait()
	d.LosePower(rand.New(rand.NewPCG(1, 1)))
	s = open(t, d)
	for _, w := range writers {
		if state, _ := s.Lane(w.lane); state.Head != *w.head() || len(s.Scan()) > 0 {
			t.Fatalf("lane %s came back with %d of %d records", w.lane, state.Head.Size, w.hashes.Size)
		}
	}
}

func TestMemoryDoesNotGrowWithALane(t *testing.T) {
	s, w := open(t, disk.Folder(t.TempDir())), writer{lane: wire.LaneID{Tap: "tap-0", Number: 1}}
	heapAfter := func(groups int) int64 {
		for range groups {
			if err := w.commit(s, 10000); err != nil {
				t.Fatal(err)
			}
		}
		if err := s.Snapshot(); err != nil {
			t.Fatal(err)
		}
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before := heapAfter(3)
	if growth := heapAfter(30) - before; growth > 300_000 {
		t.Fatalf("300,000 records took %d bytes of memory", growth)
	}
	runtime.KeepAlive(s)
}

func TestCreatingIsNotOpening(t *testing.T) {
	d := disktest.New()
	if open(t, d).Metadata().Genesis {
		t.Error("opening an empty disk made a genesis")
	}
	if Create(d, accord) == nil {
		t.Error("a disk that is in use was created again")
	}
	if _, _, err := Open(d, wire.Hash{2}, verify, 1, 1); err == nil {
		t.Error("another accord's disk was opened")
	}
}

// FuzzEntries stands for a journal or snapshot whose checksums are right and whose content is anything.
func FuzzEntries(f *testing.F) {
	id, empty := wire.LaneID{Tap: "tap-0", Number: 1}, tile.New(nil, wire.LaneID{})
	for _, e := range []entry{
		{kind: recordsEntry, lane: id, data: make([]byte, wire.RecordSize), head: &wire.Head{Lane: id, Size: 1}},
		{kind: tailEntry, lane: id, at: 3, data: empty.Tail()},
		{kind: flagsEntry, lane: id, flags: Flags{true, &wire.Head{Lane: id}, 9}},
		{kind: retireEntry, lane: id},
		{kind: metadataEntry, metadata: Metadata{true, []uint64{1, 2, 3}, 4}},
	} {
		f.Add(canon.Encode(e.code))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		parseJournal(data, 0)
		entries, err := parseEntries(data)
		if err != nil {
			return
		}
		s, _, _ := load(disktest.New(), verify, 0)
		var again []byte
		for i := range entries {
			again = canon.Append(again, entries[i].code)
			s.replay(&entries[i])
		}
		if slices.ContainsFunc(entries, func(e entry) bool { return e.kind == unusedEntry }) { // which has an older form too
			before, _ := parseEntries(data)
			if after, err := parseEntries(again); err != nil || !reflect.DeepEqual(after, before) {
				t.Fatal("writing entries again changes them", err)
			}
		} else if !slices.Equal(again, data) {
			t.Fatal("entries have two encodings")
		}
	})
}

// FuzzBatches is a writer that has its tap's key, and so can give any records a root that fits.
// Whatever the store keeps of them, every sample of its head must have a record.
func FuzzBatches(f *testing.F) {
	group := wire.Record{Kind: wire.FrameRecord, Size: 5, Totals: wire.Totals{Bytes: 5}}
	exchange := wire.Record{Kind: wire.ExchangeRecord, Size: 5, Totals: wire.Totals{Exchanges: 1, Bytes: 5}}
	f.Add(exchange.Append(group.Append(nil)), uint64(0), uint64(1), uint64(5))
	f.Add(exchange.Append(group.Append(nil)), uint64(2), uint64(1), uint64(6))
	f.Fuzz(func(t *testing.T, records []byte, from, exchanges, bytes uint64) {
		s, w := open(t, disktest.New()), writer{lane: wire.LaneID{Tap: "tap-0", Number: 1}}
		if err := w.commit(s, int(from%4)); err != nil {
			t.Fatal(err)
		}
		w.hashes.Add(records[:len(records)/wire.RecordSize*wire.RecordSize])
		head := w.head()
		head.Counters.Totals = wire.Totals{Exchanges: exchanges, Bytes: bytes}
		s.Append(head, from, records)
		state, tree := s.Lane(w.lane)
		var totals wire.Totals
		for i := range state.Head.Size {
			data, _ := tree.Range(i, i+1)
			r, err := tile.ParseRecord(data)
			totals = totals.After(&r)
			if err != nil || r.Totals != totals {
				t.Fatalf("record %d was kept, and counts falsely", i)
			}
		}
		if totals != state.Head.Counters.Totals || s.Sync() != nil {
			t.Fatal("the head counts falsely, or the store has failed")
		}
	})
}

// A hookedDisk is a disk that lets a test step in before each read and removal.
type hookedDisk struct {
	disk.Disk
	before func(file string) error
}

func (m hookedDisk) Read(file string, offset int64, buf []byte) error {
	return cmp.Or(m.before(file), m.Disk.Read(file, offset, buf))
}

func (m hookedDisk) Open(file string, mode disk.Mode) (disk.File, error) {
	if err := m.before(file); err != nil {
		return nil, err
	}
	return m.Disk.Open(file, mode)
}

func (m hookedDisk) Remove(file string) error { return cmp.Or(m.before(file), m.Disk.Remove(file)) }

func TestASweepSparesATileThatIsFilledMeanwhile(t *testing.T) {
	d, w := &hookedDisk{disktest.New(), func(string) error { return nil }}, writer{lane: wire.LaneID{Tap: "tap-0", Number: 1}}
	s := open(t, d)
	if err := w.commit(s, tile.Records+1); err != nil {
		t.Fatal(err)
	}
	s.RaiseFlags(w.lane, Flags{Pruned: w.hashes.Size}) // so its file holds only expired records, for now
	fill := sync.OnceValue(func() error { return w.commit(s, tile.Records) })
	d.before = func(string) error { return fill() }
	if err := errors.Join(s.Sweep(), fill()); err != nil || len(s.Scan()) > 0 {
		t.Fatalf("committed records were deleted: %v, %v", s.Scan(), err)
	}
}

func TestRunningOutOfDescriptorsIsNotTakenForDamage(t *testing.T) {
	for _, unopened := range []string{snapshotFile, "journal"} {
		d, w := disktest.New(), writer{lane: wire.LaneID{Tap: "tap-0", Number: 1}}
		if err := w.commit(open(t, d), 2*tile.Records); err != nil {
			t.Fatal(err)
		}
		_, _, err := Open(hookedDisk{d, func(file string) error {
			if strings.HasPrefix(file, unopened) && !strings.HasSuffix(file, disk.Draft) {
				return syscall.EMFILE
			}
			return nil
		}}, accord, verify, 4<<10, 1)
		if state, _ := open(t, d).Lane(w.lane); err == nil || state.Head != *w.head() {
			t.Errorf("a start that could not open the %s returned %v, and left %d records", unopened, err, state.Head.Size)
		}
	}
}
