package followups

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/internal/office/console"
	"github.com/tapseal/tapseal/internal/office/followup"
	"github.com/tapseal/tapseal/test/bubble"
)

func TestAnOpenedReserveStaysListedOnceItsEpochIsNoLongerHeld(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--taps=1")
		defer c.StartLoad(bubble.Load{Rate: 20})()
		c.WaitSealed(3)
		open := orderOldest(t, c, "tap-0")
		epoch := open - 3
		c.WaitSealed(open + 1)
		var list console.FollowUps
		if err := json.Unmarshal([]byte(c.Page("/api/v1/follow-ups")), &list); err != nil {
			t.Fatal(err)
		}
		if !slices.ContainsFunc(list.Reserves, func(r followup.Reserve) bool { return r.Epoch == epoch && r.OpenedIn >= open }) {
			t.Errorf("epoch %d is not opened in %+v", epoch, list.Reserves)
		}
		_, page, _ := strings.Cut(c.Page("/links/tap-0"), `id="follow-ups"`)
		for _, link := range []string{fmt.Sprintf(`href="/epochs/%d"`, open), fmt.Sprintf("follows_up=%d#", epoch)} {
			if !strings.Contains(page, link) {
				t.Errorf("there is no %s in %s", link, page)
			}
		}
	})
}

// The office is slow to fetch the oldest draw. After the next seal, the replicas no longer give it.
func TestAReserveThatExpiresWhileItIsOrderedCostsNoOther(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--taps=1", "--epoch=4s", "--receipt-window=1h")
		var slow atomic.Bool
		delay := func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, call grpc.UnaryInvoker, o ...grpc.CallOption) error {
			if slow.Load() && method == replicapb.Replica_Seal_FullMethodName && request.(*replicapb.Epoch).Epoch == 1 {
				bubble.Within(bubble.Timeout, func() bool { return c.Metric("replica-0", "replica_published_epoch") > 3 })
			}
			return call(ctx, method, request, reply, conn, o...)
		}
		c.SetHooks("office-0", rpc.Hooks{Dial: []grpc.DialOption{grpc.WithChainUnaryInterceptor(delay)}})
		c.Restart("office-0")
		defer c.StartLoad(bubble.Load{Rate: 2})()
		c.WaitClosed(3)
		c.Page("/api/v1/follow-ups") // The office keeps the seals, so it will ask again only for the draws.
		slow.Store(true)
		response, err := c.HTTP.Post(c.Node("office-0").Public+"/api/v1/follow-ups", "application/json", strings.NewReader(`{"link":"tap-0"}`))
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if said, _ := io.ReadAll(response.Body); !strings.Contains(string(said), "Epoch 1 is no longer held") {
			t.Errorf("the office says %s", said)
		}
		c.WaitSealed(5)
		if p, err := c.Ledger().Seal(t.Context(), 5); err != nil || len(p.Seal.Orders) != 2 {
			t.Errorf("the next seal does not open the other two reserves: %v", err)
		}
	})
}
