package model

import (
	"context"
	"errors"
	"fmt"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/link"
)

// ErrImpossible means that no honest engine could have written the metadata. The fault is the operator's,
// so a retry will not help.
var ErrImpossible = errors.New("impossible metadata")

// longestAnswer is the most tokens that any accord allows.
const longestAnswer = 32768

// Replay returns, as one piece, what an honest engine would have emitted for x if it had used the batch
// sizes in steps and then stopped for the given reason. There is one step for each token. Pass the reason
// audit.Open to replay the start of an answer that had not finished at that point.
//
// Replay takes the batch sizes on the operator's word. It also accepts a reason of Cancelled or Aborted,
// since an operator may always abort an answer. It computes everything else, so a false claim shows as a
// difference in the hashes. For example, if the operator claims Stop after five tokens where the model
// would have continued, the result says Open.
//
// The work is bounded by the request's limit on tokens, whatever the steps say. The only errors are
// [ErrImpossible] and the context's.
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

// possible returns an error if no honest engine could have reported these steps and this reason for x.
func possible(x *link.Exchange, steps link.Steps, reason audit.FinishReason) error {
	switch {
	case len(steps)%link.StepSize != 0:
		return errors.New("part of a step")
	case steps.Len() > int(min(x.MaxTokens, longestAnswer)):
		return errors.New("more tokens than the request allows")
	case reason > audit.Aborted:
		return errors.New("a finish reason that no engine gives")
	}
	for i := range steps.Len() {
		if batch, _ := steps.At(i); batch < 1 || batch > MaxBatch {
			return errors.New("a batch size out of range")
		}
	}
	return nil
}
