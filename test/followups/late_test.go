package followups

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/followup"
	"github.com/tapseal/tapseal/proto/ballotpb"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

// Ledger time stands still in an outage, so the seal after one is made before that clock says that it is due.
func TestAnOrderThatMissesItsLastSealIsRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.New(t, "--vaults=3", "--epoch=8s", "--samples=2", "--policy=probe=1000h", "--policy=hold=1")
		var endorsed atomic.Bool
		ordered := make(chan struct{})
		holdBallots := func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
			invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			var f evidence.Certificate
			if m, ok := request.(*ballotpb.Motion); ok && wire.Unmarshal(m.Proposal, &f) == nil &&
				f.Slot == (evidence.Slot{Matter: evidence.Chain, Epoch: 2}) {
				endorsed.Store(true)
				<-ordered
			}
			return invoke(ctx, method, request, reply, conn, options...)
		}
		for _, name := range c.Names("replica") {
			c.SetHooks(name, rpc.Hooks{Dial: []grpc.DialOption{grpc.WithChainUnaryInterceptor(holdBallots)}})
		}
		c.Restart(c.Names()...)
		c.WaitReady(c.Names()...)
		c.Chat(2)
		c.WaitClosed(1)
		c.Pause("replica-2", "replica-3")
		time.Sleep(8 * time.Second)
		c.Resume("replica-2", "replica-3")
		bubble.Eventually(t, "a majority to endorse the next seal", endorsed.Load)
		_, err := followup.NewDesk(c.Ledger()).Open(t.Context(), "tap-0", 1)
		close(ordered)
		if opened := c.WaitClosed(2)[1].FollowUps.Challenges > 0; opened != (err == nil) {
			t.Errorf("the reserve is opened (%t), and the order got the error: %v", opened, err)
		}
	})
}

func TestAnEpochThatIsAuditedLateCanBeFollowedUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.New(t, "--vaults=3", "--epoch=2s", "--samples=2", "--policy=probe=1000h", "--policy=hold=2")
		c.Restart(c.Names()...)
		c.WaitReady(c.Names()...)
		c.Kill("office")
		c.WaitSealed(c.Progress().Sealed + 1)
		late := c.Progress().Sealed + 1
		c.Chat(4)
		c.WaitSealed(late + 4)
		c.Restart("office")
		c.WaitClosed(late)
		_, err := followup.NewDesk(c.Ledger()).Open(t.Context(), "tap-0", late)
		knownbug.Shows(t, err, "is no longer held")
	})
}
