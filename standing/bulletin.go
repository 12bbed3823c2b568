package standing

import (
	"slices"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file has both ends of the operator's view of its standing: [CountVerdicts] for the office that makes a
// [wire.Bulletin], and [ReadBulletin] for whoever shows one. It sorts failures into claims as [Assess] does.

// Taps decode the bulletin, so a new field would need a visit to every sealed box. These counts are therefore listed among
// its findings, under a subject that no node can have, and only if they are not zero.
const (
	ownCount = "(bulletin)"

	failedCredit   = "failed-credit"    // the failures that violate the compute claim
	failedIdleWork = "failed-idle-work" // those of them that leave the answers claim alone
	unreadEpochs   = "unread-epochs"
)

// CountVerdicts adds the verdicts of an accord's epochs to a bulletin, and says how many epochs could not be read.
func CountVerdicts(b *wire.Bulletin, epochs []*evidence.Summary) {
	var credit, answers, unread uint64
	for _, e := range epochs {
		v := e.Verdicts()
		b.Match, b.Mismatch, b.Missed = b.Match+uint64(v.Match), b.Mismatch+uint64(v.Mismatch), b.Missed+uint64(v.Missed)
		credit, answers = credit+failuresAmong(onCredit(e)), answers+failuresAmong(onAnswers(e))
		if e.Failures() > 0 {
			b.LastFailed = e.Epoch
		}
		if isUnread(e) {
			unread++
		} else if b.Unjudged == 0 && e.Reveals > v.Challenges-v.Pending() {
			b.Unjudged = e.Epoch
		}
	}
	b.Findings = append(b.Findings, slices.DeleteFunc([]wire.FindingCount{
		{Kind: failedCredit, Subject: ownCount, Count: credit},
		{Kind: failedIdleWork, Subject: ownCount, Count: b.Mismatch + b.Missed - answers},
		{Kind: unreadEpochs, Subject: ownCount, Count: unread},
	}, func(f wire.FindingCount) bool { return f.Count == 0 })...)
}

func failuresAmong(verdicts []evidence.Verdicts) (n uint64) {
	for _, v := range verdicts {
		n += uint64(v.Mismatch + v.Missed)
	}
	return n
}

// A Told is what a bulletin tells the operator, about the inspection's whole life.
type Told struct {
	// Standing has only states. Whatever is not violated is unconfirmed, since a pass would depend on the probes.
	Standing
	Findings      []wire.FindingCount
	FailedAnswers uint64 // how many of the failed samples are of answers, and not of idle work
	Carried       uint64 // the violations under earlier accords
	Unread        uint64 // the epochs whose verdicts the office cannot read, so that the counts may be too low
}

// FindingsIn returns a bulletin's counts of findings, without its other counts.
func FindingsIn(b *wire.Bulletin) []wire.FindingCount {
	return slices.DeleteFunc(append([]wire.FindingCount{}, b.Findings...), func(f wire.FindingCount) bool { return f.Subject == ownCount })
}

// ReadBulletin returns what a verified bulletin says under an accord.
func ReadBulletin(a *wire.Accord, b *wire.Bulletin) Told {
	t, own := Told{Findings: FindingsIn(b)}, map[string]uint64{}
	for _, f := range b.Findings {
		if f.Subject == ownCount {
			own[f.Kind] = f.Count
		} else if f.Kind == "concealment" {
			t.Claims.Coverage.State = Violated
		}
	}
	t.FailedAnswers, t.Unread = evidence.Growth(own[failedIdleWork], b.Mismatch+b.Missed), own[unreadEpochs]
	if t.FailedAnswers > 0 {
		t.Claims.Answers.State = Violated
	}
	if own[failedCredit] > 0 {
		t.Claims.Compute.State = Violated
	}
	t.Range = Period{First: 1, ever: true}
	t.inherit(a.Loss())
	t.Carried = t.Open
	t.conclude("")
	return t
}
