package quorum

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// An amendment is a signed change to the accord, such as a node's new key or address. Amendments are facts in the
// ledger. This file keeps a running node up to date with them, and saves them for its next start.

// amendedFile is a copy of the accord with its amendments, in a node's data folder. It lets a node that
// restarts find replicas which have moved since its accord.toml was written. The file is only a cache.
const amendedFile = "amended.toml"

// WithSavedAmendments returns the accord a, with the amendments that [Follow] saved in the folder data. It takes them up
// to the first that is damaged or of another accord. The file need not be trusted, because each amendment is signed.
func WithSavedAmendments(a *wire.Accord, data string) *wire.Accord {
	for _, m := range config.SavedAmendments(filepath.Join(data, amendedFile)) {
		merged, err := a.Merge([]wire.Amendment{m})
		if err != nil {
			break
		}
		a = merged
	}
	return a
}

// gossipAfter is how long the ledger may be silent before a node asks its peers for amendments
// directly.
const gossipAfter = 2 * PollHold

// KeyReplacedAdvice is what to tell the owner of a key for which [rpc.Endpoint.KeyReplaced] is true.
const KeyReplacedAdvice = "an amendment seems to have replaced this key: use the new key, with the amended accord.toml"

// Follow keeps self informed of the ledger's amendments and its last sealed epoch, and saves the
// amended accord in self's data folder. It runs until ctx or [node.Self.Current] ends, and returns the
// reason. It is all that a tap needs: package ledger adds what other roles do.
//
// A node that missed an amendment may be unable to reach the ledger. So while the ledger is silent,
// Follow asks the other nodes for amendments instead (see gossip.go in package rpc).
func Follow(ctx context.Context, self *node.Self) error {
	c := New(self)
	return c.Follow(ctx, c.FollowProgress, func(context.Context, bool) {})
}

// Follow is like the function [Follow], but leaves each status to onStatus. It also calls onBeat every [PollHold].
func (c *Client) Follow(
	ctx context.Context, onStatus func(context.Context, Status), onBeat func(_ context.Context, ledgerIsSilent bool),
) error {
	self := c.Self
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	defer context.AfterFunc(self.Current(), stop)()
	save := AmendmentSaver(self)
	defer save()

	var answered atomic.Pointer[time.Time]
	answered.Store(new(time.Now()))
	self.Gauge("ledger_silence_seconds", "Time since this node last heard from the ledger; for a gateway or a vault, through a tap.",
		func() float64 { return time.Since(*answered.Load()).Seconds() })
	replaced := rate.Sometimes{Interval: time.Minute}
	var gossip sync.WaitGroup
	unsaved := make(chan struct{}, 1)
	gossip.Go(func() { // A disk that hangs must not keep the node from following the ledger.
		for ctx.Err() == nil {
			select {
			case <-unsaved:
				save()
			case <-ctx.Done():
			}
		}
	})
	gossip.Go(func() {
		for asked := (time.Time{}); sleep.Beat(ctx, PollHold); {
			silence := time.Since(*answered.Load())
			onBeat(ctx, silence >= gossipAfter)
			if silence >= gossipAfter && time.Since(asked) >= min(silence/2, StuckAfter) { // Each takes several handshakes.
				asked = time.Now()
				reached := self.RPC.LearnAmendments(ctx) // this also sends the peers any that they lack
				if !reached && self.RPC.KeyReplaced(ctx) {
					replaced.Do(func() { self.Log.Error("the other nodes refuse this node's key", "reason", KeyReplacedAdvice) })
				}
			}
			sleep.Wake(unsaved)
		}
	})
	_, err := c.Await(ctx, func(status Status) bool {
		answered.Store(new(time.Now()))
		sleep.Wake(unsaved)
		onStatus(ctx, status)
		return false
	})
	stop()
	gossip.Wait()
	return cmp.Or(context.Cause(self.Current()), err)
}

// FollowProgress tells the node of a new seal, and passes the audit's progress to [node.Self.Advance] if that may end a
// retirement. One replica's word is not enough to make a tap exit, or a checker count its probes in the wrong epoch, so it
// takes what two of a majority say. After a failure, the next status brings another attempt.
func (c *Client) FollowProgress(ctx context.Context, status Status) {
	awaited := c.Self.Awaits(status.Progress())
	if !awaited && status.Sealed+1 == c.Self.Epoch() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, StuckAfter)
	defer cancel()
	agreed, err := c.AgreedStatus(ctx)
	if err != nil {
		return
	}
	c.Self.SetSealed(agreed.Sealed)
	if awaited {
		c.Self.Advance(agreed.Progress())
	}
}

// AmendmentSaver returns a function that saves self's accord for [WithSavedAmendments], if that has changed. The
// function is safe for concurrent use. It writes the whole file at first, and then appends. Its first call also writes
// any file that is there again, which mends damage, unless that has later amendments.
func AmendmentSaver(self *node.Self) func() {
	var saving sleep.Mutex
	saved, path, written := self.Accord(), filepath.Join(self.Dir, amendedFile), false
	mend := sync.OnceFunc(func() {
		if _, err := os.ReadFile(path); err == nil && uint64(len(config.SavedAmendments(path))) <= saved.AmendmentCount() {
			written = config.UpdateAccord(path, saved) == nil // Otherwise the next amendment tries again, and logs why.
		}
	})
	return func() {
		saving.Lock()
		defer saving.Unlock()
		mend()
		if a := self.Accord(); a != saved {
			n := saved.AmendmentCount()
			extends := written && a.UpTo(n) == saved
			saved = a
			self.Log.Info("the accord was amended", "amendments", a.AmendmentCount())
			if extends && config.AppendAmendments(path, a, n) == nil {
				return
			}
			err := cmp.Or(os.MkdirAll(self.Dir, 0o700), config.UpdateAccord(path, a))
			written = err == nil
			if err != nil {
				self.Log.Warn("cannot save the amended accord", "error", err)
			}
		}
	}
}
