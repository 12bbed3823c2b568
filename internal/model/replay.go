package model

import (
	"context"
	"errors"
	"fmt"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/link"
)

// ErrImpossible means that no honest engine could have written the metadata.
// It is the operator's doing, so replaying again will not help.
var ErrImpossible = errors.New("impossible metadata")

// longestAnswer is the most tokens that any accord allows.
const longestAnswer = 32768

// Replay returns, as one piece, what an honest engine would have emitted for x
// had it used the batch sizes in steps, and stopped there with the given ending.
// The ending is Open for an answer that had got only that far.
//
// Of the operator's claims it takes only the batch sizes and, since it may
// always cut an answer short, Cancelled or Aborted. Everything else in the
// result is computed, so a false claim shows as a difference in the hashes.
// The work is bounded by the request, whatever the steps say, and the error is
// either ErrImpossible or the context's.
func (m *Model) Replay(ctx context.Context, x *link.Exchange, steps link.Steps, reason audit.FinishReason) (*link.Piece, error) {
	if err := possible(x, steps, reason); err != nil {
		return nil, fmt.Errorf("%w: %s", ErrImpossible, err)
	}
	s := m.Begin(x)
	p := &link.Piece{Exchange: x.Number, Model: m.digest, Steps: make(link.Steps, 0, len(steps))}
	for i := 0; i < steps.Len() && s.Finish() == audit.Open; i++ {
		if i%256 == 0 && ctx.Err() != nil {
			return nil, ctx.Err()
		}
		batch, _ := steps.At(i)
		s.Next(batch).AppendTo(p, batch)
	}
	p.Finish = reason
	if reason == audit.Stop || reason == audit.Length {
		p.Finish = s.Finish()
	}
	if p.Finish != audit.Open {
		p.State = s.State()
	}
	return p, nil
}

func possible(x *link.Exchange, steps link.Steps, reason audit.FinishReason) error {
	switch {
	case len(steps)%link.StepSize != 0:
		return errors.New("part of a step")
	case steps.Len() > int(min(x.MaxTokens, longestAnswer)):
		return errors.New("more tokens than the request allows")
	case reason > audit.Aborted:
		return errors.New("not an ending that an answer can have")
	}
	for i := range steps.Len() {
		if batch, _ := steps.At(i); batch < 1 || batch > MaxBatch {
			return errors.New("a batch size out of range")
		}
	}
	return nil
}
