package lanes

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	pb "github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/nodedisk"
	"github.com/tapseal/tapseal/internal/replica/lanes/logstore"
)

// This file drives the store in production. It opens one incarnation after another (see incarnation.go), and gives each
// its clock, its connections and its background tasks.

const (
	// tick is how often a store does its periodic work.
	tick             = 50 * time.Millisecond
	antiEntropyEvery = time.Second

	// The scrubber reads all stored records and blobs, again and again, to find damage early (incarnation.scrub).
	scrubRate  = 16 << 20         // bytes a second, which covers the receipt window at full load in a quarter of an hour
	scrubStep  = 256 << 10        // bytes read at once, few enough that no batch has to wait for them
	scrubEvery = 10 * time.Second // the least pause between passes
	scrubPass  = 15 * time.Minute // a store that is read in less time than this rests for the remainder, or for seven times as long
)

// Run checks the disk, catches up and serves, until ctx ends. After a failure of the disk that
// it cannot repair from memory, it starts a new incarnation, just as a new process would. It fails if other lanes
// have taken the place of its folder, since only a new process may run on those.
func (s *Store) Run(ctx context.Context) error {
	defer s.connect()()
	for ctx.Err() == nil {
		err := s.runIncarnation(ctx)
		if errors.Is(err, disk.ErrSwapped) {
			return err
		}
		if ctx.Err() == nil {
			s.report(err)
			sleep.For(ctx, time.Second)
		}
	}
	return nil
}

// connect gives the store new connections to the other replicas, and returns the function that closes them.
func (s *Store) connect() (disconnect func()) {
	net := make(peers, s.replicas)
	var conns []*grpc.ClientConn
	for i, name := range s.accord().Replicas() {
		if i == s.me {
			net[i] = func(ctx context.Context, q *pb.Question) (*pb.Answer, error) {
				return service{store: s}.answer(ctx, s.me, q)
			}
			continue
		}
		conn := s.self.RPC.DialNew(name) // not shared with the ledger, so that copying never holds up a decision
		conns = append(conns, conn)
		client := pb.NewLanesClient(conn)
		net[i] = func(ctx context.Context, q *pb.Question) (*pb.Answer, error) { return client.Ask(ctx, q) }
	}
	s.net = net
	return func() {
		for _, conn := range conns {
			conn.Close()
		}
	}
}

// report records why the store is not ready, and logs the reason if it has changed.
func (s *Store) report(err error) {
	was := *s.notReady.Swap(&err)
	if was.Error() != err.Error() {
		s.log.Warn("lanes are not being served", "reason", err)
	}
}

// runIncarnation opens the disk and runs one incarnation's background tasks. It
// returns when the context running is cancelled, or with the error that ended the incarnation.
func (s *Store) runIncarnation(running context.Context) error {
	if err := disk.Make(nodedisk.Of(s.self, folder)); err != nil {
		return err
	}
	inc, err := s.open(rand.Uint64())
	if err != nil {
		s.failingSince = cmp.Or(s.failingSince, time.Now())
		if s.MayGiveUp != nil && s.MayGiveUp(running, err, s.failingSince) {
			s.failingSince = time.Time{}
			s.log.Warn("setting the lanes aside, to copy them from the other replicas", "problem", logstore.SetAside(s.disk, s.journal))
		}
		return err
	}
	s.failingSince = time.Time{}
	s.current.Store(inc)
	ctx, cancel := context.WithCancelCause(running)
	var workers sync.WaitGroup
	repeat := func(pause time.Duration, work func() error) {
		workers.Go(func() {
			for ; ctx.Err() == nil; sleep.Beat(ctx, pause) {
				if err := work(); err != nil {
					cancel(err)
				}
			}
		})
	}
	last := time.Now()
	repeat(tick, func() error {
		now := time.Now()
		// A longer interval means that this process was paused, which must not count as a tap's silence.
		inc.addUptime(min(now.Sub(last), 4*tick))
		last = now
		inc.logStore.SetLevel(s.self.Level())
		return inc.measureSpace()
	})
	repeat(tick, func() error { return s.maintain(ctx, inc) })
	repeat(tick, func() error {
		s.keepUp(ctx, inc)
		return nil
	})
	repeat(time.Duration(s.staggered(int64(scrubEvery))), func() error {
		began := time.Now()
		inc.scrub(ctx, rate.NewLimiter(scrubRate, scrubStep))
		took := time.Since(began)
		sleep.For(ctx, min(7*took, scrubPass-took))
		return nil
	})
	workers.Wait()
	s.current.Store(nil)
	if running.Err() != nil && inc.logStore.Err() == nil {
		s.stopped = inc
	}
	return inc.end(context.Cause(ctx))
}

// maintain makes a snapshot if one is due. If a write has failed, it retries the repair
// from memory until that succeeds or proves impossible. An error ends the incarnation.
func (s *Store) maintain(ctx context.Context, inc *incarnation) error {
	err := inc.snapshotIfDue()
	if err == nil {
		return nil
	}
	for err != nil {
		s.report(err)
		// The pause keeps a replica whose disk fails again and again out of most quorums.
		if errors.Is(err, logstore.ErrBeyondRepair) || !sleep.For(ctx, sleep.AfterFailure) {
			return err
		}
		err = inc.repairFromMemory()
	}
	s.log.Info("lanes were written again from memory, and are served as before")
	s.notReady.Store(&errCheckingDisk)
	return nil
}

// keepUp is called again and again. While the incarnation is not ready, each call makes one attempt to catch up (join).
// After that, each call waits until a round of anti-entropy is due, and runs it.
func (s *Store) keepUp(ctx context.Context, inc *incarnation) {
	if !inc.ready() {
		if err := inc.join(ctx); err == nil {
			s.log.Info("lanes have caught up", "incarnation", inc.number.Load())
			s.notReady.Store(&errCheckingDisk)
		} else if ctx.Err() == nil {
			s.report(err)
		}
		return
	}
	select {
	case <-ctx.Done():
		return
	case <-s.behind:
	case <-time.After(antiEntropyEvery):
	}
	if err := inc.antiEntropy(ctx); err != nil {
		s.log.Debug("could not copy from another replica", "err", err)
	}
}
