package lanes

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/failpoint"
	pb "github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/lanes/logstore"
)

// This file finds an epoch's cut: the list of heads, one for each lane, at which the epoch ends. It uses two questions.
// A Survey asks a replica for the state of some lanes, and may fence them first. A Hold asks a replica to copy any
// records that it lacks under some heads. The methods named serve... are the answering side of those questions.

// An Edge is a request for one lane's head in an epoch's cut.
type Edge struct {
	Previous wire.Head // the lane's head in the last seal; only Lane is set if no seal has the lane yet
	Fence    bool      // fence the lane first, so that the seal can close it
	Forked   bool      // the tap is proved to have signed rival histories, so a seal may take a head below the highest

	Lacks *wire.Release // a release that is the reason for the fence, if the ledger does not have it
}

// A candidate is a head at which a lane might be cut, and the index of a replica that says that it holds the head's records.
type candidate struct {
	head   wire.Head
	source int
}

// cut implements Store.Cut, in two rounds. First it surveys a majority, and takes each lane's highest head.
// That majority overlaps every quorum that has committed records, so the head covers them. But that head may so far be on
// one replica alone. So in the second round, cut asks all replicas to hold it, and waits until a majority does.
//
// If a tap's key was cloned, replicas may hold different histories. The second round is then repeated with the
// lane's next highest head, until a majority can hold one. If none is left, the lane stays at its edge's Previous.
// So one tap cannot stop the sealing of the other lanes.
func (inc *incarnation) cut(ctx context.Context, edges []Edge) ([]wire.Head, error) {
	replies, err := inc.surveyMajority(ctx, edges)
	if err != nil {
		return nil, err
	}
	return inc.holdHighest(ctx, edges, replies, false)
}

// An unheldError says that no majority could copy the records of a head from the replica that claimed to hold them.
type unheldError struct{ candidate }

func (e unheldError) Error() string {
	return fmt.Sprintf("%v: replica %d did not give lane %s up to %d", ErrNoMajority, e.source, e.head.Lane, e.head.Size)
}

func (unheldError) Unwrap() error { return ErrNoMajority }

// holdHighest is the second round of cut. If forSeal is set, it goes below a lane's highest head only for an edge that is Forked.
func (inc *incarnation) holdHighest(ctx context.Context, edges []Edge, replies []reply, forSeal bool) ([]wire.Head, error) {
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
			if s.Head.Size <= edges[i].Previous.Size {
				continue
			}
			// A replica that holds a head's records does not look at the rest of it, so a liar could get a forged one into a seal.
			if s.Head.Lane == edges[i].Previous.Lane && inc.isGenuine(&s.Head) {
				candidates[i] = append(candidates[i], candidate{s.Head, r.from})
			} else if forSeal { // The seal cannot use this replica's report.
				return nil, unheldError{candidate{s.Head, r.from}}
			}
		}
	}
	heads := make([]wire.Head, len(edges))
	for i := range edges {
		heads[i] = edges[i].Previous
		slices.SortStableFunc(candidates[i], func(x, y candidate) int { return cmp.Compare(y.head.Size, x.head.Size) })
	}
	for {
		q := new(pb.Hold)
		var lanes []int // for each of the question's items, the index of its edge
		for i, c := range candidates {
			if len(c) > 0 {
				q.Items = append(q.Items, &pb.Hold_Item{
					Head:     wire.Marshal(&c[0].head),
					Source:   uint32(c[0].source),
					Previous: wire.Marshal(&edges[i].Previous),
				})
				lanes = append(lanes, i)
			}
		}
		if len(lanes) == 0 {
			return heads, nil
		}
		replies, _ := inc.askMajority(ctx, &pb.Question{Kind: &pb.Question_Hold{Hold: q}}, 2*shortTimeout, func(replies []reply) bool {
			for j := range lanes {
				if !inc.isMajority(countStatus(replies, j, pb.HeadStatus_HELD)) {
					return false
				}
			}
			return true
		})
		for j, i := range lanes {
			switch {
			case inc.isMajority(countStatus(replies, j, pb.HeadStatus_HELD)):
				heads[i], candidates[i] = candidates[i][0].head, nil
			case countStatus(replies, j, pb.HeadStatus_DIVERGED) > 0 && (!forSeal || edges[i].Forked):
				candidates[i] = candidates[i][1:]
			default:
				return nil, unheldError{candidates[i][0]}
			}
		}
	}
}

// countStatus returns how many replies to a Hold give the status h to the question's item with that index.
func countStatus(replies []reply, item int, h pb.HeadStatus) (n int) {
	for _, r := range replies {
		if item < len(r.HeadStatuses) && r.HeadStatuses[item] == h {
			n++
		}
	}
	return n
}

// silences implements Store.Silence. A tap that can commit is heard by a majority, which shares a replica with the
// majority that answers. So one replica that is cut off from the tap cannot make it look silent.
//
// With four or six replicas the two majorities share two. So it takes the second shortest silence, and one liar
// cannot make a dead tap look alive either. If the liar is one of those two, it could instead tip the balance against a
// live tap. So when only one replica claims to hear a tap, the replicas that did not answer get a moment to do so.
func (inc *incarnation) silences(ctx context.Context, lanes []wire.LaneID) (atLeast, atMost []time.Duration, _ error) {
	edges := make([]Edge, len(lanes))
	for i, id := range lanes {
		edges[i].Previous.Lane = id
	}
	q, nth := survey(0, edges), inc.accord().Overlap()-1
	q.GetSurvey().Routine = true
	replies := inc.poll(ctx, q, shortTimeout, func(replies []reply) bool { return inc.isMajority(len(replies)) })
	if !inc.isMajority(len(replies)) {
		return nil, nil, ErrNoMajority
	}
	shortest, second := nthSilences(replies, 0, shortestSilence), nthSilences(replies, nth, shortestSilence)
	if !slices.EqualFunc(shortest, second, func(x, y time.Duration) bool { return y-x < silencesAgreeWithin }) {
		all := inc.poll(ctx, q, stragglerTimeout, func([]reply) bool { return false })
		if len(all) > len(replies) {
			replies = all
		}
	}
	return nthSilences(replies, nth, shortestSilence), nthSilences(replies, nth, longestSilence), nil
}

func shortestSilence(l *pb.Lane) time.Duration { return time.Duration(max(0, l.SilentNs)) }

func longestSilence(l *pb.Lane) time.Duration {
	if l.Unheard {
		return math.MaxInt64
	}
	return shortestSilence(l)
}

// poll surveys the ready replicas until enough returns true for their replies, or no more come. It ignores incarnation numbers,
// so it proves nothing about what is durable.
func (inc *incarnation) poll(ctx context.Context, q *pb.Question, timeout time.Duration, enough func([]reply) bool) (replies []reply) {
	for r := range inc.ask(ctx, inc.everyone(), q, timeout) {
		if !r.CaughtUp || len(r.Lanes) != len(q.GetSurvey().Items) {
			continue
		}
		replies = append(replies, r)
		if enough(replies) {
			break
		}
	}
	return replies
}

// silencesAgreeWithin is how far apart two replicas' silences may be although both hear the tap, or neither does.
const silencesAgreeWithin = time.Second

// nthSilences returns, for each lane of a survey, the silence at index n when the replies' are sorted.
func nthSilences(replies []reply, n int, silence func(*pb.Lane) time.Duration) []time.Duration {
	nth := make([]time.Duration, len(replies[0].Lanes))
	for i := range nth {
		var all []time.Duration
		for _, r := range replies {
			all = append(all, silence(r.Lanes[i]))
		}
		slices.Sort(all)
		nth[i] = all[n]
	}
	return nth
}

// complying returns the replies to a survey that have a state for each of its edges, and every fence that those ask for.
func complying(replies []reply, edges []Edge) []reply {
	return slices.DeleteFunc(slices.Clone(replies), func(r reply) bool {
		return !slices.EqualFunc(r.Lanes, edges, func(l *pb.Lane, e Edge) bool { return l.Fenced || !e.Fence })
	})
}

// surveyMajority fences the lanes whose edges ask for it, and returns a majority's replies.
// Each reply has the state of one lane for every edge, in the edges' order.
func (inc *incarnation) surveyMajority(ctx context.Context, edges []Edge) ([]reply, error) {
	replies, err := inc.askMajority(ctx, survey(0, edges), shortTimeout, func(replies []reply) bool {
		return inc.isMajority(len(complying(replies, edges)))
	})
	return complying(replies, edges), err
}

// survey returns the question that asks about the edges' lanes, and for a report if epoch is not 0.
func survey(epoch uint64, edges []Edge) *pb.Question {
	q := &pb.Survey{Epoch: epoch}
	for _, e := range edges {
		item := &pb.Survey_Item{Lane: wireID(e.Previous.Lane), Fence: e.Fence}
		if e.Lacks != nil {
			item.Release = wire.Marshal(e.Lacks)
		}
		q.Items = append(q.Items, item)
	}
	return &pb.Question{Kind: &pb.Question_Survey{Survey: q}}
}

// serveSurvey reports the state of some lanes, and fences those that it is asked to, unless it sees no grounds (fence.go).
// Fencing a lane and reading its head are one atomic step, so no batch can slip in between.
func (inc *incarnation) serveSurvey(ctx context.Context, q *pb.Survey, a *pb.Answer) error {
	for _, item := range q.Items {
		if err := checkID(parseID(item.Lane)); err != nil {
			return err
		}
	}
	refused := inc.groundlessFences(ctx, q.Items)
	// The report is dated before the lanes are read, so that it covers whatever was committed before its epoch began.
	report := inc.beginReport(ctx, q.Epoch)
	surveyed := map[wire.LaneID]logstore.State{}
	for _, item := range q.Items {
		id := parseID(item.Lane)
		if q.Routine && report == nil {
			surveyed[id] = inc.logStore.Glance(id)
		} else {
			surveyed[id] = inc.logStore.RaiseFlags(id, logstore.Flags{Fenced: item.Fence && !refused[id]})
		}
		l := wireState(surveyed[id])
		if inc.mayBeSilent(id) {
			silence, unheard := inc.silence(id)
			l.SilentNs, l.Unheard = int64(silence), unheard
		}
		a.Lanes = append(a.Lanes, l)
	}
	if report != nil {
		a.Report = inc.finishReport(report, surveyed)
	}
	return nil
}

// serveHold copies the records that this replica lacks under some heads, and reports which heads it then holds.
// Each item names the replica to copy from, and the lane's head in the previous seal. A head that does not extend
// that previous one is reported as diverged.
func (inc *incarnation) serveHold(ctx context.Context, q *pb.Hold, a *pb.Answer) error {
	a.HeadStatuses = make([]pb.HeadStatus, len(q.Items))
	for _, source := range inc.everyone() {
		var heads, previous []*wire.Head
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
		for j, status := range inc.pullRecords(ctx, source, heads, catchingUp) {
			if status == pb.HeadStatus_HELD {
				if extends, _ := inc.offer(previous[j], logstore.RecordRange{}); extends == pb.HeadStatus_DIVERGED {
					status = extends
				}
			}
			a.HeadStatuses[items[j]] = status
		}
	}
	return nil
}
