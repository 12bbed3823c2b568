package evidence_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/support/evidencetest"
)

// measured returns the finding that an exhibit gives once two replicas have dated it.
func measured(p *evidencetest.Parties, topic evidence.Topic, exhibit *evidence.Exhibit) *evidence.Finding {
	var facts []wire.Fact
	for _, replica := range []string{"replica-0", "replica-1"} {
		m := &evidence.Measurement{Topic: topic, Epoch: 1, Time: time.UnixMilli(5).UTC()}
		p.Sign(m, replica)
		facts = append(facts, m)
	}
	both := evidence.IncidentOf(facts[0]).With(evidence.IncidentOf(facts[1]))
	timing := evidence.Timing{Dated: []evidence.Incident{*both}}
	facts = append(facts, p.Certified(evidence.Slot{Matter: evidence.Time, Epoch: 1}, timing.Marshal()))
	if exhibit != nil {
		exhibit.Topic = topic
		p.Sign(exhibit, "replica-0")
		facts = append(facts, exhibit)
	}
	return evidence.Findings(evidence.Incidents{}.With(facts...), nil)[0]
}

// voted returns the finding that the votes on one challenge give.
func voted(p *evidencetest.Parties, votes []evidence.Vote) *evidence.Finding {
	return (&evidence.Bundle{Published: p.Publish(), Challenges: []evidence.Challenge{{Votes: votes}}}).Findings(p.Accord)[0]
}

// findings returns a true finding of several causes.
func findings(p *evidencetest.Parties) map[evidence.Cause]*evidence.Finding {
	id := wire.LaneID{Tap: "tap-0", Number: 1}
	head := p.Publish().Seal.Cut[0].Head
	twin := head
	twin.Root[0]++
	lack := &evidence.NonInclusionProof{Release: wire.Release{Lane: id, Index: 2}, Head: &head, Record: p.Records[2], Path: p.LaneTree().AppendPath(nil, 2)}
	for _, s := range []wire.Statement{&twin, &lack.Release} {
		p.Sign(s, "tap-0")
	}
	probes := []evidence.Probe{{Lane: id, Outcome: evidence.ProbeBypass}, {Lane: id, Outcome: evidence.ProbeBypass}}
	votes := []evidence.Vote{{Epoch: 1, Reason: evidence.Replayed}, {Epoch: 1, Reason: evidence.TextDiffers}, {Epoch: 1, Reason: evidence.Replayed}}
	for i, checker := range p.Accord.Checkers() {
		p.Sign(&probes[i%2], checker)
		p.Sign(&votes[i], checker)
	}
	findings := map[evidence.Cause]*evidence.Finding{evidence.Dissented: voted(p, votes)}
	for cause, exhibit := range map[evidence.Cause]*evidence.Exhibit{
		evidence.TapSilent:      nil,
		evidence.Bypassed:       {Probes: probes},
		evidence.ReceiptMissing: {NonInclusion: lack},
		evidence.LaneForked:     {Fork: &wire.Fork{Short: head, Long: twin, Root: twin.Root}},
	} {
		findings[cause] = measured(p, evidence.Topic{Cause: cause, Subject: "tap-0", Number: 1}, exhibit)
	}
	return findings
}

// A replica signs each exhibit again after the change, so that only the evidence can give it away.
func TestAFindingVerifiesOnlyIfItsFactsGiveIt(t *testing.T) {
	type finding = *evidence.Finding
	const notGiven = "do not give this finding"
	for name, c := range map[string]struct {
		cause  evidence.Cause
		change func(*evidencetest.Parties, finding)
		want   string
	}{
		"another lane":      {evidence.TapSilent, func(_ *evidencetest.Parties, f finding) { f.Lane++ }, notGiven},
		"another length":    {evidence.TapSilent, func(_ *evidencetest.Parties, f finding) { f.Length++ }, notGiven},
		"another date":      {evidence.Bypassed, func(_ *evidencetest.Parties, f finding) { f.Epoch++ }, notGiven},
		"one measurement":   {evidence.TapSilent, func(_ *evidencetest.Parties, f finding) { f.Measurements = f.Measurements[:1] }, notGiven},
		"one replica twice": {evidence.TapSilent, func(p *evidencetest.Parties, f finding) { p.Sign(&f.Measurements[1], "replica-0") }, notGiven},
		"the office's word": {evidence.TapSilent, func(p *evidencetest.Parties, f finding) { p.Sign(&f.Measurements[1], "office-0") }, "lacks a valid signature"},
		"no exhibit":        {evidence.Bypassed, func(_ *evidencetest.Parties, f finding) { f.Exhibit = nil }, notGiven},
		"one probe":         {evidence.Bypassed, func(_ *evidencetest.Parties, f finding) { f.Exhibit.Probes = f.Exhibit.Probes[:1] }, "two checkers"},
		"a dark probe": {evidence.Bypassed, func(p *evidencetest.Parties, f finding) {
			f.Exhibit.Probes[1].Outcome = evidence.ProbeDark
			p.Sign(&f.Exhibit.Probes[1], "checker-1")
		}, "saw no bypass"},
		"a probe over plain HTTP": {evidence.Bypassed, func(p *evidencetest.Parties, f finding) {
			f.Exhibit.Probes[1].Outcome = evidence.ProbeUnproven
			p.Sign(&f.Exhibit.Probes[1], "checker-1")
		}, "saw no bypass"},
		"probes of an earlier lane": {evidence.Bypassed, func(_ *evidencetest.Parties, f finding) { f.Exhibit.Number++ }, "neither probe"},
		"a probe by the office":     {evidence.Bypassed, func(p *evidencetest.Parties, f finding) { p.Sign(&f.Exhibit.Probes[1], "office-0") }, "lacks a valid signature"},
		"an unsigned release":       {evidence.ReceiptMissing, func(_ *evidencetest.Parties, f finding) { f.Exhibit.NonInclusion.Release.Pieces++ }, "lacks a valid signature"},
		"a record made up":          {evidence.ReceiptMissing, func(_ *evidencetest.Parties, f finding) { f.Exhibit.NonInclusion.Record.Size++ }, "does not lead to the root"},
		"a lane that is still open": {evidence.ReceiptMissing, func(p *evidencetest.Parties, f finding) {
			f.Exhibit.NonInclusion.Head, f.Exhibit.NonInclusion.Closing = nil, new(p.Publish())
		}, "did not close the lane"},
		"one head twice": {evidence.LaneForked, func(_ *evidencetest.Parties, f finding) {
			fork := f.Exhibit.Fork
			fork.Long, fork.Root = fork.Short, fork.Short.Root
		}, "do not contradict"},
		"one of the majority": {evidence.Dissented, func(_ *evidencetest.Parties, f finding) { f.Subject = "checker-0" }, notGiven},
		"one vote twice":      {evidence.Dissented, func(_ *evidencetest.Parties, f finding) { f.Votes[2] = f.Votes[0] }, "repeated"},
		"two reveals":         {evidence.Dissented, func(p *evidencetest.Parties, f finding) { f.Votes[1].Blob[0]++; p.Sign(&f.Votes[1], "checker-1") }, "different challenges"},
		"two challenges":      {evidence.Dissented, func(p *evidencetest.Parties, f finding) { f.Votes[0].Index++; p.Sign(&f.Votes[0], "checker-0") }, "different challenges"},
		"a budget that was kept": {evidence.Dissented, func(_ *evidencetest.Parties, f finding) {
			f.Cause, f.Subject, f.Votes = evidence.RestartsOverBudget, "tap-0", nil
		}, notGiven},
		"a loss that nobody signed": {evidence.TapSilent, func(_ *evidencetest.Parties, f finding) { f.Cause = evidence.HistoryLost }, "signed no such loss"},
	} {
		p := evidencetest.New(t)
		f := new(evidence.Finding)
		if err := errors.Join(f.Unmarshal(findings(p)[c.cause].Marshal()), f.Verify(p.Accord)); err != nil {
			t.Fatalf("%s, before the change: %v", name, err)
		}
		c.change(p, f)
		if f.Exhibit != nil {
			p.Sign(f.Exhibit, "replica-0")
		}
		if err := f.Verify(p.Accord); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %q", name, err, c.want)
		}
	}
}

// Three honest replicas and a liar measure one gap, several times each, and a reader gets the facts one by one in any order (P9).
func TestALiarKeepsAFindingWithinTheHonestRangeAndMoreFactsTakeNothingBack(t *testing.T) {
	topic := evidence.Topic{Cause: evidence.TapReturned, Subject: "tap-0", Number: 1}
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var in evidence.Incidents
		var last *evidence.Finding
		honest := map[string]time.Duration{}
		for range 8 {
			m := &evidence.Measurement{Topic: topic, Epoch: 1, Length: time.Duration(random.IntN(100)), Signed: wire.Signed{Signer: fmt.Sprint("replica-", random.IntN(4))}}
			m.Count, m.Epoch, m.Time = random.Uint64N(100), 1+random.Uint64N(100), time.UnixMilli(random.Int64N(100))
			if m.Signer == "replica-0" {
				m.Length *= time.Duration(random.IntN(3))
			} else {
				honest[m.Signer] = max(honest[m.Signer], m.Length)
			}
			in = in.With(m)
			found, lengths := in.Undated(), slices.Sorted(maps.Values(honest))
			switch n := len(lengths); {
			case len(found) == 0 && (last != nil || n >= 2):
				t.Fatalf("seed %d: there is no finding, with honest measurements of %v", seed, lengths)
			case len(found) == 0:
			case n == 0 || found[0].Length > lengths[n-1] || n >= 2 && found[0].Length < lengths[n-2] || last != nil && found[0].Length < last.Length:
				t.Fatalf("seed %d: the length is %v, with honest measurements of %v", seed, found[0].Length, lengths)
			case last != nil && (found[0].Count < last.Count || found[0].Epoch > last.Epoch || found[0].Time.After(last.Time)):
				t.Fatalf("seed %d: %+v became %+v", seed, last, found[0])
			default:
				last = found[0]
			}
		}
	}
}

func FuzzFindings(f *testing.F) {
	p := evidencetest.New(f)
	for _, finding := range findings(p) {
		f.Add(finding.Marshal())
		if finding.Exhibit != nil {
			f.Add(wire.Marshal(finding.Exhibit))
			f.Add(wire.Marshal(&finding.Measurements[0]))
			f.Add(wire.Marshal(&evidence.Incident{Measurement: finding.Measurements[0], Others: finding.Measurements[1:]}))
		}
	}
	f.Add(wire.Marshal(&evidence.Summary{Cosignatures: p.Publish().Cosignatures, Participation: []evidence.Participation{{Checker: "checker-0"}}}))
	f.Add(wire.Marshal(&evidence.Probe{}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var finding evidence.Finding
		if finding.Unmarshal(data) == nil && (!bytes.Equal(finding.Marshal(), data) || finding.Verify(p.Accord) == nil && finding.Detail() == "") {
			t.Fatal("a finding has two encodings, or says nothing")
		}
		fact, err := evidence.ParseFact(data)
		if err != nil {
			return
		}
		if !bytes.Equal(wire.Marshal(fact), data) {
			t.Fatal("two encodings of one fact")
		}
		if exhibit, ok := fact.(*evidence.Exhibit); ok {
			p.Sign(exhibit, "replica-0")
			if exhibit.Verify(p.Accord) == nil && measured(p, exhibit.Topic, exhibit).Detail() == "" {
				t.Fatal("a finding says nothing")
			}
		}
	})
}
