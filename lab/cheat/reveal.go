package cheat

import (
	"bytes"
	"context"
	"reflect"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/canon"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/model"
	"github.com/tapseal/tapseal/internal/node"
	"github.com/tapseal/tapseal/internal/operator/vault"
	"github.com/tapseal/tapseal/link"
)

// This file has the vault's cheats. When an exchange is drawn for checking (a challenge), a vault must hand in
// its opening by a deadline. The opening holds the request, the answer, and the batch size at each step of
// the model. A tap posts it only if it matches the committed hashes, and the checkers then replay it.

// Reveal returns the hook for the vault self, or nil if there are no cheats. The hook receives a challenge's
// true opening, and returns the opening to post, or nil to post none. The hook's context ends when the epoch
// is settled: each of its challenges has been revealed or has missed the deadline.
func (s Set) Reveal(self *node.Self) func(context.Context, vault.Challenge, *link.Opening) *link.Opening {
	if len(s) == 0 {
		return nil
	}
	client := ledger.New(self)
	return func(settled context.Context, c vault.Challenge, o *link.Opening) *link.Opening {
		sample, m := c.Sample, model.Named(o.Exchange.Model)
		// One opening answers all the samples of its commitment, so a cheat must treat those alike.
		switch {
		case s.hits(Leak, sample.Epoch, c.Record.Digest):
			return withSecret(o)
		case s.hits(Withhold, sample.Epoch, c.Record.Digest):
			return nil
		case s.hits(Late, sample.Epoch, c.Record.Digest):
			context.AfterFunc(settled, func() { postLate(self, client, sample, o) })
			return nil
		case m != nil && s.hits(Forge, sample.Epoch, c.Record.Digest):
			return forge(m, o)
		case m != nil && s[Refit] > 0:
			return refit(m, o)
		}
		return o
	}
}

// postLate hands in a true opening after its deadline, and logs whether a tap accepted it.
func postLate(self *node.Self, client *ledger.Client, sample audit.Sample, o *link.Opening) {
	blob := canon.Encode(link.Join(map[uint32]*link.Opening{sample.Index: o}).Code)
	err := client.HandIn(context.Background(), sample.Epoch, time.Minute, blob)
	self.Log.Info("posted an opening late", "epoch", sample.Epoch, "index", sample.Index, "accepted", err == nil, "error", err)
}

// forge returns the opening of an exchange that never took place. It would pass a replay, but it does not
// match the hashes that the tap committed.
func forge(m *model.Model, o *link.Opening) *link.Opening {
	forged := *o
	forged.Exchange.Prompt = link.AppendMessage(nil, link.User, []byte("An innocent question."))
	forged.Answer = *generate(m, &forged.Exchange, nil)
	return &forged
}

// refit looks for batch sizes under which the declared model gives an answer's text. (The batch size changes
// the model's rounding, and so can change its tokens.) If it finds some, it returns an opening that would
// pass a replay. That opening is still caught, because the tap committed the real batch sizes before the
// draw.
func refit(m *model.Model, o *link.Opening) *link.Opening {
	replay := func(steps link.Steps) *link.Piece {
		p, _ := m.Replay(context.Background(), &o.Exchange, steps, o.Answer.Finish)
		return p
	}
	if reflect.DeepEqual(replay(o.Answer.Steps), &o.Answer) {
		return o
	}
	budget := 200 * o.Answer.Steps.Len()
	if steps, ok := fit(m.Begin(&o.Exchange), o.Answer.Text, nil, &budget); ok {
		if p := replay(steps); p != nil {
			return &link.Opening{Exchange: o.Exchange, Answer: *p, Leaves: o.Leaves}
		}
	}
	return o
}

// fit searches depth first for batch sizes with which s generates text, and returns them appended to steps.
// It gives up when it has generated budget tokens.
func fit(s *model.Sequence, text []byte, steps link.Steps, budget *int) (link.Steps, bool) {
	if len(text) == 0 {
		return steps, true
	}
	for _, batch := range []int{1, 4, 32} { // one size for each way in which the model can round its sums
		*budget--
		if *budget < 0 {
			break
		}
		next := model.Clone(s)
		word := next.Next(batch).Text()
		if rest, ok := bytes.CutPrefix(text, []byte(word)); ok {
			if found, ok := fit(next, rest, steps.Append(batch, len(word)), budget); ok {
				return found, true
			}
		}
	}
	return nil, false
}
