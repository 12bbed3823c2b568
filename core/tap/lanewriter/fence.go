package lanewriter

import "time"

// A lane that ends counts as a restart against the operator. This file keeps one lying replica, of four or six, from ending
// a healthy lane by way of its tap. The replicas' side is internal/replica/lanes/fence.go.

// keepAliveAfter is how long a replica that holds everything is left without a message while the lane waits for others.
const keepAliveAfter = 250 * time.Millisecond

// count returns how many replicas satisfy is.
func (s *Sender) count(is func(*follower) bool) (n int) {
	for i := range s.replicas {
		if is(&s.replicas[i]) {
			n++
		}
	}
	return n
}

func (s *Sender) isMajority(n int) bool { return n > len(s.replicas)/2 }

// idle reports whether the replica owes no answer.
func (f *follower) idle() bool { return f.inFlight == 0 && !f.probing }

// believesFence decides, each time that a replica says that the lane is fenced, whether to give the lane up.
//
// Of two replicas that say so, one is honest. A single one may be honest too, if the tap came back while its lane was
// being fenced. But then the tap has almost always noticed its own absence. If it has not, it goes on with the other
// replicas, until so many of those stop answering that only a new lane could have a majority.
func (s *Sender) believesFence(now time.Duration) bool {
	overlap := 2*(len(s.replicas)/2+1) - len(s.replicas) // as in [wire.Accord.Overlap]
	if s.lapsed || s.count(func(f *follower) bool { return f.fenced }) >= overlap {
		return true
	}
	left := s.count(func(f *follower) bool { return !f.fenced && (f.idle() || now-f.answeredAt < redialAfter) })
	return !s.isMajority(left) && s.Err(now) == ErrNoMajority
}

// noteLapse is called just before an answer is counted. It notes whether a majority may have found the tap silent.
func (s *Sender) noteLapse(now time.Duration) {
	unheard := s.count(func(f *follower) bool { return now-f.answeredAt >= s.limits.Silence-keepAliveAfter })
	s.lapsed = s.lapsed || s.isMajority(unheard)
}

// owesKeepAlive reports whether to send the latest head again to a replica that holds it already.
//
// A tap signs no more batches while it cannot commit, so such a replica would find it silent. That is right if the tap is cut
// off from a majority. It is wrong if a majority answers but does not take the records, which a liar can bring about.
// Asking again also replaces answers that do not count together, because a replica has restarted between them.
//
// A tap that has stood still also sends one at once, since it may stand still again before its next record is due.
func (s *Sender) owesKeepAlive(f *follower, now time.Duration) bool {
	waits := now-f.answeredAt >= keepAliveAfter && s.committed < s.signed()
	return f.idle() && (waits || f.neglected) && s.majorityAnswers(now)
}

// majorityAnswers reports whether a majority of the replicas has answered lately or owes no answer, whatever they said.
func (s *Sender) majorityAnswers(now time.Duration) bool {
	return s.isMajority(s.count(func(f *follower) bool { return f.idle() || now-f.answeredAt < 2*keepAliveAfter }))
}
