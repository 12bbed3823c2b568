package checker

import (
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/proto/checkerpb"
)

// This file is the checker's end of a replay. An [inference.Job] asks for one exchange to be run through the
// model again. The work is done by replayers, which are separate processes that connect to their checker.
// replayer.go is their end.

const (
	heartbeatInterval = 500 * time.Millisecond // between a busy slot's reports
	slotTimeout       = 6 * heartbeatInterval  // a slot that is silent for this long loses its job
	minTransferRate   = 100 << 10              // in bytes a second; the first timeout allows for sending the job this slowly
)

var (
	errSlotLost = errors.New("a replayer went away or fell silent during a job")
	errFailed   = errors.New("a replayer could not run a job: see its log")
	errLacking  = errors.New("no replayer gives the known answers of the job's profile: see their logs")
)

// A pool hands jobs to replayers. A replayer opens one stream, called a slot, for each job of a profile
// that it can run at once, and a slot takes a job only when it is free. So no job queues behind a long one,
// a slow replayer takes fewer jobs, and nothing must be handed back when a replayer goes away.
//
// Each replayer also keeps one slot open for noProfile, which gets no jobs. That is how the pool can tell
// replayers that lack a profile from no replayers at all.
//
// A replayer withdraws its slots when its engine dies. Any job that was running then may be what killed it, and would
// kill the next engine too. So for a while such a job is pinned: it waits for that same replayer, unless that goes away.
type pool struct {
	checkerpb.UnimplementedCheckerServer
	self        *node.Self
	slots, busy atomic.Int64              // of all the profiles together
	begun       atomic.Int64              // jobs that a slot has taken, ever
	connectedAt atomic.Pointer[time.Time] // when a replayer last came while there was none

	mu     sync.Mutex
	queues map[queueID]*queue
	pins   map[exchangeID]pin
}

// A queueID names the queue of a profile's jobs that are pinned to one replayer, or that of all its other jobs.
type queueID struct {
	profile  wire.Hash
	replayer string // the address from which it calls, or "" for any replayer
}

type exchangeID struct {
	salt   wire.Salt
	number uint64
}

// A pin keeps an exchange's jobs from all replayers but one.
type pin struct {
	replayer string
	until    time.Time
}

var noProfile wire.Hash

// A queue is where one profile's jobs meet its slots.
type queue struct {
	offers  chan offer
	retries chan offer // slots take these first
	slots   atomic.Int64
}

// An offer is a job that is waiting for a slot. The slot that takes it sends exactly one answer.
type offer struct {
	exchange exchangeID
	retry    bool // the job was set aside
	job      *checkerpb.Job
	answer   chan *checkerpb.Report // receives nil if the slot was lost
}

func newPool(self *node.Self) *pool {
	return &pool{self: self, queues: map[queueID]*queue{}, pins: map[exchangeID]pin{}}
}

// queue returns the queue of a profile's jobs that any replayer may take.
func (p *pool) queue(profile wire.Hash) *queue { return p.queueOf(queueID{profile: profile}) }

func (p *pool) queueOf(id queueID) *queue {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.queues[id] == nil {
		p.queues[id] = &queue{offers: make(chan offer), retries: make(chan offer)}
	}
	return p.queues[id]
}

// pin keeps an exchange from other replayers. That ends in time for one of them to prevent an overdue vote, if the
// engine is not restarted.
func (p *pool) pin(x exchangeID, replayer string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(p.pins, func(_ exchangeID, old pin) bool { return now.After(old.until) })
	p.pins[x] = pin{replayer, now.Add(p.self.Policy().Overdue.Duration / 2)}
}

// pinnedTo returns the only replayer that may have an exchange's jobs, or "" if any may.
func (p *pool) pinnedTo(x exchangeID) string {
	p.mu.Lock()
	pin := p.pins[x]
	p.mu.Unlock()
	if time.Now().After(pin.until) || p.queueOf(queueID{noProfile, pin.replayer}).slots.Load() == 0 {
		return ""
	}
	return pin.replayer
}

// offers reports whether some replayer has a slot for the profile, busy or not.
func (p *pool) offers(profile wire.Hash) bool { return p.queue(profile).slots.Load() > 0 }

// connected reports whether any replayer is connected.
func (p *pool) connected() bool { return p.offers(noProfile) }

// lacks reports whether there are replayers, and yet none has a slot for the profile.
func (p *pool) lacks(profile wire.Hash) bool { return p.connected() && !p.offers(profile) }

// server returns the server that replayers call. Only this checker's own have the role wire.Replayer here.
func (p *pool) server() *rpc.Server {
	srv := p.self.RPC.Server(rpc.Access{checkerpb.Checker_Replay_FullMethodName: {wire.Replayer}})
	checkerpb.RegisterCheckerServer(srv, p)
	return srv
}

// replay runs j on the next free slot, and returns the result. It is the method that the checker calls,
// whereas [pool.Replay] is the RPC that replayers call. A job may take any length of time, as long as the
// slot sends heartbeats. If the slot is lost, replay returns errSlotLost, and does not try another slot.
//
// It waits for a slot while all are busy, or while there is no replayer at all. It returns errLacking if
// the replayers do not have the job's profile, or if the job is pinned to one that does not have it now.
//
// The replayer waits for its engine with the [inference.TimeoutFactor] of ctx.
func (p *pool) replay(ctx context.Context, j *inference.Job, confirm, retry bool) (result, error) {
	buf := make([]byte, 0, len(j.Exchange.Prompt)+len(j.Metadata)+1024)
	o := offer{
		exchange: exchangeID{j.Exchange.TextSalt, j.Exchange.Number}, retry: retry,
		job: &checkerpb.Job{
			Data: canon.Append(buf, j.Code), Confirm: confirm, TimeoutFactor: uint32(inference.TimeoutFactor(ctx)),
		},
		answer: make(chan *checkerpb.Report, 1),
	}
	if err := p.hand(ctx, queueID{j.Profile, p.pinnedTo(o.exchange)}, o); err != nil {
		return result{}, err
	}
	select {
	case report := <-o.answer:
		return parseReport(report, len(j.Extents)+len(j.Units))
	case <-ctx.Done():
		return result{}, ctx.Err()
	}
}

// hand gives an offer to a queue's next free slot. Offers are taken in the order in which they came, so a backlog
// that keeps growing cannot hold up an old epoch for ever. To keep its place in the channel's queue, hand waits in a
// single send, and leaves it to a timer to notice that the replayers lack the profile.
func (p *pool) hand(ctx context.Context, id queueID, o offer) error {
	q := p.queueOf(id)
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	var watch func()
	watch = func() {
		if q.slots.Load() == 0 && (id.replayer != "" || p.connected()) {
			giveUp(errLacking)
		} else if ctx.Err() == nil {
			time.AfterFunc(heartbeatInterval, watch)
		}
	}
	watch()
	line := q.offers
	if o.retry {
		line = q.retries
	}
	select {
	case line <- o:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// parseReport reads the report on a job with n extents. An extent is a prefix of the answer that a sample
// needs checked, and the report has two hashes for each.
func parseReport(report *checkerpb.Report, n int) (r result, err error) {
	const size = len(wire.Hash{})
	switch {
	case report == nil:
		return r, errSlotLost
	case report.State == checkerpb.Report_IMPOSSIBLE: // no run of the model could have the job's metadata
		return result{impossible: true}, nil
	case report.State != checkerpb.Report_REPLAYED || len(report.TextHash) != n*size || len(report.MetadataHash) != n*size || len(report.Trace) != size:
		return r, errFailed
	}
	r.trace = wire.Hash(report.Trace)
	for i := range n {
		r.hashes = append(r.hashes, link.Hashes{Text: wire.Hash(report.TextHash[i*size:]), Metadata: wire.Hash(report.MetadataHash[i*size:])})
	}
	return r, nil
}

// Replay implements the RPC. It feeds jobs to one slot until the stream breaks or the slot falls
// silent.
func (p *pool) Replay(stream checkerpb.Checker_ReplayServer) error {
	ctx := stream.Context()
	hello, err := stream.Recv()
	if err != nil {
		return err
	}
	var profile wire.Hash
	copy(profile[:], hello.Profile)
	if profile != noProfile && profile != inference.IdleProfile && p.self.Accord().Profile(profile) == nil {
		return status.Error(codes.NotFound, "this checker does not know that profile yet")
	}
	// The header tells the replayer that its slot was accepted, without its having to wait for a job.
	if err := stream.SendHeader(nil); err != nil {
		return err
	}
	caller, _ := peer.FromContext(ctx) // all of a replayer's slots share one connection
	replayer := caller.Addr.String()
	if profile == noProfile && !p.connected() {
		p.connectedAt.Store(new(time.Now()))
	}
	shared, pinned := p.queue(profile), p.queueOf(queueID{profile, replayer})
	for _, q := range []*queue{pinned, shared} {
		q.slots.Add(1)
		defer q.slots.Add(-1)
	}
	if profile != noProfile {
		p.slots.Add(1)
		defer p.slots.Add(-1)
	}
	for {
		var o offer
		select {
		case o = <-shared.retries:
		case o = <-pinned.retries:
		default:
			select {
			case o = <-shared.retries:
			case o = <-pinned.retries:
			case o = <-shared.offers:
			case o = <-pinned.offers:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		p.begun.Add(1)
		p.busy.Add(1)
		report := runOn(stream, o.job)
		p.busy.Add(-1)
		if withdrawn := report == nil && ctx.Err() != nil; withdrawn {
			p.pin(o.exchange, replayer)
		}
		o.answer <- report
		if report == nil {
			return errSlotLost
		}
	}
}

// runOn sends a job to a slot and returns its final report, or nil if the stream broke or the slot fell
// silent.
func runOn(stream checkerpb.Checker_ReplayServer, job *checkerpb.Job) *checkerpb.Report {
	watchdog := time.NewTimer(slotTimeout + time.Duration(len(job.Data)/minTransferRate)*time.Second)
	defer watchdog.Stop()
	last := make(chan *checkerpb.Report, 1)
	go func() { // ends with the stream, at the latest
		defer close(last)
		if stream.Send(job) != nil {
			return
		}
		for {
			report, err := stream.Recv()
			if err != nil || report.State != checkerpb.Report_WORKING {
				last <- report
				return
			}
			watchdog.Reset(slotTimeout)
		}
	}()
	select {
	case report := <-last:
		return report
	case <-watchdog.C:
		return nil
	}
}
