package lanes

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/tapseal/tapseal/internal/replica/lanes/logstore"
	pb "github.com/tapseal/tapseal/proto/lanepb"
)

// How long to wait for an answer. Running out of it is never taken for one.
const (
	shortTimeout    = 2 * time.Second
	transferTimeout = 10 * time.Second // for answers that move data
)

// A network carries questions between replicas. It is gRPC, or the simulation.
type network interface {
	// ask puts q to each of the given replicas at once, and yields the answers as they come.
	// It ends when all have answered or failed. A question may take effect at any later time.
	ask(ctx context.Context, to []int, q *pb.Question, timeout time.Duration) iter.Seq[reply]
}

// A reply is an answer whose Incarnations has one id for each replica.
type reply struct {
	from int
	*pb.Answer
}

func (b *incarnation) everyone() []int {
	all := make([]int, b.replicas)
	for i := range all {
		all[i] = i
	}
	return all
}

func (b *incarnation) others() []int { return slices.Delete(b.everyone(), b.me, b.me+1) }

func (b *incarnation) isMajority(n int) bool { return n > b.replicas/2 }

// ask is the network's, in this boot's name.
func (b *incarnation) ask(ctx context.Context, to []int, q *pb.Question, timeout time.Duration) iter.Seq[reply] {
	return b.net.ask(ctx, to, &pb.Question{Starting: !b.ready(), Kind: q.Kind}, timeout)
}

// askOne puts a question to one replica.
func (b *incarnation) askOne(ctx context.Context, to int, q *pb.Question, timeout time.Duration) (reply, error) {
	for r := range b.ask(ctx, []int{to}, q, timeout) {
		return r, nil
	}
	return reply{}, fmt.Errorf("replica %d did not answer", to)
}

// askMajority puts q to every replica, and returns as soon as the current replies are a majority of
// which enough, if given, is true. If that never happens, it returns them with ErrNoMajority.
func (b *incarnation) askMajority(ctx context.Context, q *pb.Question, timeout time.Duration, enough func([]reply) bool) (valid []reply, err error) {
	for range 3 {
		var all []reply
		for r := range b.ask(ctx, b.everyone(), q, timeout) {
			if !r.CaughtUp {
				continue
			}
			all = append(all, r)
			valid = dropStale(all)
			if b.isMajority(len(valid)) && (enough == nil || enough(valid)) {
				return valid, nil
			}
		}
		if len(valid) == len(all) {
			break // none was stale, so asking again at once would not help
		}
	}
	return valid, ErrNoMajority
}

// dropStale returns the replies that come from the latest boot that any of them has heard of.
func dropStale(replies []reply) []reply {
	var latest []uint64
	for _, r := range replies {
		latest = logstore.MergeIncarnations(latest, r.Incarnations)
	}
	return slices.DeleteFunc(slices.Clone(replies), func(r reply) bool { return r.Incarnations[r.from] < latest[r.from] })
}
