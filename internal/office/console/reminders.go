package console

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/tapseal/tapseal/core/parallel"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// remind shows the replicas a proof of inclusion that a user has kept. If every node's disk has gone back to an old
// copy, that may be all that remembers its root. A majority has cosigned the root, so the user need not be trusted.
func (q *query) remind() (any, error) {
	var request struct {
		Proof []byte `json:"proof"`
	}
	n := new(evidence.Inclusion)
	switch {
	case !q.console.public.allow(q.Request, proofCost):
		return nil, errBusy
	case !q.decodeBody(&request) || wire.Unmarshal(request.Proof, n) != nil:
		return nil, badRequest(`Send {"proof": BASE64} and nothing else, with a proof that was saved with a receipt.`)
	case n.Path == nil || n.Verify(q.accord) != nil:
		return nil, badRequest("That proof has no root that a majority of this accord's replicas cosigned.")
	}
	var held, lost atomic.Int32
	send := func(ctx context.Context, replica pb.ReplicaClient) (*pb.Reminded, error) {
		return replica.Remind(ctx, &pb.Reminder{Inclusion: request.Proof})
	}
	ctx, cancel := context.WithTimeout(q.Context(), catchUpWait)
	defer cancel()
	parallel.Each(q.accord.Replicas(), func(_ int, name string) {
		_, err := quorum.Call(ctx, quorum.New(q.console.self).Pinned(name), send)
		if err == nil {
			held.Add(1)
		} else if errors.Is(err, quorum.ErrHistoryLost) {
			lost.Add(1)
		}
	})
	switch {
	case lost.Load() >= 2: // One could be lying.
		return ruling{Status: "lost", Epoch: n.Epoch}, nil
	case int(held.Load()) >= q.accord.Majority():
		return ruling{Status: "sealed", Epoch: n.Epoch}, nil
	}
	return nil, quorum.ErrUnavailable
}
