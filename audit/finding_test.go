package audit_test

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

	"github.com/tapseal/tapseal/audit"
)

// measured returns the finding that an exhibit gives once two replicas have dated it.
func (p *parties) measured(topic audit.Topic, exhibit *audit.Exhibit) *audit.Finding {
	var facts []audit.Fact
	for _, replica := range []string{"replica-0", "replica-1"} {
		m := &audit.Measurement{Topic: topic, Epoch: 1, Time: time.UnixMilli(5).UTC()}
		p.Sign(m, replica)
		facts = append(facts, m)
	}
	if exhibit != nil {
		exhibit.Topic = topic
		p.Sign(exhibit, "replica-0")
		facts = append(facts, exhibit)
	}
	return audit.Findings(audit.Incidents{}.With(facts...), nil)[0]
}

// voted returns the finding that the votes on one challenge give.
func (p *parties) voted(votes []audit.Vote) *audit.Finding {
	return (&audit.Bundle{Published: p.publish(), Challenges: []audit.Challenge{{Votes: votes}}}).Findings(p.Accord)[0]
}

// findings returns a true finding of several causes.
func (p *parties) findings() map[audit.Cause]*audit.Finding {
	id := audit.LaneID{Tap: "tap-0", Number: 1}
	head := p.publish().Seal.Cut[0].Head
	twin := head
	twin.Root[0]++
	lack := &audit.NonInclusionProof{Release: audit.Release{Lane: id, Index: 2}, Head: &head, Record: p.records[2], Path: p.laneTree().AppendPath(nil, 2)}
	for _, s := range []audit.Statement{&twin, &lack.Release} {
		p.Sign(s, "tap-0")
	}
	probes := []audit.Probe{{Lane: id, Outcome: audit.ProbeBypass}, {Lane: id, Outcome: audit.ProbeBypass}}
	votes := []audit.Vote{{Epoch: 1, Reason: audit.Replayed}, {Epoch: 1, Reason: audit.TextDiffers}, {Epoch: 1, Reason: audit.Replayed}}
	for i, checker := range p.Accord.Names(audit.Checker) {
		p.Sign(&probes[i%2], checker)
		p.Sign(&votes[i], checker)
	}
	findings := map[audit.Cause]*audit.Finding{audit.Dissented: p.voted(votes)}
	for cause, exhibit := range map[audit.Cause]*audit.Exhibit{
		audit.TapSilent:      nil,
		audit.Bypassed:       {Probes: probes},
		audit.ReceiptMissing: {NonInclusion: lack},
		audit.LaneForked:     {Fork: &audit.Fork{Short: head, Long: twin, Root: twin.Root}},
	} {
		findings[cause] = p.measured(audit.Topic{Cause: cause, Subject: "tap-0", Number: 1}, exhibit)
	}
	return findings
}

// A replica signs each exhibit again after the change, so that only the evidence can give it away.
func TestAFindingVerifiesOnlyIfItsFactsGiveIt(t *testing.T) {
	type finding = *audit.Finding
	const notGiven = "do not give this finding"
	for name, c := range map[string]struct {
		cause  audit.Cause
		change func(*parties, finding)
		want   string
	}{
		"another lane":      {audit.TapSilent, func(_ *parties, f finding) { f.Lane++ }, notGiven},
		"another length":    {audit.TapSilent, func(_ *parties, f finding) { f.Length++ }, notGiven},
		"another date":      {audit.Bypassed, func(_ *parties, f finding) { f.Epoch++ }, notGiven},
		"one measurement":   {audit.TapSilent, func(_ *parties, f finding) { f.Measurements = f.Measurements[:1] }, notGiven},
		"one replica twice": {audit.TapSilent, func(p *parties, f finding) { p.Sign(&f.Measurements[1], "replica-0") }, notGiven},
		"the office's word": {audit.TapSilent, func(p *parties, f finding) { p.Sign(&f.Measurements[1], "office-0") }, "lacks a valid signature"},
		"no exhibit":        {audit.Bypassed, func(_ *parties, f finding) { f.Exhibit = nil }, notGiven},
		"one probe":         {audit.Bypassed, func(_ *parties, f finding) { f.Exhibit.Probes = f.Exhibit.Probes[:1] }, "two checkers"},
		"a dark probe": {audit.Bypassed, func(p *parties, f finding) {
			f.Exhibit.Probes[1].Outcome = audit.ProbeDark
			p.Sign(&f.Exhibit.Probes[1], "checker-1")
		}, "saw no bypass"},
		"a probe over plain HTTP": {audit.Bypassed, func(p *parties, f finding) {
			f.Exhibit.Probes[1].Outcome = audit.ProbeUnproven
			p.Sign(&f.Exhibit.Probes[1], "checker-1")
		}, "saw no bypass"},
		"probes of an earlier lane": {audit.Bypassed, func(_ *parties, f finding) { f.Exhibit.Number++ }, "neither probe"},
		"a probe by the office":     {audit.Bypassed, func(p *parties, f finding) { p.Sign(&f.Exhibit.Probes[1], "office-0") }, "lacks a valid signature"},
		"an unsigned release":       {audit.ReceiptMissing, func(_ *parties, f finding) { f.Exhibit.NonInclusion.Release.Pieces++ }, "lacks a valid signature"},
		"a record made up":          {audit.ReceiptMissing, func(_ *parties, f finding) { f.Exhibit.NonInclusion.Record.Size++ }, "does not lead to the root"},
		"a lane that is still open": {audit.ReceiptMissing, func(p *parties, f finding) {
			f.Exhibit.NonInclusion.Head, f.Exhibit.NonInclusion.Closing = nil, new(p.publish())
		}, "did not close the lane"},
		"one head twice": {audit.LaneForked, func(_ *parties, f finding) {
			fork := f.Exhibit.Fork
			fork.Long, fork.Root = fork.Short, fork.Short.Root
		}, "do not contradict"},
		"one of the majority":       {audit.Dissented, func(_ *parties, f finding) { f.Subject = "checker-0" }, notGiven},
		"one vote twice":            {audit.Dissented, func(_ *parties, f finding) { f.Votes[2] = f.Votes[0] }, "repeated"},
		"two reveals":               {audit.Dissented, func(p *parties, f finding) { f.Votes[1].Blob[0]++; p.Sign(&f.Votes[1], "checker-1") }, "different challenges"},
		"two challenges":            {audit.Dissented, func(p *parties, f finding) { f.Votes[0].Index++; p.Sign(&f.Votes[0], "checker-0") }, "different challenges"},
		"a budget that was kept":    {audit.Dissented, func(_ *parties, f finding) { f.Cause, f.Subject, f.Votes = audit.RestartsOverBudget, "tap-0", nil }, notGiven},
		"a loss that nobody signed": {audit.TapSilent, func(_ *parties, f finding) { f.Cause = audit.HistoryLost }, "signed no such loss"},
	} {
		p := newParties(t)
		f := new(audit.Finding)
		if err := errors.Join(f.Unmarshal(p.findings()[c.cause].Marshal()), f.Verify(p.Accord)); err != nil {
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
	topic := audit.Topic{Cause: audit.TapReturned, Subject: "tap-0", Number: 1}
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var in audit.Incidents
		var last *audit.Finding
		honest := map[string]time.Duration{}
		for range 8 {
			m := &audit.Measurement{Topic: topic, Epoch: 1, Length: time.Duration(random.IntN(100)), Signed: audit.Signed{Signer: fmt.Sprint("replica-", random.IntN(4))}}
			m.Count, m.Epoch, m.Time = random.Uint64N(100), 1+random.Uint64N(100), time.UnixMilli(random.Int64N(100))
			if m.Signer == "replica-0" {
				m.Length *= time.Duration(random.IntN(3))
			} else {
				honest[m.Signer] = max(honest[m.Signer], m.Length)
			}
			in = in.With(m)
			found, lengths := audit.Findings(in, nil), slices.Sorted(maps.Values(honest))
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
	p := newParties(f)
	for _, finding := range p.findings() {
		f.Add(finding.Marshal())
		if finding.Exhibit != nil {
			f.Add(audit.Marshal(finding.Exhibit))
			f.Add(audit.Marshal(&finding.Measurements[0]))
			f.Add(audit.Marshal(&audit.Incident{Measurement: finding.Measurements[0], Others: finding.Measurements[1:]}))
		}
	}
	f.Add(audit.Marshal(&audit.Summary{Cosignatures: p.publish().Cosignatures, Participation: []audit.Participation{{Checker: "checker-0"}}}))
	f.Add(audit.Marshal(&audit.Probe{}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var finding audit.Finding
		if finding.Unmarshal(data) == nil && (!bytes.Equal(finding.Marshal(), data) || finding.Verify(p.Accord) == nil && finding.Detail() == "") {
			t.Fatal("a finding has two encodings, or says nothing")
		}
		fact, err := audit.ParseFact(data)
		if err != nil {
			return
		}
		if !bytes.Equal(audit.Marshal(fact), data) {
			t.Fatal("two encodings of one fact")
		}
		if exhibit, ok := fact.(*audit.Exhibit); ok {
			p.Sign(exhibit, "replica-0")
			if exhibit.Verify(p.Accord) == nil && p.measured(exhibit.Topic, exhibit).Detail() == "" {
				t.Fatal("a finding says nothing")
			}
		}
	})
}
