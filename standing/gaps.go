package standing

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file is part of the coverage claim (coverage.go). It says which gaps the accord tolerates.

func (g CoverageGap) length() time.Duration { return g.at.Length() }

// goesOnAs reports whether next is more of the same gap. An operator can make its link's silence the tap's and the
// inspection's by turns, and the parts must not pass for short gaps.
func (g CoverageGap) goesOnAs(next CoverageGap) bool {
	silence := func(c GapCause) bool { return c == LinkSilent || c == LinkHeldUp }
	return g.at.To == next.at.From && (g.Cause == next.Cause || silence(g.Cause) && silence(next.Cause))
}

// wholeGaps returns the link's gaps with the given causes, with the parts of each joined. A gap has the cause of its last part.
func (l *LinkCoverage) wholeGaps(causes ...GapCause) (whole []CoverageGap) {
	for _, g := range l.Gaps {
		if !slices.Contains(causes, g.Cause) {
			continue
		}
		if last := len(whole) - 1; last >= 0 && whole[last].goesOnAs(g) {
			g.at.From, whole = whole[last].at.From, whole[:last]
		}
		whole = append(whole, g)
	}
	return whole
}

// toleratedOutage returns the longest single outage of the inspection that leaves the claim intact. It
// is long enough for the others to take over when one replica crashes, but not for the loss of a majority.
func toleratedOutage(p *wire.Policy) time.Duration {
	return min(2*p.Silence.Duration, p.GapBudget.Duration)
}

// outlived reports whether an outage of the inspection no longer leaves a period of the given length unconfirmed.
// That is so if any link could have been down for as long within its gap budget, and a hundred times as long has passed
// since. Otherwise one short outage would hide, for ever, whether all else was in order. It still counts as unrecorded.
func (g CoverageGap) outlived(period time.Duration) bool {
	return g.length() <= g.policy.GapBudget.Duration && (period-g.at.To)/100 >= g.length()
}

// longestOutage returns the length of the longest outage of the inspection that is over, was longer than is tolerated, and
// satisfies counts. It returns 0 if there is none.
func (c *CoverageClaim) longestOutage(counts func(CoverageGap) bool) (longest time.Duration) {
	for _, l := range c.Links {
		for _, g := range l.Gaps {
			if g.Cause == InspectionDown && !g.Ongoing && g.length() > toleratedOutage(g.policy) && counts(g) {
				longest = max(longest, g.length())
			}
		}
	}
	return longest
}

// overBudget reports whether the link's gaps with the given causes add up to more than the gap budget
// within any window as long as one epoch, or as [wire.Policy.BudgetWindow]. A gap that is partly in the window counts
// in full, as it does in the replicas' findings.
//
// If epochs are shorter than the budget, that rule alone would let a link be down for most of the time.
// So the gaps are also over budget if their total exceeds both the budget and a quarter of the period.
//
// Any gaps from before the period count only towards the windows of later ones.
func (l *LinkCoverage) overBudget(gaps []CoverageGap, before ...CoverageGap) bool {
	counted := slices.Clip(before)
	var recent, total, budget time.Duration
	for _, g := range before {
		recent = evidence.SaturatingAdd(recent, g.length())
	}
	for _, g := range gaps {
		counted, budget = append(counted, g), g.policy.GapBudget.Duration
		recent, total = evidence.SaturatingAdd(recent, g.length()), evidence.SaturatingAdd(total, g.length())
		for g.at.From-counted[0].at.To > max(g.policy.Epoch.Duration, g.policy.BudgetWindow.Duration) {
			counted, recent = counted[1:], recent-counted[0].length()
		}
		if recent > budget {
			return true
		}
	}
	return total > budget && total > l.declared/4
}

// gapDoubts returns a sentence for each way in which the links' gaps leave the claim unconfirmed.
func (c *CoverageClaim) gapDoubts() (doubts []string) {
	var silent, heldUp, over []string
	var downNow, budget time.Duration
	oftenDown := false
	for _, l := range c.Links {
		for _, g := range l.wholeGaps(LinkSilent, LinkHeldUp, InspectionDown) {
			switch {
			case g.Cause == LinkSilent && g.Ongoing && g.length() > restartGrace:
				silent = append(silent, l.Tap)
			case g.Cause == LinkHeldUp && g.Ongoing && g.length() > restartGrace:
				heldUp = append(heldUp, l.Tap)
			case g.Cause == InspectionDown && g.Ongoing:
				downNow = g.length()
			}
		}
		own := slices.DeleteFunc(slices.Clone(l.before), func(g CoverageGap) bool { return g.Cause != LinkSilent })
		if gaps := l.wholeGaps(LinkSilent); l.overBudget(gaps, own...) {
			over, budget = append(over, l.Tap), gaps[len(gaps)-1].policy.GapBudget.Duration
		} else if l.overBudget(l.wholeGaps(LinkSilent, LinkHeldUp, InspectionDown)) ||
			l.overBudget(l.wholeGaps(LinkSilent, LinkHeldUp), l.before...) {
			oftenDown = true
		}
	}
	if downNow > 0 {
		doubts = append(doubts, fmt.Sprintf("No majority of replicas has been seen watching the links for %s, so no link counts as recording.", spell(downNow)))
	}
	if longest := c.longestOutage(func(g CoverageGap) bool { return !g.outlived(c.length) }); longest > 0 {
		doubts = append(doubts, fmt.Sprintf("The inspection itself was down for %s. That is not held against the operator, but nothing is known about traffic meanwhile.", spell(longest)))
	} else if oftenDown && downNow == 0 {
		doubts = append(doubts, "Counting short outages of the inspection itself, and the time for which it kept taps waiting, more time went unrecorded than the gap budget allows.")
	}
	if len(silent) > 0 {
		doubts = append(doubts, "Nothing is being heard from "+evidence.ListNames(silent)+". A tap records one of the operator's network links, so any traffic there is not being recorded.")
	}
	if len(heldUp) > 0 {
		doubts = append(doubts, "The replicas hear from "+evidence.ListNames(heldUp)+", but no majority is taking records there. That is not held against the link, but nothing is being recorded.")
	}
	if len(over) > 0 {
		doubts = append(doubts, fmt.Sprintf("The gaps of %s lasted longer than the budget allows, which is %s.", evidence.ListNames(over), spell(budget)))
	}
	return doubts
}

// judgeWindows returns a sentence if a link was over a budget in some epochs that all ended within one
// [wire.Policy.BudgetWindow]. Short epochs would otherwise multiply the budgets. An epoch of the period that is over one
// by itself has a finding instead. A window may begin before the period, or short periods would multiply them too.
//
// If a window has too much unanswered, its worst epoch is taken for a crash, unless the link's last was within the
// hour. The second result lists the links that needed that in the period.
func judgeWindows(a *wire.Accord, of CoverageEvidence) (doubts, crashed []string) {
	type dated struct {
		evidence.Interruption
		at time.Duration
	}
	sum := func(window []dated) *evidence.Interruption {
		all := new(evidence.Interruption)
		for _, d := range window {
			all.Add(d.Interruption)
		}
		return all
	}
	windows, over := map[string][]dated{}, map[string]bool{}
	nextCrash := map[string]time.Duration{} // the earliest that is excused, by link
	excused, unchecked := map[string]bool{}, map[string]bool{}
	judged := of.Period
	judged.First = of.Timeline.windowStart(a, of.Period)
	var now time.Duration
	for _, e := range judged.Of(of.Epochs) {
		now += e.Length
		counts, old := of.Period.Includes(e.Epoch), !e.Rules.Since(wire.Format5Rules)
		for _, in := range e.Interruptions {
			p, w := &a.InForce(e.Epoch).Policy, windows[in.Tap]
			alone := in
			alone.ExcuseCrash(p)
			if (counts || old) && alone.Exceeds(p) {
				named := func(f *evidence.Finding) bool { return f.Subject == in.Tap }
				if counts && in.Restarts > uint64(p.RestartBudget) && !slices.ContainsFunc(e.Findings, named) {
					over[in.Tap] = true // The restarts that an upgrade found uncounted have no finding.
				}
				continue
			}
			w = slices.DeleteFunc(w, func(d dated) bool { return now-d.at >= p.BudgetWindow.Duration })
			w = append(w, dated{in, now})
			windows[in.Tap] = w
			worst := slices.MaxFunc(w, func(d, e dated) int { return cmp.Compare(d.Bytes(), e.Bytes()) })
			all := sum(w)
			needed := all.Bytes() > p.UnansweredBudget && p.CrashBudget > 0
			if !needed && (all.Refused > p.RefusalBudget || all.Aborted > p.AbortBudget) {
				lost := func(d dated) uint64 { return d.Crash.Refused + d.Crash.Aborted }
				worst = slices.MaxFunc(w, func(d, e dated) int { return cmp.Compare(lost(d), lost(e)) })
				needed = worst.Crash.Refused > p.RefusalBudget || worst.Crash.Aborted > p.AbortBudget // Smaller ones add up.
			}
			if needed && worst.at >= nextCrash[in.Tap] {
				w[slices.Index(w, worst)].ExcuseCrash(p)
				nextCrash[in.Tap] = evidence.SaturatingAdd(worst.at, max(time.Hour, p.BudgetWindow.Duration))
				if counts && all.Bytes() > p.UnansweredBudget && judged.First > 1 &&
					p.BudgetWindow.Duration < time.Hour && worst.at < time.Hour {
					unchecked[in.Tap] = true
				} else if counts {
					excused[in.Tap] = true
				}
			}
			if counts && (sum(w).In(in).Exceeds(p) || old && sum(w).Exceeds(p)) {
				over[in.Tap] = true
			}
		}
	}
	if len(over) > 0 {
		doubts = append(doubts, "Over several epochs, "+evidence.ListNames(inAccordOrder(a, over))+
			" restarted more often, had no gateway for longer, or left more unanswered, than the budgets allow.")
	}
	if len(unchecked) > 0 {
		doubts = append(doubts, "What "+evidence.ListNames(inAccordOrder(a, unchecked))+" left unanswered is allowed "+
			"only once an hour, for a crash. To check that, choose a period that begins an hour earlier.")
	}
	return doubts, inAccordOrder(a, excused)
}

// earlySealDoubts returns a sentence if the operator may have had more than its budgets, because they start again with each
// epoch. It can end one early, by restarting many taps. So such an epoch gets only its share of all the links' budgets, and no
// two in a row may be shorter than a whole one.
func earlySealDoubts(a *wire.Accord, period []*evidence.Summary) []string {
	for i, e := range period {
		terms := a.At(e.Epoch)
		p := &terms.Own().Policy
		if e.Unverified || e.Length >= p.Epoch.Duration || e.Length < wire.ShortestEpoch {
			continue
		}
		budgets := float64(len(terms.Own().Names(wire.Tap))) * float64(e.Length) / float64(p.Epoch.Duration)
		again := i > 0 && period[i-1].Length >= wire.ShortestEpoch && period[i-1].Length+e.Length < min(p.Epoch.Duration, a.InForce(e.Epoch-1).Policy.Epoch.Duration)
		if again || float64(e.Service.Refused[wire.ByOperator]) > budgets*float64(p.RefusalBudget) ||
			float64(e.Service.CutShort[wire.ByOperator]) > budgets*float64(p.AbortBudget) || float64(e.Service.Unserved) > budgets*float64(p.GapBudget.Duration) {
			return []string{fmt.Sprintf("So many links restarted that epoch %d ended early, and it had more restarts, refusals or aborted answers than the budgets allow in so short a time.", e.Epoch)}
		}
	}
	return nil
}
