package quorum

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/time/rate"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// An amendment is a signed change to the accord, such as a node's new key or address. Amendments are facts in the
// ledger. This file keeps a running node up to date with them, and saves them for its next start.

// amendedFile is a copy of the accord with its amendments, in a node's data folder. It lets a node that
// restarts find replicas which have moved since its accord.toml was written. The file is only a cache.
const amendedFile = "amended.toml"

// WithSavedAmendments returns the accord a, with the amendments that [Follow] saved in the folder data. If the file is
// missing, damaged or from another accord, it returns a as it is. The file need not be trusted, because each amendment
// in it is signed.
func WithSavedAmendments(a *wire.Accord, data string) *wire.Accord {
	if saved, err := config.LoadAccord(filepath.Join(data, amendedFile)); err == nil {
		if merged, err := a.Merge(saved.Amendments()); err == nil {
			return merged
		}
	}
	return a
}

// gossipAfter is how long the ledger may be silent before a node asks its peers for amendments
// directly.
const gossipAfter = 2 * PollHold

// recheckEvery is how often a checker asks every replica for amendments even though the ledger answers. A lying replica
// could hide one from it, and under old terms it would vote against an honest operator.
const recheckEvery = 5 * time.Second

// KeyReplacedAdvice is what to tell the owner of a key for which [rpc.Endpoint.KeyReplaced] is true.
const KeyReplacedAdvice = "an amendment seems to have replaced this key: use the new key, with the amended accord.toml"

// Follow keeps self informed of the ledger's amendments and its last sealed epoch, and saves the
// amended accord in self's data folder. It runs until ctx or [node.Self.Current] ends, and returns the
// reason.
//
// A node that missed an amendment may be unable to reach the ledger. So while the ledger is silent,
// Follow asks the other nodes for amendments instead (see gossip.go in package rpc). A replayer may not
// call the ledger at all, so it always asks its checker, and does not learn of sealed epochs.
func Follow(ctx context.Context, self *node.Self) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	defer context.AfterFunc(self.Current(), stop)()

	var saving sleep.Mutex
	saved := self.Accord()
	var savedProgress *wire.Progress
	save := func() {
		saving.Lock()
		defer saving.Unlock()
		if a := self.Accord(); a != saved {
			saved = a
			self.Log.Info("the accord was amended", "amendments", a.AmendmentCount())
			if err := saveAmended(a, self.Dir); err != nil {
				self.Log.Warn("cannot save the amended accord", "error", err)
			}
		}
		if p := self.Progress(); p != savedProgress && self.Node().Role.Inside() && len(saved.Retirements()) > 0 {
			savedProgress = p
			body, _ := toml.Marshal(p)
			_ = self.Save(progressFile, body) // The file is only a fallback.
		}
	}
	defer save()

	if self.Node().Role == wire.Replayer {
		for ; ctx.Err() == nil; sleep.For(ctx, PollHold) {
			self.RPC.LearnAmendments(ctx)
			save()
		}
		return cmp.Or(context.Cause(self.Current()), ctx.Err())
	}

	var answered atomic.Pointer[time.Time]
	answered.Store(new(time.Now()))
	self.Gauge("ledger_silence_seconds", "Time since this node last heard from the ledger; for a gateway or a vault, through a tap.",
		func() float64 { return time.Since(*answered.Load()).Seconds() })
	warning, recheck := rate.Sometimes{Interval: time.Minute}, rate.Sometimes{Interval: recheckEvery}
	replaced := rate.Sometimes{Interval: time.Minute}
	var gossip sync.WaitGroup
	gossip.Go(func() {
		for sleep.Beat(ctx, PollHold) {
			if time.Since(*answered.Load()) >= gossipAfter {
				if self.Node().Role == wire.Vault {
					warning.Do(func() {
						self.Log.Warn("no tap answers; if one is running, it will stop serving until a vault reaches it")
					})
				}
				recallProgress(self)
				reached := self.RPC.LearnAmendments(ctx) // this also sends the peers any that they lack
				if !reached && self.RPC.KeyReplaced(ctx) {
					replaced.Do(func() { self.Log.Error("the other nodes refuse this node's key", "reason", KeyReplacedAdvice) })
				}
			} else if self.Node().Role == wire.Replica {
				self.RPC.OfferAmendments(ctx)
			} else if self.Node().Role == wire.Checker {
				recheck.Do(func() { self.RPC.LearnAmendments(ctx) })
			}
			save()
		}
	})
	client := New(self)
	_, err := client.Await(ctx, func(status Status) bool {
		answered.Store(new(time.Now()))
		save()
		client.followProgress(ctx, status)
		return false
	})
	stop()
	gossip.Wait()
	return cmp.Or(context.Cause(self.Current()), err)
}

// followProgress tells the node of a new seal, and passes the audit's progress to [node.Self.Advance] if that may end a
// retirement. One replica's word is not enough to make a tap exit, or a checker count its probes in the wrong epoch, so it
// takes what two of a majority say. A tap must prove what it says.
// After a failure, the next status brings another attempt.
func (c *Client) followProgress(ctx context.Context, status Status) {
	progress := status.Progress()
	awaited := c.Self.Awaits(progress)
	if !awaited && progress.Sealed+1 == c.Self.Epoch() {
		return
	}
	if c.Replicas != nil {
		ctx, cancel := context.WithTimeout(ctx, PollHold)
		defer cancel()
		answers, err := FromMajority(ctx, c, func(ctx context.Context, replica *Client) (Status, error) { return replica.Status(ctx) })
		if err != nil {
			return
		}
		var sealed, released []uint64
		for _, s := range answers {
			sealed, released = append(sealed, s.Sealed), append(released, s.Released)
		}
		slices.Sort(sealed)
		slices.Sort(released)
		progress = wire.Progress{Sealed: sealed[len(answers)-2], Released: released[len(answers)-2]}
	}
	c.Self.SetSealed(progress.Sealed)
	var err error
	if awaited && c.Replicas == nil {
		progress, err = c.ProvedProgress(ctx)
	}
	if awaited && err == nil {
		c.Self.Advance(progress)
	}
}

// ProvedProgress returns the progress for which a tap has a majority's signatures. On its bare word, gateways would
// give up another link that is still declared. With no retirement nothing depends on it, so the tap is not asked.
func (c *Client) ProvedProgress(ctx context.Context) (wire.Progress, error) {
	if len(c.Self.Accord().Retirements()) == 0 {
		return wire.Progress{}, nil
	}
	return Call(ctx, c, func(ctx context.Context, tap replicapb.ReplicaClient) (wire.Progress, error) {
		reply, err := tap.Status(ctx, &replicapb.StatusRequest{Prove: true})
		if err != nil {
			return wire.Progress{}, err
		}
		proof := new(wire.Reminder)
		if err = canon.Decode(reply.Reminder, proof.Code); err == nil {
			_, err = proof.Verify(c.Self.Accord())
		}
		return proof.Progress(), err
	})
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

func saveAmended(a *wire.Accord, data string) error {
	if err := os.MkdirAll(data, 0o700); err != nil {
		return err
	}
	return config.UpdateAccord(filepath.Join(data, amendedFile), a)
}
