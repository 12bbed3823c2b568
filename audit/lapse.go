package audit

import (
	"errors"
	"fmt"
	"time"

	"github.com/tapseal/tapseal/core/canon"
)

// This file has the statements behind a missed deadline. The operator can hand in an opening only through a tap, so
// its time runs only while some tap signs that a vault has fetched the draw and is in touch, and that the tap would
// take an opening: a [Standby]. Each replica times the operator's silence between those statements on its own clock, and
// signs a [Lapse] after a whole deadline of it. A [Reveal] that says "missed" carries the lapses of a majority.

// Window returns how long the operator may be silent about an epoch with the given number of samples. That is the
// policy's Deadline, or more in proportion if the epoch has more samples than usual.
func (p Policy) Window(samples int) time.Duration {
	stretch := max(1, float64(samples)/float64(p.Samples))
	return time.Duration(stretch * float64(p.Deadline.Duration))
}

// A tap sends each replica a [Standby] every StandbyEvery. One that comes more than StandbyWithin after the last is not
// prompt, and the time between the two does not count towards any deadline.
const (
	StandbyEvery  = 200 * time.Millisecond
	StandbyWithin = 2 * time.Second
)

// LongestUnfetched is how long the taps may offer a draw that no vault fetches, before its deadline runs all the same.
// The operator serves nothing for nearly all of that time, so it gains nothing by it, and a person has time to find the
// fault. The limit is there so that every challenge ends (P3).
const LongestUnfetched = 24 * time.Hour

// A Standby is a tap's statement to one replica, that it is offering some epochs' draws to the vaults, and that it
// reaches a majority of the replicas.
type Standby struct {
	Nonce   Hash   // from the replica's last reply to this tap, which shows that the statement is fresh
	Settled uint64 // the tap offers the draws of the epochs after Settled,
	Offered uint64 // up to and including Offered
	Waiting uint64 // the oldest epoch of which the tap holds an opening that a majority has yet to record, or 0
	// Unfetched says that no vault asked this tap about the draw of epoch Settled+1, in the tap's last whole second.
	Unfetched bool
	Signed
}

func (*Standby) kind() string             { return "standby" }
func (s *Standby) Verify(a *Accord) error { return a.checkSigned(s, s.Offered, Tap) }

func (s *Standby) body(c *canon.Coder) {
	s.Nonce.code(c)
	c.U64(&s.Settled)
	c.U64(&s.Offered)
	c.U64(&s.Waiting)
	c.Bool(&s.Unfetched)
}

// Offers reports whether the tap offers the given epoch's draw.
func (s *Standby) Offers(epoch uint64) bool { return s.Settled < epoch && epoch <= s.Offered }

// A Lapse is one replica's statement that it holds no opening for a challenge, and that its own clock has counted a
// whole deadline in which a tap was standing by and no opening came.
type Lapse struct {
	Epoch uint64
	Index uint32
	Signed
}

func (*Lapse) kind() string             { return "lapse" }
func (l *Lapse) Verify(a *Accord) error { return a.checkSigned(l, l.Epoch, Replica) }

func (l *Lapse) Key() string {
	return fmt.Sprintf("%slapse/%08d/%s", EpochPrefix(l.Epoch), l.Index, l.Signer)
}

func (l *Lapse) body(c *canon.Coder) {
	c.U64(&l.Epoch)
	c.U32(&l.Index)
}

// checkLapses verifies that a majority of replicas signed the lapse of a missed reveal's challenge.
func (r *Reveal) checkLapses(a *Accord) error {
	if len(r.Lapses) < a.Majority() {
		return fmt.Errorf("%d replicas signed that the deadline passed, and %d must", len(r.Lapses), a.Majority())
	}
	for i, signed := range r.Lapses {
		if i > 0 && r.Lapses[i-1].Signer >= signed.Signer {
			return errors.New("the lapses are repeated or out of order")
		}
		if err := (&Lapse{r.Epoch, r.Index, signed}).Verify(a); err != nil {
			return err
		}
	}
	return nil
}

// A ChallengeSet is a set of one epoch's challenges, with a bit for each index. The zero value is empty.
type ChallengeSet []byte

// Has reports whether the set holds a challenge.
func (s ChallengeSet) Has(index uint32) bool {
	return int(index/8) < len(s) && s[index/8]&(1<<(index%8)) != 0
}

// Add puts a challenge in the set.
func (s *ChallengeSet) Add(index uint32) {
	*s = append(*s, make([]byte, max(0, int(index/8)+1-len(*s)))...)
	(*s)[index/8] |= 1 << (index % 8)
}

// Within reports whether every challenge in s is in other too.
func (s ChallengeSet) Within(other ChallengeSet) bool {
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
		if epoch <= other.Settled || !ChallengeSet(other.Later[epoch]).Within(r.Later[epoch]) {
			return false
		}
	}
	return true
}
