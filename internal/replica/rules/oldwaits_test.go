package rules_test

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/support/rulestest"
)

func TestAnEpochThatAnEarlierReleaseKeptInServiceHasItsWholeLength(t *testing.T) {
	w := rulestest.New(t, 1)
	if got := w.State().BeginReport(9*time.Hour, 0).Length; got >= 5*time.Hour {
		t.Fatalf("with no such wait, the length is %v", got)
	}
	w.Commit(rules.NoteOldWait(1, 5*time.Hour))
	if got := w.State().BeginReport(9*time.Hour, 0).Length; got != 5*time.Hour {
		t.Errorf("the length is %v", got)
	}
}

func TestOnlyASecondClaimToALaneOfAnEarlierReleasesWaitExcusesAFork(t *testing.T) {
	for name, test := range map[string]struct{ inWait, rival, awaited, accuses bool }{
		"a lane of the wait":                   {inWait: true, accuses: true},
		"with a second claim":                  {inWait: true, rival: true},
		"while the absent replica may have it": {inWait: true, awaited: true},
		"any other lane with a second claim":   {rival: true, awaited: true, accuses: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := rulestest.New(t, 1)
			id := w.Open("tap-0")
			if test.inWait {
				w.Commit(rules.NoteOldWait(1, 0, id))
			}
			if test.rival {
				w.Save(&wire.LaneClaim{Lane: id, Nonce: wire.Hash{1}}, id.Tap)
			}
			if test.awaited {
				w.Commit(w.State().NoteColdStart(nil, "replica-2"))
			}
			fork := &evidence.Exhibit{Topic: evidence.Topic{Cause: evidence.LaneForked, Subject: id.Tap, Number: id.Number}}
			if got := w.State().MayDate(fork); got != test.accuses {
				t.Errorf("whether a fork becomes a finding is %v", got)
			}
			if got := w.State().MayOweRecords(); got != (test.inWait && test.rival) {
				t.Errorf("whether records may be lost is %v", got)
			}
		})
	}
}
