package rules_test

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/support/rulestest"
)

// Two replicas of six make a finding. These hear ledger time, and cannot see that the others have long finished each stage.
func TestReplicasThatLagCallNobodyLate(t *testing.T) {
	w, _ := observed(t)
	epoch := w.Publish()
	lag := func(before time.Duration) {
		w.Pass(before) // which is nearly all that the stage may take
		w.Lagging = true
		w.Pass(time.Minute)
		w.Lagging = false
	}
	lag(15 * time.Second)
	must(t, w.Draw(epoch))
	lag(8 * time.Second)
	w.RevealAll(epoch)
	lag(25 * time.Second)
	w.VoteAll(epoch, evidence.Replayed, 0, 1, 2)
	w.WantFindings()
}

func TestNobodyIsChargedForTimeInWhichTheReplicasCanSaveNothing(t *testing.T) {
	w, _ := observed(t)
	epoch := w.Publish()
	unsaved := func(before time.Duration) {
		w.Pass(before)
		w.Unsaved = true
		w.Pass(40 * time.Second)
		w.Unsaved = false
	}
	must(t, w.Draw(epoch))
	unsaved(5 * time.Second)
	w.RevealAll(epoch)
	unsaved(20 * time.Second)
	w.VoteAll(epoch, evidence.Replayed, 0, 1)
	w.Pass(time.Second)
	w.Unsaved = true
	w.Pass(40 * time.Second)
	w.Archive(epoch)
	for _, f := range w.WantFindings(evidence.RevealsOverdue, evidence.VerdictOverdue) {
		if f.Subject != evidence.Inspection {
			t.Errorf("the %s are charged: %s", f.Subject, f.Detail())
		}
	}
}

// The observers are paused across a seal, so they see it late. An epoch is longer than Overdue, so any two add up to more than the limit.
func TestASealThatIsOnlySeenLateIsNotOverdue(t *testing.T) {
	w := rulestest.New(t, 1, func(terms *wire.Terms) { terms.Policy.Overdue.Duration = 10 * time.Second })
	w.Open("tap-0")
	for _, paused := range []time.Duration{0, 30 * time.Second, 0} {
		w.Stalled += time.Minute + paused
		must(t, w.Draw(w.Publish()))
		w.Observe()
	}
	w.WantFindings()
}

// A hung disk also blocks the task that observes. Its first look afterwards may come when the replicas can save again.
func TestNobodyIsChargedForAHangThatEndsBeforeTheNextLook(t *testing.T) {
	for _, noticed := range []time.Duration{0, 2 * time.Second, 10 * time.Second} {
		w, _ := observed(t)
		epoch := w.Publish()
		hang := func() {
			w.Pass(time.Second)
			w.Unsaved = true
			w.Pass(noticed)
			w.Time += 40 * time.Second
			w.Unsaved = false
			w.Pass(time.Second)
		}
		must(t, w.Draw(epoch))
		hang()
		w.RevealAll(epoch)
		hang()
		w.VoteAll(epoch, evidence.Replayed, 0, 1, 2)
		for _, f := range w.Findings() {
			if f.Subject != evidence.Inspection {
				t.Errorf("with looks for %v of the hang, the %s are charged: %s", noticed, f.Subject, f.Detail())
			}
		}
	}
}
