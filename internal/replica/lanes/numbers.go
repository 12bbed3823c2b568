package lanes

import (
	"slices"

	pb "github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/core/wire"
)

// This file keeps a replica's list of incarnation numbers, which goes out with each of its replies (rule 3 in doc.go).
//
// A number that is too low could let an acknowledgement outlive its disk. One that is too high keeps two replicas from
// counting together. So a replica takes another's number only from that replica itself, or from two others,
// unless half of the cluster is all that it can ask.

// registration returns the question by which a replica registers a number for itself.
func (env *environment) registration(replica int, number uint64) *pb.Question {
	numbers := make([]uint64, env.replicas)
	numbers[replica] = number
	return &pb.Question{Kind: &pb.Question_Hello{Hello: &pb.Hello{Incarnations: numbers}}}
}

// serveHello registers the number that the caller gives for itself, if it gives one.
func (inc *incarnation) serveHello(from int, q *pb.Hello, a *pb.Answer) {
	if from < len(q.Incarnations) {
		a.Prior = inc.raiseNumber(from, q.Incarnations[from])
	}
}

// raiseNumber raises a replica's number to at least n, and returns the list as it was before.
func (inc *incarnation) raiseNumber(replica int, n uint64) (prior []uint64) {
	inc.mu.Lock()
	defer inc.mu.Unlock()
	inc.raises[replica]++
	prior = inc.logStore.Metadata().Incarnations
	inc.logStore.SetIncarnation(replica, max(prior[replica], n))
	return prior
}

// learnNumbers is the part of catching up that restores the numbers which were registered with this replica.
func (inc *incarnation) learnNumbers(inventories []reply) {
	for _, r := range inventories {
		inc.raiseNumber(r.from, r.Incarnations[r.from])
	}
	for _, replica := range inc.others() {
		number := vouchedNumber(inventories, replica)
		if inc.areOnlyHalf(inventories) {
			number = highestNumber(inventories, replica)
		}
		inc.raiseNumber(replica, number)
	}
}

// areOnlyHalf reports whether the sources are half of an even cluster, so that just one of them may know what a majority was told.
func (inc *incarnation) areOnlyHalf(sources []reply) bool { return !inc.isMajority(len(sources)) }

// highestNumber returns the highest number that a source gives for a replica, since one that was registered with only half of the
// cluster may be known to no second. The limit keeps a liar from using the numbers up.
func highestNumber(sources []reply, replica int) uint64 {
	const limit = 1 << 16
	vouched, highest := vouchedNumber(sources, replica), uint64(0)
	for _, r := range sources {
		highest = max(highest, r.Incarnations[replica])
	}
	return vouched + min(highest-vouched, limit)
}

// vouchedNumber returns the highest number that two of the sources give for a replica.
//
// That is enough for a number that was registered with a majority that does not count its owner, since at most half of the disks are
// lost. So a replica that has lost it has two sources that have not, or the owner itself. The owner is then always a source, unless
// two sources have the number, and if it has lost the number too, it will register a higher one before it serves again.
func vouchedNumber(sources []reply, replica int) uint64 {
	numbers := make([]uint64, len(sources))
	for i, r := range sources {
		numbers[i] = r.Incarnations[replica]
	}
	return wire.Seconded(numbers)
}

// numberCorrector returns a function to call with each reply to a question that is asked afterwards.
//
// An attempt to catch up may register a number here and then fail, and its replica may later become ready under a lower
// one. The two replicas would never count together again. So a ready replica's own word replaces its number, unless
// it has registered since the question was asked, in which case the reply may be from before it restarted.
func (inc *incarnation) numberCorrector() func(reply) {
	inc.mu.Lock()
	defer inc.mu.Unlock()
	raises := slices.Clone(inc.raises)
	return func(r reply) {
		inc.mu.Lock()
		defer inc.mu.Unlock()
		if r.CaughtUp && inc.raises[r.from] == raises[r.from] {
			inc.logStore.SetIncarnation(r.from, r.Incarnations[r.from])
		}
	}
}
