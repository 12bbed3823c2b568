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
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/node"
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

// A pace says how long a kind of call may take.
type pace struct {
	hedge time.Duration // after this, ask the next replica as well
	limit time.Duration // after this, give up
}

var (
	quick = pace{500 * time.Millisecond, 10 * time.Second}
	poll  = pace{PollHold + 500*time.Millisecond, 10 * time.Second}
	bulk  = pace{2 * time.Second, time.Minute}
)

const (
	retryPause = 50 * time.Millisecond
	patience   = 10 * time.Second // how long to go on asking replicas that say no
)

// A Client is safe for concurrent use.
type Client struct {
	self      *node.Self
	replicas  []string
	preferred atomic.Uint32 // the index of the replica that answered last
}

// New returns a client that calls the replicas as self. It keeps self's accord
// up with the amendments that bear on what it reads.
func New(self *node.Self) *Client {
	c := &Client{self: self, replicas: self.Accord().Names(audit.Replica)}
	c.preferred.Store(crc32.ChecksumIEEE([]byte(self.Name)) % uint32(len(c.replicas)))
	return c
}

// Pinned returns a client that asks only the named replica, and only once for each call.
func (c *Client) Pinned(replica string) *Client {
	return &Client{self: c.self, replicas: []string{replica}}
}

// An attempt makes a call on one replica and checks the answer. Several may run at once.
type attempt[T any] func(context.Context, replicapb.ReplicaClient) (T, error)

// call returns the first answer that any replica gives, or the first refusal that all would give.
func call[T any](caller context.Context, c *Client, p pace, try attempt[T]) (none T, _ error) {
	ctx, cancel := context.WithTimeout(caller, p.limit)
	defer cancel()
	type answer struct {
		replica int
		value   T
		err     error
	}
	var (
		n       = len(c.replicas)
		answers = make(chan answer, n)
		busy    = make([]bool, n)
		errs    = make([]error, n)
		next    = int(c.preferred.Load())
		failed  = 0
		start   = time.Now()
		timer   = time.NewTimer(0)
	)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
			for range n {
				i := next
				if next = (next + 1) % n; !busy[i] {
					busy[i], errs[i] = true, fmt.Errorf("%s: no answer", c.replicas[i])
					go func() {
						value, err := try(ctx, replicapb.NewReplicaClient(c.self.Dial(c.replicas[i])))
						answers <- answer{i, value, err}
					}()
					break
				}
			}
			timer.Reset(p.hedge)
		case a := <-answers:
			if refusal := final(a.err); a.err == nil || refusal != nil {
				c.preferred.Store(uint32(a.replica))
				return a.value, refusal
			}
			busy[a.replica] = false
			errs[a.replica] = fmt.Errorf("%s: %s", c.replicas[a.replica], status.Convert(a.err).Message())
			if failed++; n == 1 || failed >= n && time.Since(start) > patience {
				return none, unavailable(caller, errs)
			}
			if timer.Reset(0); failed >= n-1 {
				timer.Reset(retryPause)
			}
		case <-ctx.Done():
			return none, unavailable(caller, errs)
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
		if !errors.Is(err, ErrUnavailable) {
			return value, err
		}
		select {
		case <-ctx.Done():
			return value, err
		case <-time.After(retryPause):
		}
	}
}

// verified parses and verifies facts of one kind.
func verified[T any, F interface {
	*T
	audit.Fact
}](ctx context.Context, c *Client, r replicapb.ReplicaClient, reply *replicapb.Facts) ([]T, error) {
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

// adopting keeps a slow reader from replacing an accord with an older one.
var adopting sync.Mutex

// Adopt verifies the ledger's amendments, given from the first, and applies those that self lacks.
func Adopt(self *node.Self, amendments [][]byte) (*audit.Accord, error) {
	adopting.Lock()
	defer adopting.Unlock()
	a := self.Accord()
	for _, data := range amendments[min(len(a.Amendments()), len(amendments)):] {
		m := new(audit.Amendment)
		err := audit.Unmarshal(data, m)
		if err != nil {
			return nil, err
		}
		if a, err = a.Amend(m); err != nil {
			return nil, err
		}
		self.SetAccord(a)
	}
	return a, nil
}

// Amendments brings self's accord up to date, and returns all its amendments.
func (c *Client) Amendments(ctx context.Context) ([]audit.Amendment, error) {
	return call(ctx, c, quick, func(ctx context.Context, r replicapb.ReplicaClient) ([]audit.Amendment, error) {
		a, err := c.accord(ctx, r, ^uint64(0))
		if err != nil {
			return nil, err
		}
		return a.Amendments(), nil
	})
}
