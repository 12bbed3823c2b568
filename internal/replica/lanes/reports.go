package lanes

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	pb "github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/lanes/logstore"
)

// This file takes a cut that others can check. It is the cut of cut.go, except that each replica signs its answer to the
// survey, as a wire.HeadReport. It also has the check by which a cosigner makes sure that it holds a seal's records.

// stragglerTimeout is how long a cut with a fenced lane waits for every replica's report, which lets the seal close it.
const stragglerTimeout = 500 * time.Millisecond

// beginReport returns the start of this replica's report for an epoch, or nil if it is not to give one.
func (inc *incarnation) beginReport(ctx context.Context, epoch uint64) *wire.HeadReport {
	if epoch == 0 || inc.Report == nil || !inc.ready() {
		return nil
	}
	return inc.Report(ctx, epoch)
}

// finishReport lists the lanes in a report, and returns it signed and encoded. surveyed has the lanes that the caller
// asked about. The report also lists every other lane with records, so that no caller can hide one by not asking.
//
// It leaves out closed lanes. Their records may have expired, and a report of an empty, fenced lane could then pass for
// proof that the records never existed.
func (inc *incarnation) finishReport(report *wire.HeadReport, surveyed map[wire.LaneID]logstore.State) []byte {
	for _, id := range inc.logStore.Lanes() {
		if _, asked := surveyed[id]; asked {
			continue
		}
		if state, _ := inc.logStore.Lane(id); state.Head.Size > 0 {
			surveyed[id] = state
		}
	}
	for _, id := range slices.SortedFunc(maps.Keys(surveyed), wire.LaneID.Compare) {
		if state := surveyed[id]; state.End == nil {
			report.Lanes = append(report.Lanes, wire.HeldLane{Lane: id, Size: state.Head.Size, Fenced: state.Fenced})
		}
	}
	inc.Sign(report)
	return wire.Marshal(report)
}

// cutForSeal implements Store.CutForSeal. Whenever a reporter's records cannot be fetched, it starts again without that replica.
func (inc *incarnation) cutForSeal(ctx context.Context, epoch uint64, edges []Edge, usable func(*wire.HeadReport) bool) ([]wire.Head, []wire.HeadReport, error) {
	replaced := map[int]bool{}
	for {
		replies, reports, err := inc.gatherReports(ctx, epoch, edges, func(r reply) *wire.HeadReport {
			report := inc.parseReport(r, edges)
			if report == nil || replaced[r.from] || !usable(report) {
				return nil
			}
			return report
		})
		if err != nil {
			return nil, nil, err
		}
		heads, err := inc.holdHighest(ctx, edges, replies, true)
		unheld, ok := errors.AsType[unheldError](err)
		if !ok {
			return heads, reports, err
		}
		replaced[unheld.source] = true
		if !inc.isMajority(inc.replicas - len(replaced)) {
			return nil, nil, err
		}
	}
}

// gatherReports surveys the replicas, and returns the replies from which accept gives a report, with those reports.
// They are at least a majority.
func (inc *incarnation) gatherReports(ctx context.Context, epoch uint64, edges []Edge, accept func(reply) *wire.HeadReport) (replies []reply, reports []wire.HeadReport, _ error) {
	accepted := map[*pb.Answer]*wire.HeadReport{} // so that each signature is checked only once
	keep := func(all []reply) int {
		replies, reports = nil, nil
		for _, r := range all {
			if _, seen := accepted[r.Answer]; !seen {
				accepted[r.Answer] = accept(r)
			}
			if report := accepted[r.Answer]; report != nil {
				replies, reports = append(replies, r), append(reports, *report)
			}
		}
		return len(reports)
	}
	gather := func(want int, timeout time.Duration) bool {
		all, _ := inc.askMajority(ctx, survey(epoch, edges), timeout, func(all []reply) bool { return keep(all) >= want })
		return inc.isMajority(keep(all))
	}
	a := inc.accord()
	closing := slices.ContainsFunc(edges, func(e Edge) bool { return e.Fence })
	if closing && gather(inc.replicas, stragglerTimeout) {
		return replies, reports, nil
	}
	if !gather(a.Majority(), shortTimeout) {
		return nil, nil, fmt.Errorf("%w with a report for epoch %d", ErrNoMajority, epoch)
	}
	return replies, reports, nil
}

// parseReport returns the report in an answer to a survey, or nil. The report must be signed by the replica that answered,
// must agree with the rest of the answer, and must have fenced the lanes that it was asked to.
func (inc *incarnation) parseReport(r reply, edges []Edge) *wire.HeadReport {
	a, report := inc.accord(), new(wire.HeadReport)
	states, err := parseStates(r.Lanes)
	if err != nil || len(states) != len(edges) || wire.Unmarshal(r.Report, report) != nil {
		return nil
	}
	for i, e := range edges {
		s, held := states[i], report.Held(e.Previous.Lane)
		if s.End != nil || s.Head.Lane != held.Lane || s.Head.Size != held.Size || e.Fence && !held.Fenced {
			return nil
		}
	}
	if report.Signer != a.Replicas()[r.from] || report.Verify(a) != nil {
		return nil
	}
	return report
}

// holdAll implements Store.Hold. It looks at this replica's own records first, and then asks each of the others in turn
// for what is still missing.
func (inc *incarnation) holdAll(ctx context.Context, heads, previous []wire.Head) error {
	missing := make([]*wire.Head, len(heads))
	for i := range heads {
		missing[i] = &heads[i]
	}
	for _, source := range append([]int{inc.me}, inc.others()...) {
		var still []*wire.Head
		for i, status := range inc.pullRecords(ctx, source, missing, catchingUp) {
			if status != pb.HeadStatus_HELD {
				still = append(still, missing[i])
			}
		}
		missing = still
	}
	if len(missing) > 0 {
		return fmt.Errorf("no replica in reach gave lane %s up to %d", missing[0].Lane, missing[0].Size)
	}
	for i := range previous {
		if status, _ := inc.offer(&previous[i], logstore.RecordRange{}); status == pb.HeadStatus_DIVERGED {
			return fmt.Errorf("lane %s does not extend its head in the seal before", previous[i].Lane)
		}
	}
	_, err := inc.syncBeforeReply()
	return err
}
