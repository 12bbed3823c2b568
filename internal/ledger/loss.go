package ledger

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/core/proto/replicapb"
)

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

// Remind sends a replica the last seal that the office accepted, or nil if it has accepted none. Only the office may
// call it. If the ledger does not have that seal, a majority of the replicas must have been restored from old copies,
// which they cannot notice by themselves. They then stop permanently, and the error wraps [ErrHistoryLost].
func (c *Client) Remind(ctx context.Context, accepted *audit.Seal) error {
	req := new(replicapb.Data)
	if accepted != nil {
		req.Data = audit.Marshal(accepted)
	}
	_, err := call(ctx, c, func(ctx context.Context, r replicapb.ReplicaClient) (*replicapb.Empty, error) {
		return r.Remind(ctx, req)
	})
	return err
}
