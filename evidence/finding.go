package evidence

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// A Cause is why there is a [Finding]. It fixes the finding's kind, and which of the finding's fields are
// set. In the comments below, names such as Lane and Length are those fields, or those of its [Exhibit].
type Cause uint8

const (
	// TapReturned is an outage: Lane ended, and the tap opened the next after being away for Length. Count is how many
	// probes found that the link gave no output during the gap.
	TapReturned Cause = iota
	// TapSilent is a gap that nothing explains yet: Lane ended, and no lane has followed.
	TapSilent
	// Bypassed means that traffic went around the tap: two checkers each sent a request to its link, and
	// got model output without a valid receipt. Probes has their signed statements.
	Bypassed
	// ReceiptMissing means that the tap's key signed a receipt for a record that is not in its lane.
	// NonInclusion has the proof.
	ReceiptMissing
	// LaneForked means that the tap's key signed two histories of Lane. Fork has the proof.
	LaneForked
	// Dissented means that a checker voted against the other two. Votes has all three votes on the
	// first such challenge of Epoch. For this cause and SkippedReplay, an exhibit of [TwoVotes] will do instead.
	Dissented
	// SealOverdue means that Epoch was sealed too late. Length is how long the epoch lasted.
	SealOverdue
	// DrawOverdue means that Epoch waited Length for its draw.
	DrawOverdue
	// VerdictOverdue means that Count challenges of Epoch had no verdict, Length after their deadline.
	VerdictOverdue
	// CheckerAbsent means that Subject had not voted on Count challenges of Epoch when voting ended.
	CheckerAbsent
	// GapsOverBudget means that the tap was away for Length in the gaps that touch Epoch, which is over the budget.
	GapsOverBudget
	// RestartsOverBudget means that Count of the link's lanes ended in Epoch, which is over the budget.
	RestartsOverBudget
	// InputOverBudget means that the operator gave no output for too many requests in Epoch, or for too much input.
	// Count is their number, and Unanswered[ByOperator] their size. Or else the tap turned requests away for
	// too long, for want of a gateway: Length is that time, [wire.Counters.Unserved].
	InputOverBudget
	// RevealsOverdue means that the last Count openings of Epoch were late. Length is the wait since its draw.
	RevealsOverdue
	// BypassUnproven is like Bypassed, but over plain HTTP or under a certificate that may be false, so that a third
	// party could have removed the receipts.
	BypassUnproven
	// HistoryLost means that this accord succeeds one whose replicas lost their disks. Count is the
	// last epoch of that accord which the office had accepted. See [wire.Loss].
	HistoryLost
	// ReceiptUnproven is like ReceiptMissing, but so few replicas vouch for the lane's end that one of
	// them could have lost the record by lying. With four or six replicas, it means instead that the lane ended when most replicas
	// restarted together, so that their disks may be old copies. Or the tap's key had been replaced before anybody complained.
	ReceiptUnproven
	// AbortsOverBudget means that the operator cut short too many answers in Epoch, or too much output. Count is their
	// number, and Unanswered[ByOperator] their size.
	AbortsOverBudget
	// SkippedReplay means that a checker voted for a match without the tag that a replay gives. Votes has
	// all three votes on the first such challenge of Epoch.
	SkippedReplay
	// SignallingOverBudget means that the operator's own stalls and cuts on the link in Epoch were counted as Count
	// bits, which is over the budget of the accord's [wire.Schedule].
	SignallingOverBudget
	// TapRetired is an outage that lasted until an amendment retired the link: Lane ended, no lane followed, and
	// no probe found a bypass.
	TapRetired
	// RecordsLost means that the replicas' disks have gone back in time, and lack records of Lane that they once had, and
	// that its tap could not send again. Count is the epoch that should have had them. If it is 0, the finding is from an
	// earlier release, and rests on the tap's word.
	RecordsLost
)

// Inspection is the subject of a late draw, opening or verdict. It names nobody.
const Inspection = "inspection"

// A basis says which facts give a cause's findings.
type basis uint8

const (
	fromMeasurements basis = iota // those of two replicas
	fromExhibit                   // and two replicas' measurements, for its date
	fromEpoch                     // its seals and votes
)

// causes gives each Cause its name and its kind, which are both part of the public API, and its basis.
var causes = [...]struct {
	name, kind string
	basis      basis
}{
	{"tap-returned", "outage", fromMeasurements},
	{"tap-silent", "unexplained-gap", fromMeasurements},
	{"bypassed", "concealment", fromExhibit},
	{"receipt-missing", "concealment", fromExhibit},
	{"lane-forked", "concealment", fromExhibit},
	{"dissented", "dissent", fromEpoch},
	{"seal-overdue", "overdue", fromMeasurements},
	{"draw-overdue", "overdue", fromMeasurements},
	{"verdict-overdue", "overdue", fromMeasurements},
	{"checker-absent", "overdue", fromMeasurements},
	{"gaps-over-budget", "budget", fromMeasurements},
	{"restarts-over-budget", "budget", fromEpoch},
	{"input-over-budget", "budget", fromEpoch},
	{"reveals-overdue", "overdue", fromMeasurements},
	{"bypass-unproven", "unexplained-gap", fromExhibit},
	{"history-lost", "outage", fromMeasurements},
	{"receipt-unproven", "unexplained-gap", fromExhibit},
	{"aborts-over-budget", "budget", fromEpoch},
	{"skipped-replay", "lazy", fromEpoch},
	{"signalling-over-budget", "budget", fromEpoch},
	{"tap-retired", "outage", fromMeasurements},
	{"records-lost", "unexplained-gap", fromMeasurements},
}

func (c Cause) String() string { return causes[c].name }

// NeedsExhibit reports whether measurements alone make no finding of the cause.
func (c Cause) NeedsExhibit() bool { return causes[c].basis == fromExhibit }

// isAboutLane reports whether the cause's findings are numbered by lane, so that their epoch is only a date.
func (c Cause) isAboutLane() bool {
	return c <= LaneForked || c == BypassUnproven || c == ReceiptUnproven || c == TapRetired || c == RecordsLost
}

// A Topic is what one finding is about. It is the finding's stable name.
type Topic struct {
	Cause   Cause
	Subject string // a node, or "replicas", "checkers", "vaults", "taps" or [Inspection]
	Number  uint64 // the lane's for gaps and concealment, and otherwise the epoch's
}

func (t Topic) String() string { return fmt.Sprintf("%s/%s/%010d", t.Cause, t.Subject, t.Number) }

// OwnEpoch returns the epoch that the topic is about, or 0 if it is about a lane.
func (t Topic) OwnEpoch() uint64 {
	if t.Cause.isAboutLane() {
		return 0
	}
	return t.Number
}

func (t *Topic) code(c *canon.Coder) {
	canon.Enum(c, &t.Cause, Cause(len(causes)-1))
	c.Name(&t.Subject)
	c.U64(&t.Number)
}

// A Finding reports something that the inspectors should know, such as an outage or concealment. Nobody signs or stores
// one. Each reader works it out from signed facts, with [Findings], and the finding carries those facts.
//
// A finding never goes away. An unexplained gap, for example, is settled by a later finding about the same lane.
type Finding struct {
	Cause   Cause
	Subject string    // as in [Topic]
	Lane    uint64    // the subject's lane, for gaps and concealment
	Epoch   uint64    // for gaps and concealment, the epoch that was open
	Time    time.Time // when a gap began, and otherwise when the matter was noticed or its epoch sealed

	// The Cause says which of the remaining fields are set, and what they mean. Measured figures are lower bounds.
	Length     time.Duration
	Count      uint64
	Unanswered [wire.Parties]uint64 // padded bytes, by the Party that ended the exchanges

	Measurements []Measurement // those of its [Incident]
	Exhibit      *Exhibit
	Seals        []wire.Published // of Epoch, after the one before if that is needed
	Votes        []Vote
	Dating       *Certificate // fixes Epoch and Time, if there are measurements

	// SettledBy is not encoded. It is the finding that has the whole story of this one's gap, if any: see [Settle].
	SettledBy *Finding

	// Amendments are set only in a file, so that the accord as it was signed is enough to verify it. See [Finding.File].
	Amendments []wire.Amendment
}

// Topic returns what the finding is about.
func (f *Finding) Topic() Topic { return Topic{f.Cause, f.Subject, f.Number()} }

// Undated reports whether the finding still lacks the certificate that fixes its Epoch and Time. Those are then only
// what the measurements say so far, and must not be shown.
func (f *Finding) Undated() bool { return len(f.Measurements) > 0 && f.Dating == nil }

// Date returns the finding's epoch and time, or zeros if it is undated.
func (f *Finding) Date() (epoch uint64, at time.Time) {
	if f.Undated() {
		return 0, time.Time{}
	}
	return f.Epoch, f.Time
}

// Key returns the finding's stable name.
func (f *Finding) Key() string { return f.Topic().String() }

// Number distinguishes findings that have the same cause and subject.
func (f *Finding) Number() uint64 {
	if f.Cause.isAboutLane() {
		return f.Lane
	}
	return f.Epoch
}

// FindingHeader begins every encoded finding: a name, and the format's version.
const FindingHeader = "\x05facts\x01"

// Code describes the encoding of a finding with the facts behind it.
func (f *Finding) Code(c *canon.Coder) {
	header := []byte(FindingHeader)
	c.Fixed(header)
	c.Require(string(header) == FindingHeader, "not a finding")
	canon.Enum(c, &f.Cause, Cause(len(causes)-1))
	c.Name(&f.Subject)
	c.U64(&f.Lane)
	c.U64(&f.Epoch)
	codeTime(c, &f.Time)
	wire.CodeDuration(c, &f.Length)
	c.U64(&f.Count)
	for i := range f.Unanswered {
		c.U64(&f.Unanswered[i])
	}
	canon.List(c, &f.Measurements, wire.CodeSigned)
	canon.Optional(c, &f.Exhibit, wire.CodeSigned)
	canon.ListUpTo(c, 2, &f.Seals, (*wire.Published).Code)
	canon.ListUpTo(c, wire.Checkers, &f.Votes, wire.CodeSigned)
}

// These begin a finding's file if more comes before the finding: its amendments, or those and its certificate.
const (
	amendedHeader = "\x05facts\x02"
	datedHeader   = "\x05facts\x03"
)

func (f *Finding) codeAmended(c *canon.Coder) {
	c.Fixed([]byte(amendedHeader))
	canon.List(c, &f.Amendments, wire.CodeSigned)
	c.Require(len(f.Amendments) > 0, "no amendments")
	f.Code(c)
}

func (f *Finding) codeDated(c *canon.Coder) {
	c.Fixed([]byte(datedHeader))
	canon.List(c, &f.Amendments, wire.CodeSigned)
	wire.CodeSigned(f.Dating, c)
	f.Code(c)
}

// Marshal returns the finding's encoding.
func (f *Finding) Marshal() []byte {
	switch {
	case f.Dating != nil:
		return canon.Encode(f.codeDated)
	case len(f.Amendments) > 0:
		return canon.Encode(f.codeAmended)
	}
	return canon.Encode(f.Code)
}

// File returns the finding with the amendments of a, as a file that anybody can check with only the accord's first terms.
func (f *Finding) File(a *wire.Accord) []byte {
	amended := *f
	amended.Amendments = a.Amendments()
	return amended.Marshal()
}

// Unmarshal decodes a finding, which it does not verify.
func (f *Finding) Unmarshal(data []byte) error {
	f.Amendments, f.Dating = nil, nil
	switch {
	case bytes.HasPrefix(data, []byte(datedHeader)):
		f.Dating = new(Certificate)
		return canon.Decode(data, f.codeDated)
	case bytes.HasPrefix(data, []byte(amendedHeader)):
		return canon.Decode(data, f.codeAmended)
	}
	return canon.Decode(data, f.Code)
}

// Kind returns "outage", "unexplained-gap", "concealment", "dissent", "lazy", "overdue" or "budget".
func (f *Finding) Kind() string { return causes[f.Cause].kind }

// Detail describes the finding in one sentence. Call it only on a finding that has been verified,
// because it assumes that the evidence is present.
func (f *Finding) Detail() string {
	length, e := f.Length.Round(100*time.Millisecond), f.Exhibit
	switch f.Cause {
	case TapReturned:
		probes := fmt.Sprintf("two checkers each had %d or more probes that found the link dark, and no probe had found a bypass by then", f.Count)
		if f.Count == 0 {
			probes = "no probe tested the link meanwhile, or only one checker's did"
		}
		return fmt.Sprintf("lane %d ended and the next took over; the tap was away for at least %v, not counting any time for which the inspection was down or kept it waiting; %s", f.Lane, length, probes)
	case TapSilent:
		return fmt.Sprintf("lane %d ended, with nothing at the time to show whether traffic went around the tap", f.Lane)
	case TapRetired:
		return fmt.Sprintf("lane %d ended, and the tap was still away when its link was retired; no probe found a bypass", f.Lane)
	case Bypassed:
		return fmt.Sprintf("%s and %s each got model output from the link without a valid receipt", e.Probes[0].Signer, e.Probes[1].Signer)
	case BypassUnproven:
		return fmt.Sprintf("%s and %s each got model output without a valid receipt, but over plain HTTP or under a certificate that no tap serves, so anybody on the path may have sent it", e.Probes[0].Signer, e.Probes[1].Signer)
	case ReceiptMissing:
		return fmt.Sprintf("the tap's key signed a receipt for record %d of lane %d, which the lane lacks", e.NonInclusion.Index(), f.Lane)
	case ReceiptUnproven:
		return fmt.Sprintf("lane %d lacks record %d, for which the tap's key signed a receipt; the tap has lied, or the replicas have lost the record, or the key was used after it had been replaced", f.Lane, e.NonInclusion.Index())
	case RecordsLost:
		if f.Count > 0 {
			return fmt.Sprintf("the replicas' disks went back in time in epoch %d, and lack records that lane %d had; its tap could not send them again", f.Count, f.Lane)
		}
		return fmt.Sprintf("since they restarted, the replicas lack records that the tap says its lane %d had", f.Lane)
	case LaneForked:
		return fmt.Sprintf("the tap's key signed two different histories of lane %d", f.Lane)
	case Dissented:
		if len(f.Votes) == 0 {
			return fmt.Sprintf("signed two different votes on challenge %d of epoch %d", e.Votes[0].Index, f.Epoch)
		}
		return fmt.Sprintf("voted against the other two checkers in epoch %d, first on challenge %d", f.Epoch, f.Votes[0].Index)
	case SkippedReplay:
		if len(f.Votes) == 0 {
			return fmt.Sprintf("signed two different tags for challenge %d of epoch %d", e.Votes[0].Index, f.Epoch)
		}
		return fmt.Sprintf("voted for a match in epoch %d without the tag that the other two checkers got by replaying, first on challenge %d", f.Epoch, f.Votes[0].Index)
	case HistoryLost:
		return fmt.Sprintf("this accord succeeds one whose replicas lost a majority of their disks after its epoch %d, as the office and the operator both signed; what was not exported from it can no longer be checked, and that is not held against the operator", f.Count)
	case SealOverdue:
		return fmt.Sprintf("epoch %d was sealed only after at least %v", f.Epoch, length)
	case DrawOverdue:
		return fmt.Sprintf("epoch %d waited at least %v for its draw", f.Epoch, length)
	case RevealsOverdue:
		return fmt.Sprintf("the last %d openings of epoch %d were late, and were awaited for at least %v", f.Count, f.Epoch,
			length)
	case VerdictOverdue:
		return fmt.Sprintf("%d challenges of epoch %d had no verdict at least %v after their deadline", f.Count, f.Epoch, length)
	case CheckerAbsent:
		return fmt.Sprintf("did not vote on %d challenges of epoch %d", f.Count, f.Epoch)
	case GapsOverBudget:
		return fmt.Sprintf("the link's gaps went over their budget in epoch %d", f.Epoch)
	case RestartsOverBudget:
		return fmt.Sprintf("%d of the link's lanes ended in epoch %d", f.Count, f.Epoch)
	case SignallingOverBudget:
		return fmt.Sprintf("the operator's own stalls and cuts in epoch %d were counted as %d bits", f.Epoch, f.Count)
	case AbortsOverBudget:
		return fmt.Sprintf("the operator cut short %d answers of %d bytes in epoch %d", f.Count, f.Unanswered[wire.ByOperator], f.Epoch)
	default:
		u := f.Unanswered
		return fmt.Sprintf("the operator gave no output for %d requests of %d bytes in epoch %d, and had no gateway for the link's requests for %v; not counted against it are %d bytes ended by clients, %d by the tap and %d blamed on the input",
			f.Count, u[wire.ByOperator], f.Epoch, length, u[wire.ByClient], u[wire.ByTap], u[wire.ByInput])
	}
}

// Verify checks the facts that a decoded finding carries, and that they give exactly this finding.
func (f *Finding) Verify(a *wire.Accord) error {
	a, err := a.Merge(f.Amendments)
	if err != nil {
		return err
	}
	verify := f.verifyIncident
	if causes[f.Cause].basis == fromEpoch {
		verify = f.verifyInEpoch
	}
	derived, err := verify(a)
	if err == nil && !slices.ContainsFunc(derived,
		func(d *Finding) bool { return bytes.Equal(canon.Encode(d.Code), canon.Encode(f.Code)) }) {
		err = fmt.Errorf("the facts do not give this finding of %s", f.Key())
	}
	return err
}

// verifyIncident checks the measurements and the exhibit of a finding, and returns all the findings that they give.
func (f *Finding) verifyIncident(a *wire.Accord) ([]*Finding, error) {
	var facts []wire.Fact
	for i := range f.Measurements {
		facts = append(facts, &f.Measurements[i])
	}
	if f.Exhibit != nil {
		facts = append(facts, f.Exhibit)
	}
	if f.Dating != nil {
		facts = append(facts, f.Dating)
	}
	for _, fact := range facts {
		if err := fact.Verify(a); err != nil {
			return nil, err
		}
	}
	if loss := a.Loss(); f.Cause == HistoryLost && (loss == nil || f.Count != loss.Epoch) {
		return nil, errors.New("the office and the operator signed no such loss")
	}
	in := Incidents{}.With(facts...)
	return in.findings(f.Dating != nil), nil
}
