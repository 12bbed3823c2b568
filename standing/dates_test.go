package standing_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/standing"
)

// aroundASeal returns a finding before it has its date, as it is first listed, and once a fourth replica's measurement
// has spread. Two replicas saw the proof just before the present seal, and two just after.
func (in *inspection) aroundASeal(cause evidence.Cause) (undated, first, later *evidence.Finding) {
	topic, sealed := evidence.Topic{Cause: cause, Subject: "tap-1", Number: 1}, uint64(len(in.Epochs))
	measure := func(replica string, epoch uint64, after time.Duration) wire.Fact {
		return &evidence.Measurement{Topic: topic, Epoch: epoch, Time: in.Now.Add(after * time.Millisecond),
			Signed: wire.Signed{Signer: replica}}
	}
	fourth := measure("replica-3", sealed, -100)
	known := evidence.Incidents{}.With(&evidence.Exhibit{Topic: topic},
		measure("replica-0", sealed, -200), measure("replica-1", sealed+1, 200), measure("replica-2", sealed+1, 300))
	timing := evidence.Timing{Dated: []evidence.Incident{*evidence.IncidentOf(known.Get(fourth.Key()))}}
	dated := known.With(&evidence.Certificate{Slot: evidence.Slot{Matter: evidence.Time}, Value: timing.Marshal(),
		Cosigned: true})
	return known.Undated()[len(evidence.Findings(known, nil))], evidence.Findings(dated, nil)[0],
		evidence.Findings(dated.With(fourth), nil)[0]
}

func TestAFindingKeepsTheDateWithWhichItWasListed(t *testing.T) {
	in := newInspection(t, 4)
	in.serve(3)
	if _, first, later := in.aroundASeal(evidence.Bypassed); !first.Time.Equal(later.Time) || first.Epoch != later.Epoch {
		t.Errorf("its date moved by %v, and from epoch %d to %d", later.Time.Sub(first.Time), first.Epoch, later.Epoch)
	}
}

func TestAFindingNeverLeavesItsPeriod(t *testing.T) {
	for cause, want := range map[evidence.Cause]standing.Compliance{
		evidence.Bypassed: standing.NotCompliant, evidence.ReceiptUnproven: standing.ComplianceUnconfirmed,
		evidence.BypassUnproven: standing.ComplianceUnconfirmed, evidence.TapSilent: standing.ComplianceUnconfirmed,
	} {
		in := newInspection(t, 4)
		in.serve(3)
		undated, first, later := in.aroundASeal(cause)
		seal := in.Now
		in.serve(3)
		e := standing.CoverageEvidence{Timeline: in.timeline(), Reports: in.Reports, Epochs: in.Epochs,
			Undated: []*evidence.Finding{undated}}
		if c := standing.AssessCoverage(in.accord, e); c.State != standing.Unconfirmed ||
			!strings.Contains(c.Because, "new finding about tap-1") {
			t.Errorf("before %v has its date, coverage is %s: %s", cause, c.State, c.Because)
		}
		for _, f := range []*evidence.Finding{first, later} {
			in.Findings = []*evidence.Finding{f}
			if s := in.standing(seal.Add(3*time.Second), time.Time{}); s.Overall != want {
				t.Errorf("with %v in epoch %d, the period is %s", cause, f.Epoch, s.Overall)
			}
			if s := in.standing(seal.Add(13*time.Second), time.Time{}); !s.Overall.InOrder() {
				t.Errorf("with %v in epoch %d, a later period is %s: %s", cause, f.Epoch, s.Overall, s.Because)
			}
		}
	}
}

// The watches first show a second more as recorded, and then that every tap is silent.
func TestAFindingOfComputeStaysListedWhenEveryTapStopsJustAfterItsEpoch(t *testing.T) {
	in := newInspectionOf(busyAccord(t, 4))
	in.busy(3)
	earn(in.Epochs[2], 7*time.Second)
	in.run(1)
	listed := func() int {
		return len(slices.DeleteFunc(in.computeFindings(), func(f string) bool { return f != "3: 31%" }))
	}
	if n := listed(); n != 1 {
		t.Fatalf("30%% of an epoch is unexplained, and that gives %d findings", n)
	}
	in.run(2, "tap-0", "tap-1")
	if listed() == 0 {
		t.Error("the finding is no longer listed")
	}
}

func TestAFindingOfASmallShortfallStaysListedWhenEveryTapStops(t *testing.T) {
	in := newInspectionOf(busyAccord(t, 4))
	in.busy(4)
	for _, e := range in.Epochs[1:] {
		earn(e, 9*time.Second)
	}
	in.run(1)
	before := in.computeFindings()
	in.run(2, "tap-0", "tap-1")
	if after := in.computeFindings(); !slices.Equal(before, []string{"4: 11%"}) || !slices.Equal(after, before) {
		t.Errorf("the findings were %v, and are %v", before, after)
	}
}
