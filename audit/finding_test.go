package audit_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/audit"
)

// findings returns a true finding of each cause that carries evidence.
func (p *parties) findings() map[audit.Cause]*audit.Finding {
	id := audit.LaneID{Tap: "tap-0", Number: 1}
	head := p.publish().Seal.Cut[0].Head
	twin, next := head, &audit.LaneClaim{Lane: audit.LaneID{Tap: "tap-0", Number: 2}}
	twin.Root[0]++
	lack := &audit.NonInclusionProof{Release: audit.Release{Lane: id, Index: 2}, Head: &head, Record: p.records[2], Path: p.laneTree().AppendPath(nil, 2)}
	for _, s := range []audit.Statement{&twin, next, &lack.Release} {
		p.Sign(s, "tap-0")
	}
	probes := []audit.Probe{{Lane: id, Outcome: audit.ProbeBypass}, {Lane: id, Outcome: audit.ProbeBypass}}
	votes := []audit.Vote{{Epoch: 1, Reason: audit.Replayed}, {Epoch: 1, Reason: audit.TextDiffers}, {Epoch: 1, Reason: audit.Replayed}}
	for i, checker := range p.Accord.Names(audit.Checker) {
		p.Sign(&probes[i%2], checker)
		p.Sign(&votes[i], checker)
	}
	findings := map[audit.Cause]*audit.Finding{
		audit.TapReturned:    {Head: &head, Next: next},
		audit.TapSilent:      {Head: &head},
		audit.Bypassed:       {Probes: probes},
		audit.ReceiptMissing: {NonInclusion: lack},
		audit.LaneForked:     {Fork: &audit.Fork{Short: head, Long: twin, Root: twin.Root}},
		audit.Dissented:      {Votes: votes},
	}
	for cause, f := range findings {
		f.Cause, f.Subject, f.Lane, f.Epoch = cause, "tap-0", 1, 1
		if cause == audit.Dissented {
			f.Subject, f.Lane = "checker-1", 0
		}
		p.Sign(f, "replica-0")
	}
	return findings
}

// The replica signs each finding again after the change, so that only the evidence can give it away.
func TestAReplicasSignatureCannotStandInForEvidence(t *testing.T) {
	type finding = *audit.Finding
	for name, c := range map[string]struct {
		cause  audit.Cause
		change func(*parties, finding)
		want   string
	}{
		"lanes that do not join up": {audit.TapReturned, func(p *parties, f finding) { f.Next.Lane.Number++; p.Sign(f.Next, "tap-0") }, "the next lane"},
		"another lane's head":       {audit.TapSilent, func(_ *parties, f finding) { f.Lane++ }, "last head of its lane"},
		"one probe":                 {audit.Bypassed, func(_ *parties, f finding) { f.Probes = f.Probes[:1] }, "two checkers"},
		"a dark probe":              {audit.Bypassed, func(p *parties, f finding) { f.Probes[1].Outcome = audit.ProbeDark; p.Sign(&f.Probes[1], "checker-1") }, "saw no bypass"},
		"a probe over plain HTTP": {audit.Bypassed, func(p *parties, f finding) {
			f.Probes[1].Outcome = audit.ProbeUnproven
			p.Sign(&f.Probes[1], "checker-1")
		}, "saw no bypass"},
		"probes of an earlier lane": {audit.Bypassed, func(_ *parties, f finding) { f.Lane++ }, "neither probe"},
		"a probe by the office":     {audit.Bypassed, func(p *parties, f finding) { p.Sign(&f.Probes[1], "office-0") }, "lacks a valid signature"},
		"an unsigned release":       {audit.ReceiptMissing, func(_ *parties, f finding) { f.NonInclusion.Release.Pieces++ }, "lacks a valid signature"},
		"a record made up":          {audit.ReceiptMissing, func(_ *parties, f finding) { f.NonInclusion.Record.Size++ }, "does not lead to the root"},
		"a lane that is still open": {audit.ReceiptMissing, func(p *parties, f finding) { f.NonInclusion.Head, f.NonInclusion.Closing = nil, new(p.publish()) }, "did not close the lane"},
		"one head twice":            {audit.LaneForked, func(_ *parties, f finding) { f.Fork.Long, f.Fork.Root = f.Fork.Short, f.Fork.Short.Root }, "do not contradict"},
		"one of the majority":       {audit.Dissented, func(_ *parties, f finding) { f.Subject = "checker-0" }, "was not outvoted"},
		"one vote twice":            {audit.Dissented, func(_ *parties, f finding) { f.Votes[2] = f.Votes[0] }, "three checkers"},
		"two reveals":               {audit.Dissented, func(p *parties, f finding) { f.Votes[1].Blob[0]++; p.Sign(&f.Votes[1], "checker-1") }, "different challenges"},
		"a loss that nobody signed": {audit.TapSilent, func(_ *parties, f finding) { f.Cause = audit.HistoryLost }, "signed no such loss"},
		"two challenges":            {audit.Dissented, func(p *parties, f finding) { f.Votes[0].Index++; p.Sign(&f.Votes[0], "checker-0") }, "different challenges"},
	} {
		p := newParties(t)
		f := p.findings()[c.cause]
		if err := f.VerifyDraft(p.Accord); err != nil {
			t.Fatalf("%s, before the change: %v", name, err)
		}
		c.change(p, f)
		p.Sign(f, "replica-0")
		if err := f.VerifyDraft(p.Accord); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %q", name, err, c.want)
		}
	}
}

func TestAFindingNeedsTwoReplicas(t *testing.T) {
	p := newParties(t)
	draft := p.findings()[audit.Bypassed]
	suggestion := *draft
	draft.Seen = true
	p.Sign(draft, "replica-0")
	secondedBy := func(name string, change func(*audit.Finding)) *audit.Finding {
		f, decoded := draft.Seconding(), new(audit.Finding)
		change(f)
		p.Sign(f, name)
		if err := audit.Unmarshal(audit.Marshal(f), decoded); err != nil {
			t.Fatal(err)
		}
		return decoded
	}
	asItIs := func(*audit.Finding) {}
	if err := secondedBy("replica-1", asItIs).Verify(p.Accord); err != nil {
		t.Error(err)
	}
	for why, f := range map[string]*audit.Finding{
		"a seconded suggestion":         secondedBy("replica-1", func(f *audit.Finding) { *f = *suggestion.Seconding() }),
		"a draft":                       draft,
		"one replica twice":             secondedBy("replica-0", asItIs),
		"a second by the office":        secondedBy("office-0", asItIs),
		"a date that only one signed":   secondedBy("replica-1", func(f *audit.Finding) { f.Epoch++ }),
		"a drafter that signed nothing": secondedBy("replica-0", func(f *audit.Finding) { f.Drafted.Signer = "replica-1" }),
	} {
		if f.Verify(p.Accord) == nil {
			t.Errorf("accepted %s", why)
		}
	}
}

func FuzzFindings(f *testing.F) {
	p := newParties(f)
	for _, finding := range p.findings() {
		f.Add(audit.Marshal(finding))
	}
	f.Add(audit.Marshal(&audit.Summary{Cosignatures: p.publish().Cosignatures, Participation: []audit.Participation{{Checker: "checker-0"}}}))
	f.Add(audit.Marshal(&audit.Probe{}))
	f.Fuzz(func(t *testing.T, data []byte) {
		fact, err := audit.ParseFact(data)
		if err != nil {
			return
		}
		if !bytes.Equal(audit.Marshal(fact), data) {
			t.Fatal("two encodings of one fact")
		}
		if finding, ok := fact.(*audit.Finding); ok {
			p.Sign(finding, "replica-0")
			if finding.VerifyDraft(p.Accord) == nil && finding.Detail() == "" {
				t.Fatal("a finding says nothing")
			}
		}
	})
}

// A gap's finding that is made again has the same time as the first, and its signature is as likely to sort before as after.
func TestAFindingThatIsMadeAgainDoesNotPrecedeTheFirst(t *testing.T) {
	first := &audit.Finding{Cause: audit.TapReturned, Subject: "tap-0", Lane: 1, Epoch: 3}
	again := *first
	first.Signature[0], again.Epoch = 1, 4
	if again.Precedes(first) || !first.Precedes(&again) {
		t.Error("the version of the later epoch comes first")
	}
}
