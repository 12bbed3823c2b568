package standing_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

// aroundASeal returns the finding that is listed first, and that which is listed once a third replica's measurement
// has spread. Two replicas saw the proof just before the present seal, and one just after.
func (in *inspection) aroundASeal(cause evidence.Cause) (first, later *evidence.Finding) {
	topic, sealed := evidence.Topic{Cause: cause, Subject: "tap-1", Number: 1}, uint64(len(in.Epochs))
	measure := func(replica string, epoch uint64, after time.Duration) wire.Fact {
		return &evidence.Measurement{Topic: topic, Epoch: epoch, Time: in.Now.Add(after), Signed: wire.Signed{Signer: replica}}
	}
	known := evidence.Incidents{}.With(&evidence.Exhibit{Topic: topic}, measure("replica-0", sealed, -200*time.Millisecond), measure("replica-1", sealed+1, 200*time.Millisecond))
	return evidence.Findings(known, nil)[0], evidence.Findings(known.With(measure("replica-2", sealed, -100*time.Millisecond)), nil)[0]
}

func TestAPeriodDoesNotPassOnceItsFindingIsDatedEarlier(t *testing.T) {
	in := newInspection(t, 4)
	in.serve(3)
	first, later := in.aroundASeal(evidence.Bypassed)
	seal := in.Now
	in.serve(3)
	for f, want := range map[*evidence.Finding]standing.Compliance{first: standing.NotCompliant, later: standing.ComplianceUnconfirmed} {
		in.Findings = []*evidence.Finding{f}
		if s := in.standing(seal.Add(3*time.Second), time.Time{}); s.Overall != want {
			t.Errorf("with the finding in epoch %d, the period is %s: %s", f.Epoch, s.Overall, s.Because)
		}
		if s := in.standing(seal.Add(13*time.Second), time.Time{}); s.Overall != standing.Compliant {
			t.Errorf("with the finding in epoch %d, a later period is %s: %s", f.Epoch, s.Overall, s.Because)
		}
	}
}

func TestAPeriodStaysInDoubtOnceItsFindingIsDatedEarlier(t *testing.T) {
	for _, cause := range []evidence.Cause{evidence.ReceiptUnproven, evidence.BypassUnproven, evidence.TapSilent} {
		in := newInspection(t, 4)
		in.serve(3)
		first, later := in.aroundASeal(cause)
		seal := in.Now
		in.serve(3)
		for _, f := range []*evidence.Finding{first, later} {
			in.Findings = []*evidence.Finding{f}
			if s := in.standing(seal.Add(3*time.Second), time.Time{}); s.Overall != standing.ComplianceUnconfirmed {
				t.Errorf("with %v in epoch %d, the period is %s", cause, f.Epoch, s.Overall)
			}
			if s := in.standing(seal.Add(13*time.Second), time.Time{}); s.Overall != standing.Compliant {
				t.Errorf("with %v in epoch %d, a later period is %s: %s", cause, f.Epoch, s.Overall, s.Because)
			}
		}
	}
}

func TestAFindingKeepsTheDateWithWhichItWasListed(t *testing.T) {
	in := newInspection(t, 4)
	in.serve(3)
	var broken error
	if first, later := in.aroundASeal(evidence.Bypassed); !first.Time.Equal(later.Time) || first.Epoch != later.Epoch {
		broken = fmt.Errorf("its date moved by %v, and from epoch %d to %d", later.Time.Sub(first.Time), first.Epoch, later.Epoch)
	}
	knownbug.Shows(t, broken, "its date moved")
}

// The watches first show a second more as recorded, and then that every tap is silent.
func TestAFindingOfComputeStaysListedWhenEveryTapStopsJustAfterItsEpoch(t *testing.T) {
	in := newInspectionOf(busyAccord(t, 4))
	in.busy(3)
	earn(in.Epochs[2], 9*time.Second)
	in.run(1)
	listed := func() int {
		return len(standing.ComputeFindings(in.accord, standing.TimeEpochs(in.accord, in.CoverageEvidence)[:3]))
	}
	if n := listed(); n != 1 {
		t.Fatalf("a tenth of an epoch is unexplained, and that gives %d findings", n)
	}
	in.run(2, "tap-0", "tap-1")
	var broken error
	if listed() == 0 {
		broken = errors.New("the finding is no longer listed")
	}
	knownbug.Shows(t, broken, "no longer listed")
}
