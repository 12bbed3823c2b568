package followups

import (
	"sync"
	"testing"

	"github.com/tapseal/tapseal/internal/office/followup"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func TestEveryConfirmedOrderIsOpenedThoughMoreThanTheQuotaComeAtOnce(t *testing.T) {
	if longtest.Race() && testing.Short() {
		longtest.Only(t)
	}
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--taps=4", "--epoch=6s", "--policy=hold=1", "--policy=follow_ups=1")
		stop := c.StartLoad(bubble.Load{Rate: 60})
		c.WaitSealed(2)
		stop()
		bubble.Eventually(t, "the draw", func() bool { return c.Progress().Drawn == 2 })
		var confirmed sync.Map
		var ordering sync.WaitGroup
		for _, link := range c.Names("tap") {
			ordering.Go(func() { // Each desk stands for another process.
				if _, err := followup.NewDesk(c.Ledger()).Open(t.Context(), link, 2); err == nil {
					confirmed.Store(link, nil)
				} else {
					t.Log(err)
				}
			})
		}
		ordering.Wait()
		if waiting, err := c.Ledger().WaitingOrders(t.Context()); len(waiting) != 1 {
			t.Fatalf("%d orders wait for one place: %v", len(waiting), err)
		}
		c.WaitSealed(3)
		p, err := c.Ledger().Seal(t.Context(), 3)
		if err != nil || len(p.Seal.Orders) != 1 {
			t.Fatalf("the seal is %+v: %v", p, err)
		}
		for link := range confirmed.Range {
			if link != p.Seal.Orders[0].Link {
				t.Errorf("the order for %s was confirmed, and never opened", link)
			}
		}
	})
}

func TestAnOrderThatIsRefusedKeepsNoPlaceInTheQuota(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--taps=1", "--policy=follow_ups=1")
		for _, key := range []string{"refused", "next"} {
			booked, release, err := c.Ledger().BookOrders(t.Context(), []string{key}, 1)
			if len(booked) != 1 {
				t.Fatalf("the %s order has no place: %v", key, err)
			}
			release()
		}
	})
}
