//go:build linux

package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tapseal/tapseal/test/promises/verify"
)

// A reserve is one link's further samples of one epoch.
type reserve struct {
	Epoch uint64
	Link  string
}

// followUp orders a reserve, usually of the oldest epoch that is held. It is no fault for that to be refused.
func (r *run) followUp(ctx context.Context) {
	held, _ := ask[reserve](ctx, r, nil, "follow-up", "--link", fmt.Sprint("tap-", rand.N(taps)), "--list")
	if len(held) == 0 {
		return
	}
	wanted := held[rand.N(2)*rand.N(len(held))]
	if _, ok := ask[reserve](ctx, r, nil, "follow-up", "--link", wanted.Link, "--epoch", fmt.Sprint(wanted.Epoch)); ok {
		r.history.sawConfirmed(wanted)
	}
}

// followUpEvery leaves the checkers time for each reserve.
const followUpEvery = 5 * time.Second

// sawConfirmed takes an order that the command has called placed.
func (h *history) sawConfirmed(o reserve) {
	defer h.lock()()
	h.count("orders that were confirmed", 1)
	h.note("the order for %+v is confirmed", o)
	if h.opened[o] == 0 {
		h.ordered[o] = true
	}
}

// sawOrders takes the orders of the next epoch to be audited. No bundle can show by itself that they are new.
func (h *history) sawOrders(b *verify.Bundle) {
	for _, order := range b.Orders {
		h.count("reserves opened", 1)
		o := reserve{order.Epoch, order.Link}
		if h.opened[o] > 0 {
			h.violate("follow-ups", "the reserve %+v is opened in epochs %d and %d", o, h.opened[o], b.Epoch)
		}
		h.opened[o] = b.Epoch
		delete(h.ordered, o)
	}
}

// checkOrdersKept reports each confirmed order that no audited epoch has taken, and no later one may.
func (h *history) checkOrdersKept(a *verify.Accord) {
	defer h.lock()()
	for o := range h.ordered {
		if o.Epoch <= h.last.Epoch && !a.Held(o.Epoch, h.last.Epoch+1) {
			h.violate("follow-ups", "the order for %+v was confirmed, and no epoch up to %d took it", o, h.last.Epoch)
			delete(h.ordered, o)
		}
	}
}
