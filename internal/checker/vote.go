package checker

import (
	"errors"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/canon"
	"github.com/tapseal/tapseal/internal/link"
)

// A job is all that a replayer learns about a challenge. It lacks the claimed text, token lengths
// and final state, so a replayer can arrive at the committed hashes only by doing the work.
type job struct {
	exchange link.Exchange
	model    audit.Hash
	steps    link.Steps // every length is 0
	ending   audit.Ending
}

func newJob(o *link.Opening) *job {
	j := &job{exchange: o.Exchange, model: o.Answer.Model, ending: o.Answer.Ending}
	for i := range o.Answer.Steps.Len() {
		batch, _ := o.Answer.Steps.At(i)
		j.steps = j.steps.Append(batch, 0)
	}
	return j
}

func (j *job) code(c *canon.Coder) {
	j.exchange.Code(c)
	c.Fixed(j.model[:])
	c.Bytes((*[]byte)(&j.steps))
	canon.Enum(c, &j.ending, audit.Unavailable)
}

// A result is what a replay gave: the hashes of an honest answer, or that there is none.
type result struct {
	impossible     bool
	text, metadata audit.Hash
}

// judge decides a challenge whose reveal names the blob. The record must be proved to hold the sample.
//
// The reason depends on nothing but the accord, the sample, the record and the blob, so honest
// checkers agree whenever they run. Whatever the operator put in the blob ends in a reason.
// An error is the checker's own fault, and never a vote.
func judge(a *audit.Accord, secret audit.Key, sample audit.Sample, record *audit.Record, blob []byte, replay func(*job) (result, error)) (audit.Reason, error) {
	opening, err := link.DecryptOpening(a, secret, sample, blob)
	switch {
	case errors.Is(err, link.ErrBadBlob):
		return audit.BadOpening, nil
	case err != nil:
		return audit.Undecided, err
	case !opening.Opens(a, sample, record):
		return audit.BadOpening, nil
	}
	if digest, ok := a.At(sample.Epoch).Model(opening.Exchange.Model); !ok || digest != opening.Answer.Model {
		return audit.UndeclaredModel, nil
	}
	text, metadata := opening.Hashes(a)
	replayed, err := replay(newJob(opening))
	switch {
	case err != nil:
		return audit.Undecided, err
	case replayed.impossible:
		return audit.ImpossibleMetadata, nil
	case replayed.text != text:
		return audit.TextDiffers, nil
	case replayed.metadata != metadata:
		return audit.MetadataDiffers, nil
	}
	return audit.Replayed, nil
}
