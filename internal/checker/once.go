package checker

import (
	"context"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
)

// A lying replica can offer a checker a challenge again, after its engine has become better or worse. If the checker
// both gave that up and judged it, the liar could choose between two verdicts. So wherever it may have given up, a
// checker first asks a majority how it has voted, and stands by that.

// rememberedEpochs bounds [ownVotes].
const rememberedEpochs = 32

// ownVotes caches a checker's votes in the epochs that it may give up. It is not safe for concurrent use.
type ownVotes struct {
	ledger  *ledger.Client
	sealed  uint64 // the last epoch that is known to be sealed; 0 until a majority has said
	byEpoch map[uint64]map[uint32]*evidence.Vote
}

// standBy returns the vote to send in v's place, which is v unless the checker has voted otherwise. After an error,
// nothing may be sent.
func (o *ownVotes) standBy(ctx context.Context, v *evidence.Vote) (_ *evidence.Vote, err error) {
	if o.sealed == 0 {
		if o.sealed, err = o.ledger.LastSealed(ctx); err != nil {
			return nil, err
		}
	}
	o.sealed = max(o.sealed, o.ledger.Self.Epoch()-1)
	if !mayHaveGivenUp(o.ledger.Self.Accord(), v.Epoch, o.sealed) {
		return v, nil
	}
	if o.byEpoch[v.Epoch] == nil {
		saved, err := o.ledger.OwnVotes(ctx, v.Epoch)
		if err != nil {
			return nil, err
		}
		if len(o.byEpoch) == rememberedEpochs {
			clear(o.byEpoch)
		}
		o.byEpoch[v.Epoch] = saved
	}
	cast := o.byEpoch[v.Epoch]
	if cast[v.Index] == nil {
		cast[v.Index] = v
	}
	return cast[v.Index], nil
}

// sort applies [ownVotes.standBy] to some votes. It returns those to send, and those that must wait because of err.
func (o *ownVotes) sort(ctx context.Context, votes []wire.Fact) (send, wait []wire.Fact, err error) {
	failed := map[uint64]bool{}
	for _, f := range votes {
		v := f.(*evidence.Vote)
		if failed[v.Epoch] {
			wait = append(wait, v)
		} else if kept, failure := o.standBy(ctx, v); failure != nil {
			wait, failed[v.Epoch], err = append(wait, v), true, failure
		} else {
			send = append(send, kept)
		}
	}
	return send, wait, err
}

// mayHaveGivenUp is like [evidence.MayGiveUp], but stays true if an amendment makes the term longer.
func mayHaveGivenUp(a *wire.Accord, epoch, sealed uint64) bool {
	since := evidence.Between(a, epoch, sealed)
	for terms := range a.Since(epoch) {
		if since >= evidence.GiveUpAfter(terms.Own().Policy) {
			return true
		}
	}
	return false
}
