//go:build linux

package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tapseal/tapseal/test/promises/verify"
)

// followUp orders a reserve, usually of the oldest epoch that is held. It is no fault for that to be refused.
func (r *run) followUp(ctx context.Context) {
	type reserve struct{ Epoch uint64 }
	link := fmt.Sprint("tap-", rand.N(taps))
	held, _ := ask[reserve](ctx, r, nil, "follow-up", "--link", link, "--list")
	if len(held) > 0 {
		epoch := held[rand.N(2)*rand.N(len(held))].Epoch
		ask[reserve](ctx, r, nil, "follow-up", "--link", link, "--epoch", fmt.Sprint(epoch))
	}
}

// followUpEvery leaves the checkers time for each reserve.
const followUpEvery = 5 * time.Second

// sawOrders takes the orders of the next epoch to be audited. No bundle can show by itself that they are new.
func (h *history) sawOrders(b *verify.Bundle) {
	if h.opened == nil {
		h.opened = map[string]uint64{}
	}
	for _, o := range b.Orders {
		h.count("reserves opened", 1)
		reserve := fmt.Sprintf("the reserve of %s in epoch %d", o.Link, o.Epoch)
		if h.opened[reserve] > 0 {
			h.violate("follow-ups", "%s is opened in epochs %d and %d", reserve, h.opened[reserve], b.Epoch)
		}
		h.opened[reserve] = b.Epoch
	}
}
