package evidence

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// An Ending is the verdict on which the replicas decide for a challenge.
type Ending struct {
	Index   uint32
	Verdict Reason
}

// An EndingList is the value of a slot of [Endings], in the order of the challenges.
type EndingList []Ending

func (l *EndingList) code(c *canon.Coder) {
	canon.List(c, (*[]Ending)(l), func(e *Ending, c *canon.Coder) {
		c.U32(&e.Index)
		canon.Enum(c, &e.Verdict, LastReason)
		c.Require(e.Verdict != Undecided, "an ending needs a verdict")
	})
}

// Marshal returns the list's encoding.
func (l EndingList) Marshal() []byte { return canon.Encode(l.code) }

// ParseEndings reverses [EndingList.Marshal].
func ParseEndings(data []byte) (l EndingList, err error) {
	err = canon.Decode(data, l.code)
	return l, err
}

// markEnded sets [Challenge.Ended] in a bundle that has just been decoded.
func (b *Bundle) markEnded() {
	for i := range b.Endings {
		list, _ := ParseEndings(b.Endings[i].Value) // verifyEndings refuses whatever is skipped here.
		for _, e := range list {
			if uint64(e.Index) < uint64(len(b.Challenges)) {
				b.Challenges[e.Index].Ended = true
			}
		}
	}
}

// verifyEndings checks a bundle's certificates of endings, and that its verified votes give the same verdicts.
func (b *Bundle) verifyEndings(a *wire.Accord) error {
	ended := make([]bool, len(b.Challenges))
	for i := range b.Endings {
		f := &b.Endings[i]
		if !f.Cosigned || f.Slot != (Slot{Endings, b.Published.Seal.Epoch, uint64(i)}) {
			return errors.New("a certificate is out of order, or of something else")
		}
		list, err := ParseEndings(f.Value)
		if err := cmp.Or(f.Verify(a), err); err != nil {
			return err
		}
		for _, e := range list {
			if uint64(e.Index) >= uint64(len(ended)) || Verdict(b.Challenges[e.Index].Votes) != e.Verdict {
				return fmt.Errorf("challenge %d ended as %s, and lacks two such votes", e.Index, e.Verdict)
			}
			ended[e.Index] = true
		}
	}
	for i := range ended {
		if b.Challenges[i].Ended != ended[i] {
			return fmt.Errorf("challenge %d is wrongly marked", i)
		}
	}
	return nil
}

// GiveUpAfter returns the policy's GiveUp, or its default.
func GiveUpAfter(p wire.Policy) time.Duration { return cmp.Or(p.GiveUp.Duration, 24*time.Hour) }

// MayGiveUp reports whether checkers may vote [NotReplayable] in an epoch, once a later one is sealed.
func MayGiveUp(a *wire.Accord, epoch, sealed uint64) bool {
	return Between(a, epoch, sealed) >= GiveUpAfter(a.InForce(sealed).Policy)
}

// MustErase reports whether the term for which vaults keep an epoch's failed samples is over, once a later one is
// settled. If the parties have agreed on no term, as in accords from before there was one, it never is.
func MustErase(a *wire.Accord, epoch, settled uint64) bool {
	term := a.InForce(settled).Policy.KeepFailed.Duration
	return term > 0 && Between(a, epoch, settled) >= term
}

// Between adds up the intended lengths of the epochs after one, up to and including the last. Every node gets the same
// result, whatever its clock says, and an outage adds nothing.
func Between(a *wire.Accord, epoch, last uint64) (sum time.Duration) {
	for last > epoch {
		terms, first := a.At(last), epoch+1
		if m := terms.LastAmendment(); m != nil {
			first = max(first, m.From)
		}
		length := a.InForce(last).Policy.Epoch.Duration
		epochs := min(last-first+1, uint64((1<<63-1)/length))
		sum, last = SaturatingAdd(sum, time.Duration(epochs)*length), first-1
	}
	return sum
}
