package wire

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

// A tap sends each replica a [Standby] every StandbyEvery. One that comes more than StandbyWithin after the last is not
// prompt, and the time between the two does not count towards any deadline.
const (
	StandbyEvery  = 200 * time.Millisecond
	StandbyWithin = 2 * time.Second
)

// A Standby is a tap's statement to one replica, that it is offering some epochs' draws to the vaults, and that it
// reaches a majority of the replicas.
type Standby struct {
	Nonce   Hash   // from the replica's last reply to this tap, which shows that the statement is fresh
	Settled uint64 // the tap offers the draws of the epochs after Settled,
	Offered uint64 // up to and including Offered
	Waiting uint64 // the oldest epoch of which the tap holds an opening that a majority has yet to record, or 0
	// Unfetched says that no vault asked this tap about the draw of epoch Settled+1, in the tap's last whole second.
	Unfetched bool
	// GivenUp says that in that second a vault declared that it will open nothing more of this epoch or an earlier one. It is 0 if none did.
	GivenUp uint64
	Signed
}

func (*Standby) Kind() string             { return "standby" }
func (s *Standby) KeyEpoch() uint64       { return s.Offered }
func (s *Standby) Verify(a *Accord) error { return a.CheckSigned(s) }

func (s *Standby) Body(c *canon.Coder) {
	s.Nonce.Code(c)
	c.U64(&s.Settled)
	c.U64(&s.Offered)
	c.U64(&s.Waiting)
	c.Bool(&s.Unfetched)
	c.U64(&s.GivenUp)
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

func (*Lapse) Kind() string             { return "lapse" }
func (l *Lapse) KeyEpoch() uint64       { return l.Epoch }
func (l *Lapse) Verify(a *Accord) error { return a.CheckSigned(l) }

func (l *Lapse) Key() string {
	return fmt.Sprintf("%slapse/%08d/%s", EpochPrefix(l.Epoch), l.Index, l.Signer)
}

func (l *Lapse) Body(c *canon.Coder) {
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
