package raftkv

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"syscall"
	"testing"

	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/proto/raftkvpb"
	"github.com/tapseal/tapseal/test/support/disktest"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// writeHistory writes a genesis and four log entries, with a rewrite in the middle, and stops at the first error.
// It returns the last state that was acknowledged. The entries are large, so that reading them takes several calls.
func writeHistory(f *stateFile, cluster []byte) (acknowledged persistentState, err error) {
	state := persistentState{cluster: cluster, term: 1, commit: 1, applied: position{1, 1}, view: kv.Empty()}
	if err := f.rewrite(state); err != nil {
		return persistentState{}, err
	}
	for index := uint64(2); index <= 5; index++ {
		entry := &raftkvpb.LogEntry{Term: 2, Index: index, Data: bytes.Repeat([]byte{1}, 40<<10)}
		a := &raftkvpb.Append{Term: 2, Vote: 1, Commit: 1, Log: []*raftkvpb.LogEntry{entry}}
		if err := f.append(a, state.commit, true); err != nil {
			return state, err
		}
		if state, err = state.extend(a); err == nil && index == 3 {
			err = f.rewrite(state)
		}
		if err != nil {
			return state, err
		}
	}
	return state, nil
}

func TestAFailureAtEveryReadLosesNothing(t *testing.T) {
	self := nodetest.New(t, nil).Self("replica-0")
	self.Log = slog.New(slog.DiscardHandler)
	m := New(self)
	intact := disktest.New()
	written := &stateFile{folder: intact}
	want, err := writeHistory(written, m.cluster)
	if err != nil {
		t.Fatal(err)
	}
	noRetries, cancel := context.WithCancel(t.Context())
	cancel()

	disktest.EveryReadFailure(t, intact, func(d *disktest.Disk, fault error, endFault func()) error {
		m.disk.folder = d
		m.state.Store(&want)
		m.lost.Store(false)
		if err := m.load(noRetries); err != nil {
			return err
		}
		if got := m.state.Load(); m.lost.Load() || got.last() != want.last() {
			return fmt.Errorf("data was lost: the start took the log to end at %v", got.last())
		}
		rewrite := m.needsRewrite(m.disk.scrub(written.w.recordBoundary))
		endFault()
		if names, _ := d.List(); !slices.Equal(names, []string{fileName}) || rewrite && fault != syscall.EIO {
			return fmt.Errorf("intact data was reported as damaged: the files are %v", names)
		}
		return nil
	})
}

func TestAFailureAtEveryWriteKeepsWhatWasAcknowledged(t *testing.T) {
	disktest.EveryWriteFailure(t, func(d *disktest.Disk, losePower func()) error {
		f := &stateFile{folder: d}
		want, _ := writeHistory(f, []byte("cluster"))
		losePower()
		got, err := f.read()
		// A power loss can strike every replica at once, so what it leaves must not count as a lost disk.
		asCrashLeavesIt := err == nil || errors.Is(err, errTorn) || errors.Is(err, errUnwritten) || disk.Classify(err) == disk.Absent
		if !asCrashLeavesIt || got.last().compare(want.last()) < 0 {
			return fmt.Errorf("%v was acknowledged, and the file ends at %v: %v", want.last(), got.last(), err)
		}
		return nil
	})
}
