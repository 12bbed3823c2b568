//go:build linux

package promises

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/promises/rig"
	"github.com/tapseal/tapseal/test/promises/verify"
)

// These tests give the checks a history in which a released record is lost or hidden. On real processes that takes a
// race, so no planted bug brings it about every time.

var lostLane = verify.Lane{Tap: "tap-0", Number: 1}

func newTestHistory(t *testing.T) *history {
	r, err := newRecorder(t.TempDir(), io.Discard, func(string) {})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { r.close() })
	return newHistory(r, verify.Hash{})
}

// gotRecord is a client's receipt for a record of lostLane.
func gotRecord(h *history, index uint64) {
	h.released(verify.Receipt{Release: verify.Release{Lane: lostLane, Index: index, Pieces: 1, Root: verify.Hash{1}}}, pieceSize{1, true, 1})
}

// nextEpoch audits an epoch that cuts lostLane at the given size.
func nextEpoch(h *history, size uint64, closed bool, challenges ...verify.Challenge) {
	n := h.audited() + 1
	e := verify.Entry{Lane: lostLane, Size: size, To: verify.Totals{Bytes: 32 * size}, Closed: closed}
	for _, before := range h.last.Entries {
		e.FromSize, e.From = before.Size, before.To
	}
	seal := verify.Seal{Epoch: n, Previous: h.last.Root, Root: verify.Hash{byte(n)}, Entries: []verify.Entry{e}}
	h.sawBundle(time.Now(), &verify.Bundle{Seal: seal, Challenges: challenges})
}

func wantViolations(t *testing.T, h *history, promise string, want int) {
	t.Helper()
	if h.total("violations") != want || h.total("violations of "+promise) != want {
		t.Errorf("want %d violations, all of %s, and got %s", want, promise, h.totals())
	}
}

// Clients have receipts for records 0 to 9. The last three were on replica-0 and replica-1 only, because replica-2 was full.
// Then the tap dies and replica-1 is wiped. If it catches up from replica-0, the lane ends at 10. If it does
// not, then it and replica-2 are a majority that knows of 7 records.
func TestARecordThatIsLostWithAWipedDiskBreaksP1(t *testing.T) {
	const released, withoutCatchingUp = 10, 7
	for _, held := range []uint64{released, withoutCatchingUp, released - 1} {
		lost := int(released - held)
		story := func(name string, tell func(*testing.T, *history)) {
			t.Run(fmt.Sprintf("%d lost/%s", lost, name), func(t *testing.T) {
				h := newTestHistory(t)
				nextEpoch(h, 4, false)
				tell(t, h)
			})
		}
		receipts := func(h *history) {
			for index := range uint64(released) {
				gotRecord(h, index)
			}
		}
		story("the lane is closed", func(t *testing.T, h *history) {
			receipts(h)
			nextEpoch(h, held, true)
			wantViolations(t, h, "P1", lost)
		})
		story("the clients read their receipts after the closing", func(t *testing.T, h *history) {
			nextEpoch(h, held, true)
			receipts(h)
			wantViolations(t, h, "P1", lost)
		})
		story("the lane is never closed", func(t *testing.T, h *history) {
			receipts(h)
			nextEpoch(h, held, false)
			if err := h.unplaced(); (err != nil) != (lost > 0) {
				t.Errorf("the last check of a run says: %v", err)
			}
		})
		story("the lane goes on with other records", func(t *testing.T, h *history) {
			receipts(h)
			last := verify.Challenge{Lane: lostLane, ByByte: true, Index: released - 1, Blob: verify.Hash{1}, Verdict: 1,
				Votes:  map[string]verify.Reason{"checker-0": 1, "checker-1": 1},
				Record: verify.Record{Number: 1, Nonce: verify.Release{Lane: lostLane, Pieces: 1, Root: verify.Hash{1}}.Nonce()}}
			if last.Index >= held {
				last.Record.Nonce[0]++
			}
			nextEpoch(h, released, false, last)
			wantViolations(t, h, "P1", min(lost, 1))
		})
		story("no epoch is audited again", func(t *testing.T, h *history) {
			r := &run{recorder: h.recorder, rig: &rig.Rig{Binary: replicasThatHold(t, held)}}
			for index := range uint64(released) {
				r.answers.add(&exchange{receipt: fmt.Sprint(index), release: verify.Release{Lane: lostLane, Index: index}})
			}
			r.checkLaneEnds(t.Context())
			wantViolations(t, h, "P1", min(lost, 1))
		})
	}
}

// replicasThatHold stands in for "tapseal receipt complain --console URL RECEIPT", where a receipt is only its record's index.
func replicasThatHold(t *testing.T, records uint64) (binary string) {
	binary = filepath.Join(t.TempDir(), "tapseal")
	if err := os.WriteFile(binary, fmt.Appendf(nil, "#!/bin/sh\ntest $5 -lt %d\n", records), 0o755); err != nil {
		t.Fatal(err)
	}
	return binary
}

// Epoch 1 holds a record of a request that was sent at 10 s. So epoch 2 must hold every record that a client got before that.
func TestASealThatLeavesOutAnEarlierRecordBreaksP9(t *testing.T) {
	start := time.Now()
	at := func(seconds time.Duration) time.Time { return start.Add(seconds * time.Second) }
	for name, test := range map[string]struct {
		got        time.Duration
		lane       verify.Lane
		secondCut  uint64
		violations int
	}{
		"it is sealed in time":           {9, lostLane, 6, 0},
		"it is left out":                 {9, lostLane, 5, 1},
		"its whole lane is left out":     {9, verify.Lane{Tap: "tap-1", Number: 1}, 6, 1},
		"it may have come after the cut": {11, lostLane, 5, 0},
	} {
		t.Run(name, func(t *testing.T) {
			h := newTestHistory(t)
			h.delivered(delivery{lostLane, 4, at(10), at(12)})
			h.delivered(delivery{test.lane, 5, at(1), at(test.got)})
			nextEpoch(h, 5, false)
			wantViolations(t, h, "P9", 0)
			nextEpoch(h, test.secondCut, false)
			wantViolations(t, h, "P9", test.violations)
		})
	}
}

func TestAVoteThatItsBundleLacksMustStillBeListed(t *testing.T) {
	list := func(h *history, checkers ...string) {
		time.Sleep(time.Millisecond) // so that it is asked for later, by any clock
		row := challengeRow{"request", "match", map[string]string{}}
		for _, name := range checkers {
			row.Votes[name] = "match"
		}
		h.sawChallenges(time.Now(), 1, []challengeRow{row})
	}
	export := func(h *history, votes map[string]verify.Reason) {
		time.Sleep(time.Millisecond)
		c := verify.Challenge{Blob: verify.Hash{1}, Verdict: 1, Votes: votes}
		h.sawBundle(time.Now(), &verify.Bundle{Seal: verify.Seal{Epoch: 1}, Challenges: []verify.Challenge{c}})
	}
	for name, test := range map[string]struct {
		then               func(*history)
		violations, doubts int
	}{
		"nobody asks":        {func(*history) {}, 0, 1},
		"an earlier list":    {func(h *history) { h.sawChallenges(time.Time{}, 1, nil) }, 0, 1},
		"it is listed":       {func(h *history) { list(h, "a", "b", "c") }, 0, 0},
		"it is gone":         {func(h *history) { list(h, "a", "b") }, 1, 0},
		"the bundle changes": {func(h *history) { export(h, map[string]verify.Reason{"a": 1, "c": 1}) }, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			h := newTestHistory(t)
			export(h, map[string]verify.Reason{"a": 1, "b": 1, "c": 1})
			export(h, map[string]verify.Reason{"a": 1, "b": 1})
			test.then(h)
			wantViolations(t, h, "P4", test.violations)
			if len(h.doubted()) != test.doubts {
				t.Errorf("the epochs in doubt are %v", h.doubted())
			}
		})
	}
}
