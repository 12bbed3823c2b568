// Package quorum is the client of the replicas that every node has, with the calls that a tap needs. It reads and writes
// the ledger, which is the replicas' store of signed statements, called facts. Package ledger adds the other roles' calls.
//
// Every answer is linearizable, whichever replica gives it, and the client checks the signatures of
// every fact that it returns. A call fails over to the next replica at once if one is down, and within
// a second if one is paused or partitioned.
//
// That holds for honest replicas. The calls that a lying one must not be able to decide ask several: see majority.go.
//
// Every write is idempotent. [ErrUnavailable] leaves it unknown whether a write happened, and the
// remedy is to make the same call again.
//
// The operator's nodes cannot reach the replicas. Their client asks the taps instead.
//
// Read client.go first: it has the failover that every method goes through. epochs.go and facts.go have
// the main methods.
package quorum

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

var (
	// ErrUnavailable means that no replica answered. The call may be retried.
	ErrUnavailable = errors.New("no replica can answer")
	// ErrNotYet means that the epoch has not reached the stage that the call needs: it is not
	// published, not drawn, or may not be drawn yet.
	ErrNotYet = errors.New("not yet")
	// ErrFrozen means that the epoch takes no more votes, and that its facts must be read from its
	// bundle.
	ErrFrozen = errors.New("the epoch is frozen")
	// ErrConflict means that the ledger has a different fact under the same key.
	ErrConflict = errors.New("the ledger holds another fact there")
	// ErrRejected means that the request is invalid, or that the caller's role may not make it. For one opening of
	// [Client.Reveal] it can also mean "offer it again"; see there.
	ErrRejected = errors.New("rejected")
)

// PollHold is the longest that a replica holds a long poll before it answers that nothing has changed.
const PollHold = time.Second

// FewTaps is how many taps are on duty for a draw, and the most that a call turns to at once.
const FewTaps = 8

// DutyRank returns how far the tap with some index, among so many, comes after an epoch's own tap.
func DutyRank(index, taps int, epoch uint64) uint64 {
	return (uint64(index+taps) - epoch%uint64(taps)) % uint64(taps)
}

// StoredHold is about the longest that a tap keeps a vault waiting for news of what is stored.
const StoredHold = 4 * PollHold

const (
	// A slow call looks the same as a replica that is paused or partitioned. To tell them apart, the
	// client asks every CheckEvery during a call whether the replica is in touch with a majority, and allows
	// it that long to answer.
	CheckEvery = 400 * time.Millisecond
	// After StuckAfter the client also asks the next replica, even if this one passes its checks.
	StuckAfter = 5 * time.Second

	// RetryDelay is the least time between further attempts, once every replica has been asked. See retryAfter.
	RetryDelay = 50 * time.Millisecond
	// A call fails once no replica has passed a check for GiveUpAfter, and in any case after CallTimeout.
	// That and StuckAfter are longer if it carries much (load.go). A command waits as long for any other node.
	GiveUpAfter = 10 * time.Second
	CallTimeout = time.Minute
)

// A Client calls the replicas on behalf of one node. It is safe for concurrent use.
type Client struct {
	Self      *node.Self
	Replicas  []string             // nil for one of the operator's nodes; see servers
	Preferred atomic.Uint32        // modulo the number of servers, the index of the one that answered last
	Passed    atomic.Uint32        // how many servers after that one were silent, when a second answer was last needed
	Uploads   *semaphore.Weighted  // limits the bytes of openings in flight to MaxUploads
	Wary      func() time.Duration // if set, it replaces StuckAfter, and the client does not stay with a slow replica

	Cached func(*wire.Accord, []byte, func(*wire.Accord) error) error // if set, it does the work of Verify

	refused atomic.Pointer[wire.LaneClaim] // see OpenLane

	UsedLane uint64 // the last that a tap remembers, which it sets before it claims another
}

// New returns a client that calls the replicas as self. Whenever a reply shows that the ledger has
// amendments that self lacks, the client fetches them and updates self's accord.
func New(self *node.Self) *Client {
	c := &Client{Self: self, Uploads: semaphore.NewWeighted(MaxUploads)}
	if !self.Node().Role.Inside() {
		c.Replicas = self.Accord().Replicas()
	}
	c.Preferred.Store(crc32.ChecksumIEEE([]byte(self.Name)))
	return c
}

// Servers returns the nodes that the client asks: the replicas, or else the taps, of which an amendment may add more.
func (c *Client) Servers() []string {
	if c.Replicas == nil {
		return c.Self.Admitted(wire.Tap)
	}
	return c.Replicas
}

// AskAnother makes the next call start with another server than the one that answered last.
func (c *Client) AskAnother() { c.Preferred.Add(1) }

// askNeighbour is like AskAnother, but of many taps it goes round only a few, whose connections thus stay open.
func (c *Client) askNeighbour() {
	const few = FewTaps / 2
	if next := c.Preferred.Add(1); next%few == 0 && len(c.Servers()) > FewTaps {
		c.Preferred.Store(next - few)
	}
}

// Pinned returns a client that asks only the named replica, and only once for each call.
func (c *Client) Pinned(replica string) *Client {
	return &Client{Self: c.Self, Replicas: []string{replica}, Uploads: c.Uploads, Cached: c.Cached}
}

// Verify returns the result of check, which must verify the fact that data encodes.
func (c *Client) Verify(a *wire.Accord, data []byte, check func(*wire.Accord) error) error {
	if c.Cached == nil {
		return check(a)
	}
	return c.Cached(a, data, check)
}

// A Server is the connection to one replica or tap. Only a tap answers the calls of its relay.
type Server struct {
	Name string
	replicapb.ReplicaClient
	Relay replicapb.RelayClient
}

// An attempt makes a call on one replica and verifies the reply. Several attempts of one call may run
// at once.
type attempt[T any] func(context.Context, replicapb.ReplicaClient) (T, error)

// Call runs try on the replicas until one succeeds, or returns an error that every replica would
// return.
//
// It starts with the replica that answered last. Each time an attempt fails or stalls, it starts one on the next
// replica. A stalled attempt is not cancelled, and may still be the first to answer. If try finds that a reply fails
// verification, that counts as a failure of that replica only, and the next one is asked. A refusal such as ErrNotYet
// is unsigned, so it is believed only once two replicas have given it. Otherwise one could talk any node out of its work.
func Call[T any](caller context.Context, c *Client, try attempt[T]) (none T, _ error) {
	carried := new(load)
	ctx, cancel := context.WithCancel(context.WithValue(caller, loadKey{}, carried))
	defer cancel()
	type answer struct {
		replica int
		value   T
		err     error
	}
	var (
		servers    = c.Servers()
		n          = len(servers)
		answers    = make(chan answer, n)
		stalls     = make(chan struct{})
		busy       = make([]bool, n)
		errs       = make([]error, n)
		refusedBy  = map[codes.Code]int{} // for each kind of refusal, the last replica that gave it
		preferred  = c.Preferred.Load()
		next       = int(preferred % uint32(n))
		lastAlive  atomic.Pointer[time.Time] // when any replica with an attempt running last passed a check
		askNext    = time.NewTimer(CallTimeout)
		timeout    = time.NewTimer(CallTimeout)
		began      = time.Now()
		retryAt    time.Time
		stuckAfter = StuckAfter
	)
	defer askNext.Stop()
	defer timeout.Stop()
	lastAlive.Store(new(time.Now()))
	if c.Wary != nil {
		stuckAfter = c.Wary()
	}
	ask := func(i int) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		conn := measuredConn{c.Self.RPC.Dial(servers[i])}
		r := Server{servers[i], replicapb.NewReplicaClient(conn), replicapb.NewRelayClient(conn)}
		asked, checkAfter := time.Now(), CheckEvery
		if ctx.Value(longPollKey{}) != nil {
			checkAfter += PollHold
		}
		watch := func() { monitor(ctx, c.checkOf(ctx, servers[i]), asked, checkAfter, stuckAfter, &lastAlive, stalls) }
		defer time.AfterFunc(min(checkAfter, stuckAfter), watch).Stop() // Most attempts end before there is anything to watch.
		value, err := try(ctx, r)
		answers <- answer{i, value, err}
	}
	var asked int
	askMore := func() {
		before := asked
		for range n {
			i := next
			next = (next + 1) % n
			if !busy[i] {
				busy[i], errs[i] = true, fmt.Errorf("%s: no answer", servers[i])
				asked++
				go ask(i)
				// There may be dozens of taps and only one that works, so after the first, several are asked at once.
				if c.Replicas != nil || asked == 1 || asked == before+FewTaps {
					break
				}
			}
		}
	}
	askNext.Stop()
	for askMore(); ; {
		select {
		case <-askNext.C:
			askMore()
			continue
		case <-timeout.C:
			left := CallTimeout + rpc.LongestTime(carried.size()) - time.Since(began)
			if left <= 0 {
				return none, unavailable(caller, errs)
			}
			timeout.Reset(left)
			continue
		case <-stalls:
		case a := <-answers:
			refusal := PermanentError(a.err)
			if code := status.Code(a.err); refusal != nil && len(c.Replicas) > 1 {
				if other, given := refusedBy[code]; !given || other == a.replica {
					refusedBy[code], refusal = a.replica, nil
				}
			}
			if a.err == nil || refusal != nil {
				c.Preferred.CompareAndSwap(preferred, uint32(a.replica)) // A slow answer must not undo AskAnother.
				if c.Wary != nil && time.Since(began) > CheckEvery {
					c.AskAnother()
				}
				return a.value, refusal
			}
			busy[a.replica] = false
			errs[a.replica] = replicaError(servers[a.replica], a.err)
			if n == 1 {
				return none, unavailable(caller, errs)
			}
		case <-ctx.Done():
			return none, unavailable(caller, errs)
		}
		switch {
		case asked < min(n, FewTaps):
			askNext.Reset(0)
		case time.Since(*lastAlive.Load()) >= GiveUpAfter:
			return none, unavailable(caller, errs)
		case time.Until(retryAt) <= 0:
			retryAt = time.Now().Add(retryAfter(began))
			askNext.Reset(time.Until(retryAt))
		}
	}
}

// retryAfter returns the pause before another attempt. It grows, or servers that fail from overload would get more work.
func retryAfter(began time.Time) time.Duration {
	return min(max(RetryDelay, time.Since(began)/4), CheckEvery)
}

type longPollKey struct{}

// LongPoll marks the context of a call that a replica may hold, so that it is not checked on until it is late.
func LongPoll(ctx context.Context) context.Context {
	return context.WithValue(ctx, longPollKey{}, true)
}

// CheckKey is the gRPC metadata of a call of Status that asks only if the server can answer others. Its reply is not read.
const CheckKey = "tapseal-check"

// monitor checks that a replica is responsive while an attempt runs on it, until ctx ends. It records the time of each
// passed check in lastAlive. It sends on the channel stalls for each failed check, and once when the attempt has run
// for timeout. The first check is due at checkAfter.
func monitor(
	ctx context.Context, ask check, began time.Time, checkAfter, timeout time.Duration,
	lastAlive *atomic.Pointer[time.Time], stalls chan<- struct{},
) {
	stuck, carried := time.After(timeout-time.Since(began)), ctx.Value(loadKey{}).(*load)
	for wait := checkAfter - time.Since(began); ; wait = CheckEvery {
		select {
		case <-time.After(wait):
			behind := min(rpc.FairTime(carried.size()), rpc.AnswerTimeout) // A check shares the link with the bytes.
			if passesCheck(ask, CheckEvery+behind, lastAlive) || ctx.Err() != nil {
				continue
			}
		case <-stuck:
			if left := timeout + rpc.FairTime(carried.size()) - time.Since(began); left > 0 {
				stuck = time.After(left)
				continue
			}
		case <-ctx.Done():
			return
		}
		select {
		case stalls <- struct{}{}:
		case <-ctx.Done():
		}
	}
}

// passesCheck reports whether a replica passes a check within a limit. A later pass still counts in lastAlive, so that
// a call is not given up while all the replicas are merely slow.
func passesCheck(ask check, limit time.Duration, lastAlive *atomic.Pointer[time.Time]) bool {
	passed := make(chan bool, 1)
	go func() {
		err := ask(max(limit, rpc.AnswerTimeout))
		if err == nil {
			lastAlive.Store(new(time.Now()))
		}
		passed <- err == nil
	}()
	select {
	case ok := <-passed:
		return ok
	case <-time.After(limit):
		return false
	}
}

// unavailable returns ErrUnavailable, joined with the reason why each replica gave no answer.
func unavailable(ctx context.Context, errs []error) error {
	return errors.Join(append([]error{ErrUnavailable, ctx.Err()}, errs...)...)
}

// PermanentError translates a gRPC error that any replica would return into one of this package's
// errors. It returns nil for an error that another replica might not return.
func PermanentError(err error) error {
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

// Retry calls do until it returns anything but ErrUnavailable, or until ctx ends.
func Retry[T any](ctx context.Context, do func() (T, error)) (T, error) {
	for began := time.Now(); ; {
		value, err := do()
		if !errors.Is(err, ErrUnavailable) || !sleep.For(ctx, retryAfter(began)) {
			return value, err
		}
	}
}

// fact constrains a type parameter to *T, where *T implements wire.Fact.
type fact[T any] interface {
	*T
	wire.Fact
}

// Verified parses and verifies the facts in a reply from r, which must all be of type T. It first fetches from r any
// amendments that this node lacks, since they may have changed the signers' keys.
func Verified[T any, F fact[T]](ctx context.Context, c *Client, r replicapb.ReplicaClient, reply *replicapb.Facts) ([]T, error) {
	a, err := c.AccordWith(ctx, r, reply.Amendments)
	if err != nil {
		return nil, err
	}
	facts := make([]T, len(reply.Facts))
	for i, data := range reply.Facts {
		if err := wire.Unmarshal(data, F(&facts[i])); err != nil {
			return nil, err
		}
		if err := c.Verify(a, data, F(&facts[i]).Verify); err != nil {
			return nil, err
		}
	}
	return facts, nil
}

// streamLimit returns more bytes than an ordinary bundle can have under a policy, so that a liar cannot fill a reader's memory with
// an endless stream. A challenge takes under 3 kB. A very long epoch has 64 times the policy's samples of its answers, and as
// many of its credit.
func streamLimit(p wire.Policy) int64 {
	const slack = 64 << 20 // for the seals, the amendments, and the default quota of follow-ups
	return slack + p.FollowUps*2*wire.MaxSeal + 3<<10*(128*int64(p.Samples)+int64(p.MostSamples(0)))
}

// An epochStream is a call that streams an epoch's proofs or its bundle.
type epochStream func(context.Context, *replicapb.Epoch, ...grpc.CallOption) (grpc.ServerStreamingClient[replicapb.Data], error)

// ReadEpoch makes such a call, and returns the concatenated data.
func (c *Client) ReadEpoch(ctx context.Context, open epochStream, request *replicapb.Epoch) ([]byte, error) {
	limit := streamLimit(c.Self.Accord().InForce(request.Epoch).Policy)
	stream, err := open(ctx, request)
	var all []byte
	for raised := false; err == nil; {
		if int64(len(all)) > limit && !raised { // A long epoch can have more samples still, which its seal proves.
			raised = true
			if p, err := c.Seal(ctx, request.Epoch); err == nil {
				limit += 3 << 10 * int64(p.Seal.SampleCount(c.Self.Accord()))
			}
		}
		if int64(len(all)) > limit {
			return nil, fmt.Errorf("a replica sent more than %d bytes for epoch %d", limit, request.Epoch)
		}
		var part *replicapb.Data
		part, err = stream.Recv()
		all = append(all, part.GetData()...)
		Carries(ctx, len(all))
	}
	if err == io.EOF {
		return all, nil
	}
	return nil, err
}

// ErrHistoryLost is joined to [ErrUnavailable] when a replica reports that a majority of the replicas'
// disks are empty, damaged or out of date. The replicas then refuse every call, so that no epoch can
// get a second root.
var ErrHistoryLost = errors.New("the replicas' history is lost")

// replicaError describes why one replica gave no answer.
func replicaError(replica string, err error) error {
	s := status.Convert(err)
	if s.Code() == codes.DataLoss {
		return fmt.Errorf("%s: %w: %s", replica, ErrHistoryLost, strings.TrimPrefix(s.Message(), ErrHistoryLost.Error()+": "))
	}
	return fmt.Errorf("%s: %s", replica, s.Message())
}
