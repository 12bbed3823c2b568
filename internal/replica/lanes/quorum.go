package lanes

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	pb "github.com/tapseal/tapseal/core/proto/lanepb"
)

// This file sends questions, which are one replica's requests to the others, and decides which replies count towards
// a quorum. A replica is identified by its index among the accord's replicas.

// How long to wait for an answer. A timeout is never taken to mean anything about what a replica holds.
const (
	shortTimeout    = 2 * time.Second
	transferTimeout = 10 * time.Second // for questions that move records or blobs
)

// A network carries questions between replicas. It is gRPC, or the simulation.
type network interface {
	// ask sends q to the given replicas in parallel, and yields their answers as they arrive. The sequence ends when
	// all have answered, failed or timed out. A question that was not answered may still take effect at any later time.
	ask(ctx context.Context, to []int, q *pb.Question, timeout time.Duration) iter.Seq[reply]
}

// A reply is an answer and its sender. Its Incarnations holds the latest incarnation number that the sender
// knows for each replica. The network has checked that the list has a number for every replica.
type reply struct {
	from int
	*pb.Answer
}

// everyone returns the indexes of all replicas, including this one.
func (inc *incarnation) everyone() []int {
	all := make([]int, inc.replicas)
	for i := range all {
		all[i] = i
	}
	return all
}

func (inc *incarnation) others() []int { return slices.Delete(inc.everyone(), inc.me, inc.me+1) }

func (inc *incarnation) isMajority(n int) bool { return n > inc.replicas/2 }

// ask sends q over the network, marked with whether this incarnation is still starting, that is, not ready.
// A replica that is starting itself answers only questions with that mark.
func (inc *incarnation) ask(ctx context.Context, to []int, q *pb.Question, timeout time.Duration) iter.Seq[reply] {
	return inc.net.ask(ctx, to, &pb.Question{Starting: !inc.ready(), Kind: q.Kind}, timeout)
}

// askOne puts a question to one replica.
func (inc *incarnation) askOne(ctx context.Context, to int, q *pb.Question, timeout time.Duration) (reply, error) {
	for r := range inc.ask(ctx, []int{to}, q, timeout) {
		return r, nil
	}
	return reply{}, fmt.Errorf("replica %d did not answer", to)
}

// askMajority sends q to every replica, and returns as soon as it has a quorum: the replies of a majority, all ready, that
// count together (see [pb.ConsistentSets]). If enough is not nil, it must also return true for those replies.
// It asks up to three times, if replies that do not count together spoil the quorum.
// If there is no quorum, askMajority returns the most replies that do count together, with ErrNoMajority.
func (inc *incarnation) askMajority(ctx context.Context, q *pb.Question, timeout time.Duration, enough func([]reply) bool) ([]reply, error) {
	var most []reply
	for range 3 {
		var all []reply
		most = nil
		for r := range inc.ask(ctx, inc.everyone(), q, timeout) {
			if !r.CaughtUp {
				continue
			}
			all = append(all, r)
			for set := range inc.consistentSets(all) {
				if inc.isMajority(len(set)) && set[len(set)-1] == r && (enough == nil || enough(set)) { // the others have been tried
					return set, nil
				}
				if len(set) > len(most) {
					most = set
				}
			}
		}
		if len(most) == len(all) {
			break // an immediate retry would not help
		}
	}
	return most, ErrNoMajority
}

// consistentSets yields each subset of the replies that count together, by rule 3 in doc.go. It keeps their order.
func (inc *incarnation) consistentSets(replies []reply) iter.Seq[[]reply] {
	incarnations := make([][]uint64, inc.replicas)
	for _, r := range replies {
		incarnations[r.from] = r.Incarnations
	}
	return func(yield func([]reply) bool) {
		for set := range pb.ConsistentSets(incarnations) {
			if !yield(slices.DeleteFunc(slices.Clone(replies), func(r reply) bool { return !set.Has(r.from) })) {
				return
			}
		}
	}
}
