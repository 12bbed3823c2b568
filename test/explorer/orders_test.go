//go:build linux

package explorer

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/office/followup"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// These runs are the usual ones, but the accord holds a few epochs, and the office keeps ordering the oldest. The
// receipt window is so short that only the hold keeps the replicas' records.

func TestNoOrderAmongFaultsAndAmendmentsBreaksAPromise(t *testing.T) {
	longtest.Only(t)
	eachSeed(t, func(t *testing.T, seed uint64) { explore(t, seed, holding(seed)...) })
}

func TestNoOrderHelpsALyingReplica(t *testing.T) {
	longtest.Only(t)
	eachSeed(t, func(t *testing.T, seed uint64) { exploreWithLiar(t, seed, holding(seed)...) })
}

func holding(seed uint64) []string {
	return []string{
		fmt.Sprint("--policy=hold=", 1+seed%3), "--policy=follow_ups=2", "--receipt-window=1s",
		"--volume-requests=600", "--volume-bytes=2000000", // so that a reserve has about ten samples
	}
}

func (r *run) holds() bool { return r.Accord().InForce(0).Policy.Hold > 0 }

// startOrdering orders reserves until the result is called, if the accord began by holding any.
func (r *run) startOrdering(seed uint64) (stop func()) {
	if !r.holds() {
		return func() {}
	}
	return r.repeat(rand.New(rand.NewPCG(seed, 6)), time.Second, func(ctx context.Context, rng *rand.Rand) {
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		desk := followup.NewDesk(r.Ledger())
		l, err := desk.List(ctx)
		if err != nil || len(l.Reserves) == 0 {
			return
		}
		reserve := oneOf(rng, l.Reserves...)
		epoch := oneOf(rng, l.Oldest, l.Oldest, reserve.Epoch)
		_, err = desk.Open(ctx, reserve.Link, epoch)
		r.Note("order the reserve of %s in epoch %d: %v", reserve.Link, epoch, err)
	})
}

func (a *action) changeHold() {
	setting := fmt.Sprint("hold=", oneOf(a.rng, 0, 1, 2, 4))
	a.amend("set "+setting, nil, a.SetPolicy(setting))
}
