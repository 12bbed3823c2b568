package replica

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/tapseal/tapseal/core/parallel"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/ledgertime"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/proto/ballotpb"
)

// ballotAccess lets only replicas call a voter.
var ballotAccess = rpc.Access{
	ballotpb.Ballots_Latest_FullMethodName: {wire.Replica},
	ballotpb.Ballots_Close_FullMethodName:  {wire.Replica},
	ballotpb.Ballots_Vote_FullMethodName:   {wire.Replica},
	ballotpb.Ballots_Lead_FullMethodName:   {wire.Replica},

	ballotpb.Ballots_CloseAll_FullMethodName:      {wire.Replica},
	ballotpb.Ballots_CosignBacklog_FullMethodName: {wire.Replica},
}

// A voter answers the calls in proto/ballotpb/ballot.proto, which ballots.go makes. It answers Latest and Close also
// while this replica is starting, since the caller may be too.
type voter struct {
	ballotpb.UnimplementedBallotsServer
	*decider
	copying   *sleep.Mutex // if set, the slots of one call take turns to catch up
	forItself bool         // the caller is this replica, whoever's call ctx is from
}

func (v voter) caller(ctx context.Context) string {
	if v.forItself {
		return v.self.Name
	}
	return rpc.Caller(ctx).Name
}

// catchUp copies the caller's facts, if a slot is still ahead of this replica.
func (v voter) catchUp(ctx context.Context, slot evidence.Slot) error {
	if v.copying != nil {
		v.copying.Lock()
		defer v.copying.Unlock()
	}
	if state := v.local(); v.forItself || state.IsDecided(slot) || state.NextSlot(slot.Matter, slot.Epoch) == slot {
		return nil
	}
	if _, err := v.copier.copyPeer(ctx, v.caller(ctx), 0); err != nil {
		return fmt.Errorf("copying the caller's facts: %v", err)
	}
	return nil
}

// proposalIn decodes a call's proposal, if this replica may take part in its slot.
func (v voter) proposalIn(ctx context.Context, data []byte) (*evidence.Certificate, error) {
	proposal := new(evidence.Certificate)
	if err := cmp.Or(v.guard.checkMaySign(), wire.Unmarshal(data, proposal)); err != nil {
		return nil, err
	}
	return proposal, v.catchUp(ctx, proposal.Slot)
}

func (v voter) Latest(context.Context, *ballotpb.Empty) (*ballotpb.Round, error) {
	return &ballotpb.Round{Number: v.local().LatestRound()}, nil
}

func (v voter) Close(ctx context.Context, req *ballotpb.Closing) (*ballotpb.Tally, error) {
	lock, err := v.close(ctx, req)
	if err != nil {
		return nil, err
	}
	return lock, toStatus(v.store.Sync())
}

func (v voter) CloseAll(ctx context.Context, req *ballotpb.Closings) (*ballotpb.Tallies, error) {
	if len(req.Closings) > quorum.MaxBatch {
		return nil, toStatus(errBatch)
	}
	v.copying = new(sleep.Mutex)
	locks, errs := make([]*ballotpb.Tally, len(req.Closings)), make([]error, len(req.Closings))
	parallel.Each(req.Closings, func(i int, one *ballotpb.Closing) { locks[i], errs[i] = v.close(ctx, one) })
	return &ballotpb.Tallies{Tallies: locks}, cmp.Or(cmp.Or(errs...), toStatus(v.store.Sync()))
}

// close first lets the rounds run out, or a liar could cut each one short. It need not if the slot has no proposal,
// and cannot if ledger time stands still, as it may until the caller has started.
func (v voter) close(ctx context.Context, req *ballotpb.Closing) (*ballotpb.Tally, error) {
	var named evidence.Certificate
	if err := wire.Unmarshal(req.Slot, &named); err != nil {
		return nil, toStatus(rejected(err))
	}
	slot, before := named.Slot, v.local().Closable(req.Before)
	if err := v.catchUp(ctx, slot); err != nil {
		return nil, toStatus(err)
	}
	for ticking := true; ticking; {
		ticked, state := v.clock.Changed(), v.local()
		if state.HasBegun(slot, before) || !state.HasProposal(slot) {
			break
		}
		select {
		case <-ticked:
		case <-time.After(ledgertime.Stall):
			ticking = false
		case <-ctx.Done():
			return nil, toStatus(ctx.Err())
		}
	}
	v.change(func(state rules.State) kv.Txn { return state.Close(slot, before) })
	reply := &ballotpb.Tally{Tally: v.local().Lock(slot).Marshal()}
	if proposal := v.local().Proposal(slot); proposal != nil && req.Before == 0 {
		reply.Proposal = wire.Marshal(proposal)
	}
	return reply, nil
}

// Vote waits for the round to begin here too. Its commit point is the sync: a ballot that a crash loses was never sent.
func (v voter) Vote(ctx context.Context, req *ballotpb.Motion) (*ballotpb.Ballot, error) {
	proposal, err := v.proposalIn(ctx, req.Proposal)
	if err != nil {
		return nil, toStatus(err)
	}
	step, shown := rules.Step(req.Step), rules.ParseTally(req.Shown)
	if !v.awaitTime(ctx, func(state rules.State) bool { return state.HasBegun(proposal.Slot, step.Round()) }) {
		return nil, toStatus(ctx.Err())
	}
	var ballot *rules.Ballot
	v.change(func(state rules.State) (change kv.Txn) {
		ballot, change, err = state.Vote(v.caller(ctx), step, proposal, shown)
		return change
	})
	if err == nil {
		err = v.store.Sync()
	}
	if err != nil {
		return nil, toStatus(err)
	}
	return &ballotpb.Ballot{Ballot: wire.Marshal(ballot)}, nil
}

// Lead runs a round once for all who ask at the same time. None of them can end it by hanging up.
func (v voter) Lead(ctx context.Context, req *ballotpb.Leading) (*ballotpb.Tally, error) {
	proposal, err := v.proposalIn(ctx, req.Proposal)
	if err == nil {
		err = v.noteProposal(proposal)
	}
	if err != nil {
		return nil, toStatus(err)
	}
	slot, round := proposal.Slot, req.Round
	if !v.awaitTime(ctx, func(state rules.State) bool { return state.HasBegun(slot, round) }) {
		return nil, toStatus(ctx.Err())
	}
	if state := v.local(); state.Leader(round) != v.self.Name || state.HasBegun(slot, round+1) {
		return nil, toStatus(fmt.Errorf("round %d is over, or another replica's", round))
	}
	led := v.leading.DoChan(fmt.Sprint(slot, round), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 3*rpc.AnswerTimeout)
		defer cancel()
		return v.lead(ctx, slot, round)
	})
	select {
	case result := <-led:
		return &ballotpb.Tally{Tally: result.Val.(*rules.Tally).Marshal()}, toStatus(result.Err)
	case <-ctx.Done():
		return nil, toStatus(ctx.Err())
	}
}
