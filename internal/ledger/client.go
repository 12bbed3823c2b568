// Package ledger is how taps, vaults, checkers, the office and the command line use the replicas.
//
// Every answer is linearizable, whichever replica gives it, and every fact in it has had its
// signatures checked. A call moves on from a replica that is down at once, and from one that is
// paused or cut off after a moment. Every write may be repeated, so after [ErrUnavailable],
// when it may or may not have happened, just call again.
package ledger

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/node"
	"github.com/tapseal/tapseal/internal/sleep"
	"github.com/tapseal/tapseal/proto/replicapb"
)

var (
	ErrUnavailable = errors.New("no replica can answer")
	ErrNotYet      = errors.New("not yet")                             // not published, not drawn, or too early to draw
	ErrFrozen      = errors.New("the epoch is frozen")                 // its facts are in its bundle
	ErrConflict    = errors.New("the ledger holds another fact there") // and always will
	ErrRejected    = errors.New("rejected")                            // the request is wrong, or not this role's to make
)

// PollHold is how long a replica holds a call that waits for news.
const PollHold = time.Second

const (
	// A call that is slow looks like a replica that is paused or cut off. To tell them apart,
	// the replica is asked for its status every so often, and has that long to answer.
	checkEvery = 400 * time.Millisecond
	stuckAfter = 5 * time.Second // from here the next replica is asked as well, whatever the checks say

	retryPause = 50 * time.Millisecond
	patience   = 10 * time.Second // how long to go on when no replica seems to be working on the call
	callLimit  = time.Minute
)

// A Client is safe for concurrent use.
type Client struct {
	self      *node.Self
	replicas  []string
	preferred atomic.Uint32 // the index of the replica that answered last
	uploads   *semaphore.Weighted
}

// New returns a client that calls the replicas as self. It keeps self's accord
// up with the amendments that bear on what it reads.
func New(self *node.Self) *Client {
	c := &Client{self: self, replicas: self.Accord().Names(audit.Replica), uploads: semaphore.NewWeighted(maxUploads)}
	c.preferred.Store(crc32.ChecksumIEEE([]byte(self.Name)) % uint32(len(c.replicas)))
	return c
}

// Pinned returns a client that asks only the named replica, and only once for each call.
func (c *Client) Pinned(replica string) *Client {
	return &Client{self: c.self, replicas: []string{replica}, uploads: c.uploads}
}

// An attempt makes a call on one replica and checks the answer. Several may run at once.
type attempt[T any] func(context.Context, replicapb.ReplicaClient) (T, error)

// call returns the first answer that any replica gives, or the first refusal that all would give.
// It asks one more replica whenever one fails or stalls, and goes on listening to those that stalled.
func call[T any](caller context.Context, c *Client, try attempt[T]) (none T, _ error) {
	ctx, cancel := context.WithTimeout(caller, callLimit)
	defer cancel()
	type answer struct {
		replica int
		value   T
		err     error
	}
	var (
		n       = len(c.replicas)
		answers = make(chan answer, n)
		stalls  = make(chan struct{})
		busy    = make([]bool, n)
		errs    = make([]error, n)
		next    = int(c.preferred.Load())
		alive   atomic.Pointer[time.Time] // when a replica that has the call last passed a check
		another = time.NewTimer(0)
	)
	defer another.Stop()
	alive.Store(new(time.Now()))
	ask := func(i int) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		r := replicapb.NewReplicaClient(c.self.RPC.Dial(c.replicas[i]))
		go watch(ctx, r, &alive, stalls)
		value, err := try(ctx, r)
		answers <- answer{i, value, err}
	}
	for asked := 0; ; {
		select {
		case <-another.C:
			for range n {
				i := next
				next = (next + 1) % n
				if !busy[i] {
					busy[i], errs[i] = true, fmt.Errorf("%s: no answer", c.replicas[i])
					asked++
					go ask(i)
					break
				}
			}
			continue
		case <-stalls:
		case a := <-answers:
			if refusal := final(a.err); a.err == nil || refusal != nil {
				c.preferred.Store(uint32(a.replica))
				return a.value, refusal
			}
			busy[a.replica] = false
			errs[a.replica] = replicaError(c.replicas[a.replica], a.err)
			if n == 1 {
				return none, unavailable(caller, errs)
			}
		case <-ctx.Done():
			return none, unavailable(caller, errs)
		}
		switch {
		case asked < n:
			another.Reset(0)
		case time.Since(*alive.Load()) < patience:
			another.Reset(retryPause)
		default:
			return none, unavailable(caller, errs)
		}
	}
}

// watch reports each check that a replica fails, until ctx ends. It also reports, once, a call that is stuck.
func watch(ctx context.Context, r replicapb.ReplicaClient, alive *atomic.Pointer[time.Time], stalls chan<- struct{}) {
	for stuck := time.After(stuckAfter); ; {
		select {
		case <-time.After(checkEvery):
			check, cancel := context.WithTimeout(ctx, checkEvery)
			_, err := r.Status(check, &replicapb.StatusRequest{})
			cancel()
			if ctx.Err() != nil {
				return
			}
			if err == nil {
				alive.Store(new(time.Now()))
				continue
			}
		case <-stuck:
		case <-ctx.Done():
			return
		}
		select {
		case stalls <- struct{}{}:
		case <-ctx.Done():
		}
	}
}

func unavailable(ctx context.Context, errs []error) error {
	return errors.Join(append([]error{ErrUnavailable, ctx.Err()}, errs...)...)
}

// final returns the refusal that err stands for, or nil if another replica might do better.
func final(err error) error {
	s := status.Convert(err)
	switch s.Code() {
	case codes.FailedPrecondition:
		return fmt.Errorf("%w: %s", ErrNotYet, s.Message())
	case codes.OutOfRange:
		return ErrFrozen
	case codes.InvalidArgument, codes.PermissionDenied:
		return fmt.Errorf("%w: %s", ErrRejected, s.Message())
	}
	return nil
}

// insist repeats do for as long as no replica can answer.
func insist[T any](ctx context.Context, do func() (T, error)) (T, error) {
	for {
		value, err := do()
		if !errors.Is(err, ErrUnavailable) || !sleep.For(ctx, retryPause) {
			return value, err
		}
	}
}

// A fact is a pointer to a T that is an audit.Fact.
type fact[T any] interface {
	*T
	audit.Fact
}

// verified parses and verifies facts of one kind.
func verified[T any, F fact[T]](ctx context.Context, c *Client, r replicapb.ReplicaClient, reply *replicapb.Facts) ([]T, error) {
	a, err := c.accord(ctx, r, reply.Amendments)
	if err != nil {
		return nil, err
	}
	facts := make([]T, len(reply.Facts))
	for i, data := range reply.Facts {
		if err := audit.Unmarshal(data, F(&facts[i])); err != nil {
			return nil, err
		}
		if err := F(&facts[i]).Verify(a); err != nil {
			return nil, err
		}
	}
	return facts, nil
}

// gather reads a whole stream.
func gather(stream grpc.ServerStreamingClient[replicapb.Data], err error) ([]byte, error) {
	var all []byte
	for err == nil {
		var part *replicapb.Data
		part, err = stream.Recv()
		all = append(all, part.GetData()...)
	}
	if err == io.EOF {
		return all, nil
	}
	return nil, err
}

// accord returns self's accord, after fetching from r if it has fewer than that many amendments.
func (c *Client) accord(ctx context.Context, r replicapb.ReplicaClient, amendments uint64) (*audit.Accord, error) {
	if a := c.self.Accord(); uint64(len(a.Amendments())) >= amendments {
		return a, nil
	}
	reply, err := r.Amendments(ctx, &replicapb.Empty{})
	if err != nil {
		return nil, err
	}
	return Adopt(c.self, reply.Facts)
}

// Adopt is [node.Self.Adopt] for amendments as the ledger stores them.
func Adopt(self *node.Self, facts [][]byte) (*audit.Accord, error) {
	amendments := make([]audit.Amendment, len(facts))
	for i, data := range facts {
		if err := audit.Unmarshal(data, &amendments[i]); err != nil {
			return nil, err
		}
	}
	return self.Adopt(amendments)
}

// Amendments brings self's accord up to date, and returns all its amendments.
func (c *Client) Amendments(ctx context.Context) ([]audit.Amendment, error) {
	return call(ctx, c, func(ctx context.Context, r replicapb.ReplicaClient) ([]audit.Amendment, error) {
		a, err := c.accord(ctx, r, math.MaxUint64)
		if err != nil {
			return nil, err
		}
		return a.Amendments(), nil
	})
}
