package ledger

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/time/rate"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// recheckEvery is how often a checker asks every replica for amendments even though the ledger answers. A lying replica
// could hide one from it, and under old terms it would vote against an honest operator.
const recheckEvery = 5 * time.Second

// Follow is like [quorum.Follow], for a node of any role.
func Follow(ctx context.Context, self *node.Self) error {
	c := New(self)
	switch self.Node().Role {
	case wire.Replayer:
		return followChecker(ctx, self)
	case wire.Gateway, wire.Vault:
		return c.followTaps(ctx)
	case wire.Replica:
		return c.Follow(ctx, c.FollowProgress, func(ctx context.Context, silent bool) {
			if !silent {
				offerAmendments(ctx, self)
			}
		})
	case wire.Checker:
		recheck := rate.Sometimes{Interval: recheckEvery}
		return c.Follow(ctx, c.FollowProgress, func(ctx context.Context, silent bool) {
			if !silent {
				recheck.Do(func() { self.RPC.LearnAmendments(ctx) })
			}
		})
	}
	return quorum.Follow(ctx, self)
}

// followChecker is Follow for a replayer, which takes amendments only from its checker, and does not learn of sealed
// epochs. While the checker is silent, it asks the replicas in turn whether that has moved.
func followChecker(ctx context.Context, self *node.Self) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	defer context.AfterFunc(self.Current(), stop)()
	save, replicas := quorum.AmendmentSaver(self), self.Accord().Replicas()
	defer save()
	var answered atomic.Bool
	var searching sync.WaitGroup
	defer searching.Wait()
	searching.Go(func() { // Apart, since a firewall may drop these calls, and a checker that moves waits only briefly.
		for turn := 0; sleep.For(ctx, quorum.PollHold); turn++ {
			if answered.Load() {
				continue
			}
			replica, _ := self.Accord().Directory().StayingNode(replicas[turn%len(replicas)])
			if hint, _, err := self.RPC.GossipWith(ctx, replica.Addr, true); err == nil {
				checker, _ := hint.Directory().StayingNode(self.Name)
				self.RPC.GossipWith(ctx, checker.Addr, true)
			}
		}
	})
	for ; ctx.Err() == nil; sleep.For(ctx, quorum.PollHold) {
		_, isChecker, _ := self.RPC.GossipWith(ctx, self.Node().Addr, true)
		answered.Store(isChecker)
		save()
	}
	return cmp.Or(context.Cause(self.Current()), ctx.Err())
}

// offerAmendments sends the amendments to each other replica that does not say that it has them all. One that missed
// the moves of all its peers has nobody to ask.
func offerAmendments(ctx context.Context, self *node.Self) {
	a := self.Accord()
	var offering sync.WaitGroup
	defer offering.Wait()
	for _, n := range a.Directory().StayingNodes() {
		if n.Role != wire.Replica || n.Name == self.Name || a.AmendmentCount() == 0 {
			continue
		}
		offering.Go(func() {
			asking, cancel := context.WithTimeout(ctx, quorum.PollHold)
			defer cancel()
			question := &healthpb.HealthCheckRequest{Service: rpc.AskVersion + a.Version().String()}
			reply, _ := healthpb.NewHealthClient(self.RPC.Dial(n.Name)).Check(asking, question)
			if reply.GetStatus() != healthpb.HealthCheckResponse_SERVING {
				self.RPC.GossipWith(ctx, n.Addr, false) // After an error, the next beat tries again.
			}
		})
	}
}

// followTaps is Follow for a gateway or a vault. It takes a tap's word for the last seal, but wants proof of progress
// that may end a retirement. After a failure, the next status brings another attempt.
func (c *Client) followTaps(ctx context.Context) error {
	self, warning := c.Self, rate.Sometimes{Interval: time.Minute}
	var saved *wire.Progress
	onStatus := func(ctx context.Context, status quorum.Status) {
		self.SetSealed(status.Sealed)
		if self.Awaits(status.Progress()) {
			if proved, err := c.ProvedProgress(ctx); err == nil && !revives(self, proved, status.Progress()) {
				self.Advance(proved)
			}
		}
		if p := self.Progress(); p != saved && len(self.Accord().Retirements()) > 0 {
			saved = p
			body, _ := toml.Marshal(p)
			_ = self.Save(progressFile, body) // The file is only a fallback.
		}
	}
	return c.Follow(ctx, onStatus, func(_ context.Context, silent bool) {
		if !silent {
			return
		}
		recallProgress(self)
		if self.Node().Role == wire.Vault {
			warning.Do(func() {
				self.Log.Warn("no tap answers; if one is running, it will stop serving until a vault reaches it")
			})
		}
	})
}

// revives reports whether a proof would have a node admit a retired key that it now refuses, and that the tap says is dead.
// That can happen only with a node's first proof, if the tap cannot yet prove all that it knows.
func revives(self *node.Self, proved, said wire.Progress) bool {
	return self.Progress() == nil && slices.ContainsFunc(self.Accord().Retirements(), func(r wire.Retirement) bool {
		return r.Admitted(proved) && !r.Admitted(said)
	})
}

// ProvedProgress returns the progress for which a tap has a majority's signatures. On its bare word, gateways would
// give up another link that is still declared. With no retirement nothing depends on it, so the tap is not asked.
func (c *Client) ProvedProgress(ctx context.Context) (wire.Progress, error) {
	if len(c.Self.Accord().Retirements()) == 0 {
		return wire.Progress{}, nil
	}
	return call(ctx, c, func(ctx context.Context, tap replicapb.ReplicaClient) (wire.Progress, error) {
		reply, err := tap.Status(ctx, &replicapb.StatusRequest{Prove: true})
		if err != nil {
			return wire.Progress{}, err
		}
		proof := new(wire.Reminder)
		if err = canon.Decode(reply.Reminder, proof.Code); err == nil {
			_, err = proof.Verify(c.Self.Accord())
		}
		return progressOf(proof), err
	})
}

// progressOf returns what a verified reminder proves about retirements.
func progressOf(r *wire.Reminder) wire.Progress {
	p := wire.Progress{Sealed: r.Reach().Sealed}
	for i, m := range r.Milestones {
		if i == 0 || m.Released < p.Released {
			p.Released = m.Released
		}
	}
	return p
}

// progressFile is the state file where a gateway or a vault saves the audit's progress, once the accord has retirements.
const progressFile = "progress.toml"

// recallProgress gives a node that has heard of no progress what its last run saved. Until then it admits no retiring tap,
// and that may be the only one running.
func recallProgress(self *node.Self) {
	if self.Progress() != nil {
		return
	}
	var saved wire.Progress
	if body, err := self.Load(progressFile); err == nil && toml.Unmarshal(body, &saved) == nil {
		self.Advance(saved)
	}
}
