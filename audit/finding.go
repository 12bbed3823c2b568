package audit

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tapseal/tapseal/internal/canon"
)

// A Cause is why a [Finding] was made. It fixes the finding's kind, and which of the finding's fields are
// set. In the comments below, names such as Lane, Head and Length are those fields.
type Cause uint8

const (
	// TapReturned is an outage: Lane ended at Head, and the tap opened the lane in Next after a gap of
	// Length. Count is how many probes found that the link gave no output during the gap.
	TapReturned Cause = iota
	// TapSilent is a gap that nothing explains yet: Lane ended at Head, and no lane has followed.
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
	// first such challenge of Epoch.
	Dissented
	// SealOverdue means that Epoch was sealed too late. Length is how long the epoch lasted.
	SealOverdue
	// DrawOverdue means that Epoch had waited Length for its draw.
	DrawOverdue
	// VerdictOverdue means that Count challenges of Epoch had no verdict, Length after their deadline.
	VerdictOverdue
	// CheckerAbsent means that Subject had not voted on Count challenges of Epoch when voting ended.
	CheckerAbsent
	// GapsOverBudget means that the link's gaps in Epoch added up to Length, which is over the budget.
	GapsOverBudget
	// RestartsOverBudget means that Count of the link's lanes ended in Epoch, which is over the budget.
	RestartsOverBudget
	// InputOverBudget means that the operator gave no output for too many requests in Epoch, or for too much input.
	// Count is their number, and Unanswered[ByOperator] their size. Or else the tap turned requests away for
	// too long, for want of a gateway: Length is that time, [Counters.Unserved].
	InputOverBudget
	// RevealsOverdue means that the openings of Epoch were still arriving Length after its draw, with
	// Count outstanding. Subject is "vaults", or "taps" if that was only because no tap was there to take them,
	// or "replicas" if it was only because the taps had to wait for them to be recorded.
	RevealsOverdue
	// BypassUnproven is like Bypassed, but over plain HTTP, where a third party could have removed the
	// receipts.
	BypassUnproven
	// HistoryLost means that this accord succeeds one whose replicas lost their disks. Count is the
	// last epoch of that accord which the office had accepted. See [Loss].
	HistoryLost
	// ReceiptUnproven is like ReceiptMissing, but so few replicas vouch for the lane's end that one of
	// them could have lost the record by lying. It cannot happen with four or six replicas.
	ReceiptUnproven
	// FalseSeal means that a replica signed a seal of Epoch that contradicts its own reports, or the
	// seal before it. Seals has the seal, after its predecessor if that is needed.
	FalseSeal
	// Miscounted means that a replica signed a Summary of Epoch whose counts the Votes disprove.
	Miscounted
	// AbortsOverBudget means that the operator cut short too many answers in Epoch, or too much output. Count is their
	// number, and Unanswered[ByOperator] their size.
	AbortsOverBudget
	// SkippedReplay means that a checker voted for a match without the tag that a replay gives. Votes has
	// all three votes on the first such challenge of Epoch.
	SkippedReplay
	// SignallingOverBudget means that the operator's own stalls and cuts on the link in Epoch were counted as Count
	// bits, which is over the budget of the accord's [Schedule].
	SignallingOverBudget
	// TapRetired is an outage that lasted until an amendment retired the link: Lane ended at Head, no lane followed, and
	// no probe found a bypass.
	TapRetired
)

// causes gives each Cause its name and its kind. Both are part of the public API.
var causes = [...]struct{ name, kind string }{
	{"tap-returned", "outage"},
	{"tap-silent", "unexplained-gap"},
	{"bypassed", "concealment"},
	{"receipt-missing", "concealment"},
	{"lane-forked", "concealment"},
	{"dissented", "dissent"},
	{"seal-overdue", "overdue"},
	{"draw-overdue", "overdue"},
	{"verdict-overdue", "overdue"},
	{"checker-absent", "overdue"},
	{"gaps-over-budget", "budget"},
	{"restarts-over-budget", "budget"},
	{"input-over-budget", "budget"},
	{"reveals-overdue", "overdue"},
	{"bypass-unproven", "unexplained-gap"},
	{"history-lost", "outage"},
	{"receipt-unproven", "unexplained-gap"},
	{"false-seal", "lying-replica"},
	{"miscounted", "lying-replica"},
	{"aborts-over-budget", "budget"},
	{"skipped-replay", "lazy"},
	{"signalling-over-budget", "budget"},
	{"tap-retired", "outage"},
}

func (c Cause) String() string { return causes[c].name }

// A Finding reports something that the inspectors should know, such as an outage or concealment. A finding
// is never rewritten: an unexplained gap, for example, is settled by a later finding about the same lane.
//
// It takes two replicas to make one, so that a single liar cannot. Each must have seen it for itself. The first
// signs a draft, which is a Finding with Seen set and no Drafted. The second signs it again, or seconds it. A Finding
// without Seen is only a suggestion: it follows from the ledger, to which a liar can write.
//
// Findings of concealment, of dissent, of a lazy checker and of a lying replica also carry signed evidence, which a
// reader can check without trusting either replica. Dates, durations and counts rest on the two signatures.
type Finding struct {
	Cause   Cause
	Subject string    // a node, or "replicas", "checkers", "vaults" or "taps"
	Lane    uint64    // the subject's lane, for gaps and concealment
	Epoch   uint64    // for gaps and concealment, the epoch that was open
	Time    time.Time // when the reported event began, by the drafter's wall clock; no verdict depends on it

	// The Cause says which of the remaining fields are set, and what they mean.
	Length     time.Duration
	Count      uint64
	Unanswered [Parties]uint64 // padded bytes, by the Party that ended the exchanges

	Head         *Head
	Next         *LaneClaim
	Probes       []Probe
	NonInclusion *NonInclusionProof
	Fork         *Fork
	Votes        []Vote
	Seals        []Seal
	Summary      *Summary

	Seen    bool    // whoever signs has seen it for itself
	Drafted *Signed // the signature of the draft, if Signed is that of the replica that seconds it
	Signed
}

func (*Finding) kind() string { return "finding" }

// Key returns the finding's key in the ledger, which also serves as its stable name.
func (f *Finding) Key() string {
	return fmt.Sprintf("finding/%s/%s/%010d", f.Cause, f.Subject, f.Number())
}

// Number distinguishes findings that have the same cause and subject. It is the lane's number for gaps
// and concealment, and otherwise the epoch's.
func (f *Finding) Number() uint64 {
	if f.Cause <= LaneForked || f.Cause == BypassUnproven || f.Cause == ReceiptUnproven || f.Cause == TapRetired {
		return f.Lane
	}
	return f.Epoch
}

// Seconding returns an unsigned copy of a draft. Once another replica has signed the copy, it is a finding.
func (f *Finding) Seconding() *Finding {
	seconded := *f
	seconded.Drafted, seconded.Signed = new(f.Signed), Signed{}
	return &seconded
}

// Precedes reports whether f was made before other, a version of the same finding. A liar can erase a
// finding and have it made again, and this order lets replicas that saved different versions agree on one.
// Every version of a gap's finding has the gap's own time, so there the epoch says which was made first.
func (f *Finding) Precedes(other *Finding) bool {
	return cmp.Or(f.Time.Compare(other.Time), cmp.Compare(f.Epoch, other.Epoch), bytes.Compare(f.Signature[:], other.Signature[:])) < 0
}

func (f *Finding) body(c *canon.Coder) {
	canon.Enum(c, &f.Cause, Cause(len(causes)-1))
	c.Name(&f.Subject)
	c.U64(&f.Lane)
	c.U64(&f.Epoch)
	codeTime(c, &f.Time)
	codeDuration(c, &f.Length)
	c.U64(&f.Count)
	for i := range f.Unanswered {
		c.U64(&f.Unanswered[i])
	}
	canon.Optional(c, &f.Head, codeSigned)
	canon.Optional(c, &f.Next, codeSigned)
	canon.List(c, &f.Probes, codeSigned)
	canon.Optional(c, &f.NonInclusion, (*NonInclusionProof).code)
	canon.Optional(c, &f.Fork, (*Fork).code)
	canon.List(c, &f.Votes, codeSigned)
	canon.List(c, &f.Seals, codeSigned)
	canon.Optional(c, &f.Summary, codeSigned)
	c.Bool(&f.Seen)
	canon.Optional(c, &f.Drafted, func(s *Signed, c *canon.Coder) {
		c.Name(&s.Signer)
		c.Fixed(s.Signature[:])
	})
}

// Kind returns "outage", "unexplained-gap", "concealment", "dissent", "lazy", "lying-replica", "overdue" or "budget".
func (f *Finding) Kind() string { return causes[f.Cause].kind }

// Detail describes the finding in one sentence. Call it only on a finding that has been verified,
// because it assumes that the evidence is present.
func (f *Finding) Detail() string {
	length := f.Length.Round(100 * time.Millisecond)
	switch f.Cause {
	case TapReturned:
		probes := fmt.Sprintf("two checkers each had %d or more probes that found the link dark, and no probe found a bypass", f.Count)
		if f.Count == 0 {
			probes = "no probe tested the link meanwhile, or only one checker's did"
		}
		return fmt.Sprintf("lane %d ended and lane %d took over after %v, not counting any time for which the inspection itself was down; %s", f.Lane, f.Next.Lane.Number, length, probes)
	case TapSilent:
		return fmt.Sprintf("lane %d ended after %d records, and nothing yet shows whether traffic went around the tap", f.Lane, f.Head.Size)
	case TapRetired:
		return fmt.Sprintf("lane %d ended after %d records, and the tap was still away when its link was retired; no probe found a bypass", f.Lane, f.Head.Size)
	case Bypassed:
		return fmt.Sprintf("%s and %s each got model output from the link without a valid receipt", f.Probes[0].Signer, f.Probes[1].Signer)
	case BypassUnproven:
		return fmt.Sprintf("%s and %s each got model output without a valid receipt, but over plain HTTP, which anybody on the path can alter", f.Probes[0].Signer, f.Probes[1].Signer)
	case ReceiptMissing:
		return fmt.Sprintf("the tap's key signed a receipt for record %d of lane %d, which the lane lacks", f.NonInclusion.Index(), f.Lane)
	case ReceiptUnproven:
		return fmt.Sprintf("lane %d ended without record %d, for which the tap's key signed a receipt; either the tap or one replica has lied", f.Lane, f.NonInclusion.Index())
	case FalseSeal:
		return fmt.Sprintf("signed a seal of epoch %d that contradicts the replicas' reports or the seal before it; no honest replica cosigns it, so the audit has stopped", f.Epoch)
	case Miscounted:
		v := f.Summary.Verdicts()
		return fmt.Sprintf("signed that epoch %d had %d matches, %d mismatches and %d missed reveals, which the checkers' votes disprove", f.Epoch, v.Match, v.Mismatch, v.Missed)
	case LaneForked:
		return fmt.Sprintf("the tap's key signed two different histories of lane %d", f.Lane)
	case Dissented:
		return fmt.Sprintf("voted against the other two checkers in epoch %d, first on challenge %d", f.Epoch, f.Votes[0].Index)
	case SkippedReplay:
		return fmt.Sprintf("voted for a match in epoch %d without the tag that the other two checkers got by replaying, first on challenge %d", f.Epoch, f.Votes[0].Index)
	case HistoryLost:
		return fmt.Sprintf("this accord succeeds one whose replicas lost a majority of their disks after its epoch %d, as the office and the operator both signed; what was not exported from it can no longer be checked, and that is not held against the operator", f.Count)
	case SealOverdue:
		return fmt.Sprintf("epoch %d was sealed only after %v", f.Epoch, length)
	case DrawOverdue:
		return fmt.Sprintf("epoch %d had no draw %v after it could have", f.Epoch, length)
	case RevealsOverdue:
		if f.Subject == "replicas" {
			return fmt.Sprintf("the last %d openings of epoch %d were not recorded %v after its draw, but the time in which taps were waiting for the replicas to record openings explains that", f.Count, f.Epoch, length)
		}
		if f.Subject == "taps" {
			return fmt.Sprintf("the last %d openings of epoch %d had not come %v after its draw, because no tap stood by to take them; the vaults were not late", f.Count, f.Epoch, length)
		}
		return fmt.Sprintf("the last %d openings of epoch %d were still coming %v after its draw", f.Count, f.Epoch, length)
	case VerdictOverdue:
		return fmt.Sprintf("%d challenges of epoch %d had no verdict %v after their deadline", f.Count, f.Epoch, length)
	case CheckerAbsent:
		return fmt.Sprintf("did not vote on %d challenges of epoch %d", f.Count, f.Epoch)
	case GapsOverBudget:
		return fmt.Sprintf("the link's gaps in epoch %d lasted %v", f.Epoch, length)
	case RestartsOverBudget:
		return fmt.Sprintf("%d of the link's lanes ended in epoch %d", f.Count, f.Epoch)
	case SignallingOverBudget:
		return fmt.Sprintf("the operator's own stalls and cuts in epoch %d were counted as %d bits", f.Epoch, f.Count)
	case AbortsOverBudget:
		return fmt.Sprintf("the operator cut short %d answers of %d bytes in epoch %d", f.Count, f.Unanswered[ByOperator], f.Epoch)
	default:
		u := f.Unanswered
		return fmt.Sprintf("the operator gave no output for %d requests of %d bytes in epoch %d, and had no gateway for the link's requests for %v; not counted against it are %d bytes ended by clients, %d by the tap and %d blamed on the input",
			f.Count, u[ByOperator], f.Epoch, length, u[ByClient], u[ByTap], u[ByInput])
	}
}

// Verify checks that two replicas signed the finding, and that the evidence shows what the cause says.
func (f *Finding) Verify(a *Accord) error {
	if !f.Seen || f.Drafted == nil || f.Drafted.Signer == f.Signer {
		return fmt.Errorf("%s is only the word of %q: no other replica has seconded it", f.Key(), f.Signer)
	}
	draft := *f
	draft.Drafted, draft.Signed = nil, *f.Drafted
	if err := draft.VerifyDraft(a); err != nil {
		return err
	}
	return a.checkSigned(f, f.Epoch, Replica)
}

// VerifyDraft is like [Finding.Verify], for a draft or a suggestion. Only replicas have any use for those.
func (f *Finding) VerifyDraft(a *Accord) error {
	if f.Drafted != nil {
		return fmt.Errorf("%s is not a draft", f.Key())
	}
	if err := f.checkEvidence(a); err != nil {
		return fmt.Errorf("%s: %w", f.Key(), err)
	}
	return a.checkSigned(f, f.Epoch, Replica)
}

func (f *Finding) checkEvidence(a *Accord) error {
	lane := LaneID{f.Subject, f.Lane}
	switch f.Cause {
	case TapReturned:
		if f.Next == nil || f.Next.Lane != (LaneID{f.Subject, f.Lane + 1}) {
			return errors.New("an outage needs the claim of the next lane")
		}
		if err := f.Next.Verify(a); err != nil {
			return err
		}
		fallthrough
	case TapSilent, TapRetired:
		if f.Cause == TapRetired && !a.RetiredBy(f.Subject, f.Epoch) {
			return errors.New("no amendment had retired the link")
		}
		if f.Head == nil || f.Head.Lane != lane {
			return errors.New("a gap needs the last head of its lane")
		}
		return f.Head.Verify(a)
	case Bypassed:
		return checkBypass(a, lane, f.Probes, ProbeBypass)
	case BypassUnproven:
		return checkBypass(a, lane, f.Probes, ProbeUnproven)
	case ReceiptMissing, ReceiptUnproven:
		if f.NonInclusion == nil || f.NonInclusion.Release.Lane != lane {
			return errors.New("a missing receipt needs a release from its lane")
		}
		if err := f.NonInclusion.Verify(a); err != nil {
			return err
		}
		if proved := f.NonInclusion.Cause(a); proved != f.Cause {
			return fmt.Errorf("the evidence is for a finding of %s", proved)
		}
	case HistoryLost:
		if loss := a.Loss(); loss == nil || f.Count != loss.Epoch || f.Subject != "replicas" {
			return errors.New("the office and the operator signed no such loss")
		}
	case FalseSeal:
		return checkFalseSeal(a, f.Subject, f.Epoch, f.Seals)
	case Miscounted:
		return checkMiscount(a, f.Subject, f.Epoch, f.Summary, f.Votes)
	case LaneForked:
		if f.Fork == nil || f.Fork.Short.Lane != lane {
			return errors.New("a fork needs two heads of its lane")
		}
		return f.Fork.Verify(a)
	case Dissented:
		return checkDissent(a, f.Subject, f.Epoch, f.Votes)
	case SkippedReplay:
		return checkLazy(a, f.Subject, f.Epoch, f.Votes)
	}
	return nil
}

// checkBypass verifies that two different checkers each signed a probe of the lane's tap with the given
// outcome. One of them must name the lane, or a liar could fill the keys of later findings with old probes.
func checkBypass(a *Accord, lane LaneID, probes []Probe, outcome ProbeOutcome) error {
	if len(probes) != 2 || probes[0].Signer == probes[1].Signer {
		return errors.New("a bypass needs the probes of two checkers")
	}
	for _, p := range probes {
		if p.Lane.Tap != lane.Tap || p.Outcome != outcome {
			return fmt.Errorf("%s saw no bypass of %s", p.Signer, lane.Tap)
		}
		if err := p.Verify(a); err != nil {
			return err
		}
	}
	if probes[0].Lane != lane && probes[1].Lane != lane {
		return fmt.Errorf("neither probe names lane %s", lane)
	}
	return nil
}

// checkDissent verifies that the votes are the three checkers' on one challenge, and that the dissenter
// disagreed with the other two.
func checkDissent(a *Accord, dissenter string, epoch uint64, votes []Vote) error {
	at := slices.IndexFunc(votes, func(v Vote) bool { return v.Signer == dissenter })
	if len(votes) != Checkers || at < 0 {
		return errors.New("a dissent needs all three votes")
	}
	odd, one, other := votes[at], votes[(at+1)%Checkers], votes[(at+2)%Checkers]
	if one.Signer == other.Signer || one.Signer == dissenter || other.Signer == dissenter {
		return errors.New("a dissent needs the votes of three checkers")
	}
	if one.Reason != other.Reason || odd.Reason == one.Reason {
		return fmt.Errorf("%s was not outvoted", dissenter)
	}
	for _, v := range votes {
		if v.Epoch != epoch || v.Index != odd.Index || v.Blob != odd.Blob {
			return errors.New("the votes are on different challenges or reveals")
		}
		if err := v.Verify(a); err != nil {
			return err
		}
	}
	return nil
}

// A NonInclusionProof shows that a tap's key signed a [Release], the signed part of a receipt, for a
// record that is not in the tap's lane. The proof takes one of three forms:
//
//   - Head, Record and Path show that the lane has a different record at the release's index.
//   - Closing shows that the lane was closed before it reached that index.
//   - Fences show that a majority fenced the lane before it reached that index. This form is for a lane
//     that was never opened, and so is in no seal.
type NonInclusionProof struct {
	Release Release
	Claim   *LaneClaim // of the release's lane, if the release is masked and the lane was opened

	Head   *Head  // a head of the lane that covers the release's index
	Record Record // the record at that index
	Path   []Hash // the record's inclusion path to Head

	Closing *Published // the epoch whose seal closed the lane

	Fences []HeadReport
}

func (l *NonInclusionProof) code(c *canon.Coder) {
	codeSigned(&l.Release, c)
	canon.Optional(c, &l.Claim, codeSigned)
	canon.Optional(c, &l.Head, codeSigned)
	if l.Head != nil {
		l.Record.code(c)
		canon.List(c, &l.Path, (*Hash).code)
	}
	canon.Optional(c, &l.Closing, (*Published).code)
	canon.List(c, &l.Fences, codeSigned)
}

// Index returns the index of the record that the release names, unmasked if the proof has the claim.
func (l *NonInclusionProof) Index() uint64 { return l.Release.IndexWith(l.Claim) }

// Cause returns [ReceiptMissing] if the proof holds even though one replica lies, and otherwise [ReceiptUnproven].
func (l *NonInclusionProof) Cause(a *Accord) Cause {
	reports := l.Fences
	if l.Closing != nil {
		reports = l.Closing.Seal.Reports
	}
	if l.Head == nil && countSigners(reports) < a.ConclusiveReports() {
		return ReceiptUnproven
	}
	return ReceiptMissing
}

// Verify checks that the release is genuine, and that the evidence contradicts it.
func (l *NonInclusionProof) Verify(a *Accord) error {
	r := &l.Release
	if err := r.Verify(a); err != nil {
		return err
	}
	// Without the claim, a masked release could name any record. Only an empty lane is sure to lack that one.
	index := r.Index
	if r.Masked() {
		index = 0
	}
	if l.Claim != nil {
		if !r.Masked() || l.Claim.Lane != r.Lane || !a.signedWithOneKey(l.Claim, r, Tap) {
			return errors.New("the claim does not unmask the release")
		}
		index = r.IndexWith(l.Claim)
	} else if r.Masked() && l.Head != nil {
		return errors.New("a masked release needs its lane's claim")
	}
	switch {
	case l.Head != nil && l.Closing == nil && len(l.Fences) == 0:
		if l.Head.Lane != r.Lane || r.Matches(&l.Record) {
			return errors.New("the record does not contradict the release")
		}
		if err := CheckPath(LeafHash(l.Record.Append(nil)), index, l.Head.Size, l.Path, l.Head.Root); err != nil {
			return err
		}
		return l.Head.Verify(a)
	case l.Closing != nil && l.Head == nil && len(l.Fences) == 0:
		if e := l.Closing.Seal.Entry(r.Lane); e == nil || !e.Closed || index < e.Head.Size {
			return errors.New("the epoch did not close the lane short of the release")
		}
		return l.Closing.Verify(a)
	case l.Closing != nil || l.Head != nil:
		return errors.New("a missing receipt has one proof, not two")
	case countSigners(l.Fences) < a.Majority():
		return errors.New("no majority of replicas has fenced the lane")
	}
	for i := range l.Fences {
		if held := l.Fences[i].Held(r.Lane); !held.Fenced || index < held.Size {
			return fmt.Errorf("%s did not fence the lane short of the release", l.Fences[i].Signer)
		}
		if err := l.Fences[i].Verify(a); err != nil {
			return err
		}
	}
	return nil
}
