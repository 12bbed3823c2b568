package logstore

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
)

func TestNothingIsConfirmedIntoAJournalThatARestartWouldNotFind(t *testing.T) {
	for _, replaced := range []bool{false, true} {
		dir, w := t.TempDir(), writer{lane: wire.LaneID{Tap: "tap-0", Number: 1}}
		d := disk.Pin(disk.Folder(dir), nil)
		must(t, Create(d, accord))
		s := open(t, d)
		must(t, w.commit(s, 1))
		file := filepath.Join(dir, journalFile(s.journal.at.generation))
		old, err := os.ReadFile(file)
		must(t, err)
		must(t, os.Remove(file))
		if replaced {
			must(t, os.WriteFile(file, old, 0o600))
		}
		if w.commit(s, 1) == nil {
			t.Fatal("a batch was confirmed")
		}
		must(t, s.Repair(func() error { return nil }))
		must(t, w.commit(s, 1))

		s, problems, err := Open(d, accord, verify, 4<<10, rand.Uint64())
		must(t, err)
		if state, _ := s.Lane(w.lane); len(problems) > 0 || state.Head != *w.head() {
			t.Errorf("after the repair, a start finds %d records: %v", state.Head.Size, problems)
		}
	}
}

// Zeros are what a journal's file holds when it is new, so they are a problem only in place of something that counts.
func TestZerosInTheJournalAreReportedWheneverTheyLoseARecord(t *testing.T) {
	for _, stop := range []string{"clean", "crash", "crash after a snapshot", "crash within a snapshot"} {
		for zeroed := range uint64(2) {
			d, w := disk.Folder(t.TempDir()), writer{lane: wire.LaneID{Tap: "tap-0", Number: 1}}
			must(t, Create(d, accord))
			s, other := open(t, d), writer{lane: wire.LaneID{Tap: "tap-1", Number: 1}}
			must(t, w.commit(s, 3))
			switch stop {
			case "crash after a snapshot":
				must(t, s.Snapshot())
			case "crash within a snapshot":
				s.journal.rotate()
			}
			must(t, other.commit(s, 3))
			if stop == "clean" {
				_, err := s.Close()
				must(t, err)
			}
			zeroed += s.journal.at.generation
			must(t, d.Write(journalFile(zeroed), 0, make([]byte, 4<<10)))
			s, problems, err := load(d, verify, 4<<10)
			must(t, err)
			if lost := len(s.Lanes()) < 2; lost != (len(problems) > 0) {
				t.Errorf("%s, with %s zeroed: it has the lanes %v, and reports %v", stop, journalFile(zeroed), s.Lanes(), problems)
			}
		}
	}
}
