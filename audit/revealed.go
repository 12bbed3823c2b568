package audit

import "time"

// RevealWindow returns how long the operator may be silent about an epoch with the given number of samples. That is the
// policy's Deadline, or more in proportion if the epoch has more samples than usual.
func RevealWindow(p Policy, samples int) time.Duration {
	stretch := max(1, float64(samples)/float64(p.Samples))
	return time.Duration(stretch * float64(p.Deadline.Duration))
}

// LongestUnfetched is how long the taps may offer a draw that no vault fetches, before its deadline runs all the same.
// The operator serves nothing for nearly all of that time, so it gains nothing by it, and a person has time to find the
// fault. The limit is there so that every challenge ends (P3).
const LongestUnfetched = 24 * time.Hour

// within reports whether every challenge in s is in other too.
func within(s ChallengeSet, other ChallengeSet) bool {
	for i, bits := range s {
		if i < len(other) {
			bits &^= other[i]
		}
		if bits != 0 {
			return false
		}
	}
	return true
}

// Revealed is one replica's memory of the valid reveals that it has seen.
//
// A challenge can have both a valid miss and a valid opening, since a tap may post one after the lapses were signed. An
// honest ledger keeps only the first, but a liar can show either. So each replica remembers which it saw first, and a
// checker votes only on the one that a majority remembers. Two majorities of four or six share an honest replica, so
// no challenge gets votes on both.
type Revealed struct {
	Archived uint64            // up to this epoch, the replica no longer knows which challenges were missed
	Settled  uint64            // up to this epoch, it has seen a reveal for every challenge
	Later    map[uint64][]byte // for each epoch after Settled, the ChallengeSet of those for which it has seen one
	Missed   map[uint64][]byte // for each epoch after Archived, the ChallengeSet of those whose first reveal was a miss
}

// Has reports whether the replica has seen a reveal for the challenge.
func (r Revealed) Has(epoch uint64, index uint32) bool {
	return epoch <= r.Settled || ChallengeSet(r.Later[epoch]).Has(index)
}

// Confirms reports whether a vote is on the kind of reveal, a miss or an opening, that the replica saw first. It does not
// matter which opening, because all that a tap signs match the same commitment.
func (r Revealed) Confirms(v *Vote) bool {
	onMiss := v.Blob == Hash{}
	return v.Epoch > r.Archived && r.Has(v.Epoch, v.Index) && ChallengeSet(r.Missed[v.Epoch]).Has(v.Index) == onMiss
}

// Covers reports whether r has every reveal that other has, up to the given epoch.
func (r Revealed) Covers(other Revealed, last uint64) bool {
	for epoch := r.Settled + 1; epoch <= last; epoch++ {
		if epoch <= other.Settled || !within(ChallengeSet(other.Later[epoch]), r.Later[epoch]) {
			return false
		}
	}
	return true
}
