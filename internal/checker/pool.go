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

const (
	pulse       = 500 * time.Millisecond // between a busy slot's reports
	silence     = 6 * pulse              // after which its job goes to another
	slowestLink = 100 << 10              // bytes a second allowed for a job to get there
)

var (
	errSlotLost = errors.New("a replayer went away or fell silent during a job")
	errFailed   = errors.New("a replayer could not run a job: see its log")
)

// A pool hands jobs to replayers' slots. A slot is one stream, and gets a job only when it is free.
// So no job queues behind a long one, a slow replayer takes few, and nothing is kept about
// a replayer that would have to be cleaned up when it goes.
type pool struct {
	checkerpb.UnimplementedCheckerServer
	self        *node.Self
	offers      chan offer
	slots, busy atomic.Int64
}

// An offer is a job that waits for a slot, which answers it exactly once.
type offer struct {
	data   []byte
	answer chan *checkerpb.Report // nil if the slot was lost
}

func newPool(self *node.Self) *pool {
	return &pool{self: self, offers: make(chan offer)}
}

func (p *pool) server() *rpc.Server {
	srv := p.self.RPC.Server(rpc.Access{checkerpb.Checker_Replay_FullMethodName: {audit.Checker}})
	checkerpb.RegisterCheckerServer(srv, p)
	return srv
}

// replay runs j on the next free slot. It sets no limit on how long a replay that reports may take.
func (p *pool) replay(ctx context.Context, j *job) (result, error) {
	o := offer{canon.Append(make([]byte, 0, len(j.exchange.Prompt)+len(j.steps)+1024), j.code), make(chan *checkerpb.Report, 1)}
	select {
	case p.offers <- o:
	case <-ctx.Done():
		return result{}, ctx.Err()
	}
	select {
	case report := <-o.answer:
		return parseReport(report, len(j.extents))
	case <-ctx.Done():
		return result{}, ctx.Err()
	}
}

// parseReport reads the report on a job with n extents.
func parseReport(report *checkerpb.Report, n int) (r result, err error) {
	const size = len(audit.Hash{})
	switch {
	case report == nil:
		return r, errSlotLost
	case report.State == checkerpb.Report_IMPOSSIBLE:
		return result{impossible: true}, nil
	case report.State != checkerpb.Report_REPLAYED || len(report.TextHash) != n*size || len(report.MetadataHash) != n*size:
		return r, errFailed
	}
	for i := range n {
		r.hashes = append(r.hashes, link.Hashes{Text: audit.Hash(report.TextHash[i*size:]), Metadata: audit.Hash(report.MetadataHash[i*size:])})
	}
	return r, nil
}

// Replay serves one slot until it is lost.
func (p *pool) Replay(stream checkerpb.Checker_ReplayServer) error {
	ctx := stream.Context()
	if rpc.Caller(ctx).Name != p.self.Name {
		return status.Error(codes.PermissionDenied, "a replayer must hold its own checker's key")
	}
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

// runOn returns a slot's last report on a job, or nil if the slot broke or fell silent.
func runOn(stream checkerpb.Checker_ReplayServer, data []byte) *checkerpb.Report {
	watchdog := time.NewTimer(silence + time.Duration(len(data)/slowestLink)*time.Second)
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
			watchdog.Reset(silence)
		}
	}()
	select {
	case report := <-last:
		return report
	case <-watchdog.C:
		return nil
	}
}
