package checker

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/canon"
	"github.com/tapseal/tapseal/internal/node"
	"github.com/tapseal/tapseal/internal/rpc"
	"github.com/tapseal/tapseal/link"
	"github.com/tapseal/tapseal/proto/checkerpb"
)

// This file is the checker's end of a replay. A [link.Job] asks for one exchange to be run through the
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
)

// A pool hands jobs to replayers. A replayer opens one stream, called a slot, for each job that it can
// run at once, and a slot takes a job only when it is free. So no job queues behind a long one, a slow
// replayer takes fewer jobs, and the pool keeps no state that must be cleaned up when a replayer goes
// away.
type pool struct {
	checkerpb.UnimplementedCheckerServer
	self        *node.Self
	offers      chan offer
	slots, busy atomic.Int64
}

// An offer is a job that is waiting for a slot. The slot that takes it sends exactly one answer.
type offer struct {
	data   []byte
	answer chan *checkerpb.Report // receives nil if the slot was lost
}

func newPool(self *node.Self) *pool {
	return &pool{self: self, offers: make(chan offer)}
}

// server returns the server that replayers call. They hold their checker's key, so their role is audit.Checker.
func (p *pool) server() *rpc.Server {
	srv := p.self.RPC.Server(rpc.Access{checkerpb.Checker_Replay_FullMethodName: {audit.Checker}})
	checkerpb.RegisterCheckerServer(srv, p)
	return srv
}

// replay runs j on the next free slot, and returns the result. It is the method that the checker calls,
// whereas [pool.Replay] is the RPC that replayers call. A job may take any length of time, as long as the
// slot sends heartbeats. If the slot is lost, replay returns errSlotLost, and does not try another slot.
func (p *pool) replay(ctx context.Context, j *link.Job) (result, error) {
	buf := make([]byte, 0, len(j.Exchange.Prompt)+len(j.Metadata)+1024)
	o := offer{data: canon.Append(buf, j.Code), answer: make(chan *checkerpb.Report, 1)}
	select {
	case p.offers <- o:
	case <-ctx.Done():
		return result{}, ctx.Err()
	}
	select {
	case report := <-o.answer:
		return parseReport(report, len(j.Extents))
	case <-ctx.Done():
		return result{}, ctx.Err()
	}
}

// parseReport reads the report on a job with n extents. An extent is a prefix of the answer that a sample
// needs checked, and the report has two hashes for each.
func parseReport(report *checkerpb.Report, n int) (r result, err error) {
	const size = len(audit.Hash{})
	switch {
	case report == nil:
		return r, errSlotLost
	case report.State == checkerpb.Report_IMPOSSIBLE: // no run of the model could have the job's metadata
		return result{impossible: true}, nil
	case report.State != checkerpb.Report_REPLAYED || len(report.TextHash) != n*size || len(report.MetadataHash) != n*size:
		return r, errFailed
	}
	for i := range n {
		r.hashes = append(r.hashes, link.Hashes{Text: audit.Hash(report.TextHash[i*size:]), Metadata: audit.Hash(report.MetadataHash[i*size:])})
	}
	return r, nil
}

// Replay implements the RPC. It feeds jobs to one slot until the stream breaks or the slot falls
// silent.
func (p *pool) Replay(stream checkerpb.Checker_ReplayServer) error {
	ctx := stream.Context()
	if rpc.Caller(ctx).Name != p.self.Name {
		return status.Error(codes.PermissionDenied, "a replayer must hold its own checker's key")
	}
	// The header tells the replayer that its slot was accepted, without its having to wait for a job.
	if err := stream.SendHeader(nil); err != nil {
		return err
	}
	p.slots.Add(1)
	defer p.slots.Add(-1)
	for {
		select {
		case o := <-p.offers:
			p.busy.Add(1)
			report := runOn(stream, o.data)
			p.busy.Add(-1)
			o.answer <- report
			if report == nil {
				return errSlotLost
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// runOn sends a job to a slot and returns its final report, or nil if the stream broke or the slot fell
// silent.
func runOn(stream checkerpb.Checker_ReplayServer, data []byte) *checkerpb.Report {
	watchdog := time.NewTimer(slotTimeout + time.Duration(len(data)/minTransferRate)*time.Second)
	defer watchdog.Stop()
	last := make(chan *checkerpb.Report, 1)
	go func() { // ends with the stream, at the latest
		defer close(last)
		if stream.Send(&checkerpb.Job{Data: data}) != nil {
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
