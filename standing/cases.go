package standing

import (
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file says whether all that is wrong in a period has been explained. That changes no claim, bound or grade. It
// lets a new failure stand out from one that the office has dealt with.

// ComputeItem returns how a case lists an epoch that is over its budget for compute.
func ComputeItem(epoch uint64) evidence.CaseItem {
	return evidence.CaseItem{Cause: UnexplainedCompute, Subject: evidence.Operator, Number: epoch}
}

// countExplained fills in the standing's Open, Closed and Explained, once the rest of it is known.
//
// Concealment is never explained, since one finding also stands for any later concealment in its lane. Nor is anything
// while verdicts are overdue or the evidence is in doubt, which could hide a new failure.
func (s *Standing) countExplained(a *wire.Accord, e Evidence) {
	s.unseen = e.Doubt != "" || s.UnreadThrough > 0 || e.stalled(a) != ""
	if s.Grade != GradeViolation && s.Grade != GradeOverBudget {
		return
	}
	var items []evidence.CaseItem
	for _, epoch := range e.Period.Of(e.Epochs) {
		items = append(items, epoch.FailedItems(nil)...)
	}
	if failed, c := len(items), &s.Claims.Compute; c.shortfalls > 0 || c.OverBudgetAt > 0 {
		for _, over := range ComputeShortfalls(a, e.Epochs) {
			if e.Period.Includes(over.LastEpoch) {
				items = append(items, ComputeItem(over.LastEpoch))
			}
		}
		// No case can list an epoch before its timesheet is certified, or a period that is over budget only as a whole.
		s.Open += uint64(max(max(c.shortfalls, 1)-(len(items)-failed), 0))
	}
	for _, item := range items {
		var open int
		if rest, left := e.Cases.Outside(item, (*evidence.Case).Explained); left {
			open = max(len(rest.Challenges), 1)
		}
		s.Open, s.Closed = s.Open+uint64(open), s.Closed+uint64(max(len(item.Challenges), 1)-open)
	}
	s.Explained = len(items) > 0 && s.Open == 0 && s.Claims.Coverage.State != Violated && !s.unseen
}
