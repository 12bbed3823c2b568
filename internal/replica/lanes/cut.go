package lanes

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/failpoint"
	"github.com/tapseal/tapseal/internal/replica/lanes/logstore"
	pb "github.com/tapseal/tapseal/proto/lanepb"
)

// An Edge is a lane that is to be cut.
type Edge struct {
	Previous audit.Head // where the last seal left it; with only Lane set if none has it
	Fence    bool       // stop its writer first, so that the seal can close it
}

// A candidate is a head, and a replica that says it holds it.
type candidate struct {
	head   audit.Head
	source int
}

// cut returns for each lane a head that a majority holds. It is at least Previous, and covers every
// record that was committed before the call; for a fenced lane, every record that ever will be.
//
// Only a cloned key can spoil that. A forked lane is cut at the highest head that a majority will
// hold, or else left where it was, so that one tap cannot stop the sealing of the others.
func (b *incarnation) cut(ctx context.Context, edges []Edge) ([]audit.Head, error) {
	replies, err := b.surveyMajority(ctx, edges)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(edges, func(e Edge) bool { return e.Fence }) {
		failpoint.At("fence")
	}
	candidates := make([][]candidate, len(edges)) // for each lane, the heads left to try
	for _, r := range replies {
		states, err := parseStates(r.Lanes)
		if err != nil {
			return nil, err
		}
		for i, s := range states {
			if s.End != nil {
				return nil, fmt.Errorf("lane %s is closed by a later seal: %w", s.End.Lane, ErrFenced)
			}
			if s.Head.Size > edges[i].Previous.Size {
				candidates[i] = append(candidates[i], candidate{s.Head, r.from})
			}
		}
	}
	heads := make([]audit.Head, len(edges))
	for i := range edges {
		heads[i] = edges[i].Previous
		slices.SortStableFunc(candidates[i], func(x, y candidate) int { return cmp.Compare(y.head.Size, x.head.Size) })
	}
	for {
		q, lanes := new(pb.Hold), []int(nil)
		for i, c := range candidates {
			if len(c) > 0 {
				q.Items = append(q.Items, &pb.Hold_Item{Head: audit.Marshal(&c[0].head), Source: uint32(c[0].source), Previous: audit.Marshal(&edges[i].Previous)})
				lanes = append(lanes, i)
			}
		}
		if len(lanes) == 0 {
			return heads, nil
		}
		replies, _ := b.askMajority(ctx, &pb.Question{Kind: &pb.Question_Hold{Hold: q}}, 2*shortTimeout, func(replies []reply) bool {
			for j := range lanes {
				if !b.isMajority(countStatus(replies, j, pb.HeadStatus_HELD)) {
					return false
				}
			}
			return true
		})
		for j, i := range lanes {
			switch {
			case b.isMajority(countStatus(replies, j, pb.HeadStatus_HELD)):
				heads[i], candidates[i] = candidates[i][0].head, nil
			case countStatus(replies, j, pb.HeadStatus_DIVERGED) > 0:
				candidates[i] = candidates[i][1:]
			default:
				return nil, ErrNoMajority
			}
		}
	}
}

// countStatus returns how many replies say h of an item.
func countStatus(replies []reply, item int, h pb.HeadStatus) (n int) {
	for _, r := range replies {
		if item < len(r.HeadStatuses) && r.HeadStatuses[item] == h {
			n++
		}
	}
	return n
}

// silences returns for how long each of a majority has not heard from each lane's writer.
// One replica's word is not enough: it may be the one that is cut off.
func (b *incarnation) silences(ctx context.Context, lanes []audit.LaneID) ([]time.Duration, error) {
	edges := make([]Edge, len(lanes))
	for i, id := range lanes {
		edges[i].Previous.Lane = id
	}
	replies, err := b.surveyMajority(ctx, edges)
	if err != nil {
		return nil, err
	}
	silent := make([]time.Duration, len(lanes))
	for i := range silent {
		least := slices.MinFunc(replies, func(x, y reply) int { return cmp.Compare(x.Lanes[i].SilentNs, y.Lanes[i].SilentNs) })
		silent[i] = time.Duration(least.Lanes[i].SilentNs)
	}
	return silent, nil
}

// surveyMajority returns a majority's reports on the lanes, each with one for every edge.
func (b *incarnation) surveyMajority(ctx context.Context, edges []Edge) ([]reply, error) {
	q := new(pb.Survey)
	for _, e := range edges {
		q.Items = append(q.Items, &pb.Survey_Item{Lane: wireID(e.Previous.Lane), Fence: e.Fence})
	}
	replies, err := b.askMajority(ctx, &pb.Question{Kind: &pb.Question_Survey{Survey: q}}, shortTimeout, nil)
	if i := slices.IndexFunc(replies, func(r reply) bool { return len(r.Lanes) != len(edges) }); i >= 0 {
		return nil, fmt.Errorf("replica %d answered for other lanes than it was asked about", replies[i].from)
	}
	return replies, err
}

// serveSurvey reports on lanes. A fence and the head that it stops at are one step.
func (b *incarnation) serveSurvey(q *pb.Survey, a *pb.Answer) error {
	for _, item := range q.Items {
		id := parseID(item.Lane)
		if err := checkID(id); err != nil {
			return err
		}
		l := wireState(b.logs.RaiseFlags(id, logstore.Flags{Fenced: item.Fence}))
		l.SilentNs = int64(b.silence(id))
		a.Lanes = append(a.Lanes, l)
	}
	return nil
}

// serveHold copies what it lacks of some heads, and says which it now has.
func (b *incarnation) serveHold(ctx context.Context, q *pb.Hold, a *pb.Answer) error {
	a.HeadStatuses = make([]pb.HeadStatus, len(q.Items))
	for _, source := range b.everyone() {
		var heads, previous []*audit.Head
		var items []int
		for i, item := range q.Items {
			if int(item.Source) != source {
				continue
			}
			head, err := parseHead(item.Head)
			if err != nil {
				return err
			}
			before, err := parseHead(item.Previous)
			if err != nil {
				return err
			}
			if before.Lane != head.Lane || before.Size > head.Size {
				return fmt.Errorf("the cut would lower lane %s", head.Lane)
			}
			heads, previous, items = append(heads, head), append(previous, before), append(items, i)
		}
		for j, status := range b.pullRecords(ctx, source, heads, catchingUp) {
			if status == pb.HeadStatus_HELD {
				if extends, _ := b.offer(previous[j], logstore.RecordRange{}); extends == pb.HeadStatus_DIVERGED {
					status = extends
				}
			}
			a.HeadStatuses[items[j]] = status
		}
	}
	return nil
}
