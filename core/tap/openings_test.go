package tap

import (
	"testing"

	"github.com/tapseal/tapseal/core/room"
	"github.com/tapseal/tapseal/core/tap/relay"
	"github.com/tapseal/tapseal/core/wire"
)

// A charge is halved when the replicas free an epoch, so an exchange that then ends with no output gets only half of it back.
func TestARefundTakesNothingOffOtherClientsCharges(t *testing.T) {
	const large = 16 << 20
	left := func(freed uint64) int64 {
		o, r := new(openings), &relay.Room{Beyond: 1 << 30}
		answered, unanswered := room.Client{Key: 1 << 40, Group: 2 << 40}, room.Client{Key: 3 << 40, Group: 4 << 40}
		var charged charge
		for _, who := range []room.Client{answered, unanswered} {
			var ok bool
			charged, ok = o.admit(r, who, wire.SmallBody+large, 0)
			if !ok || charged.bytes != large {
				t.Fatalf("admitted: %v, for %d bytes", ok, charged.bytes)
			}
		}
		r.Freed = freed
		o.settle(r, unanswered, charged, 0)
		return o.shares.Total()
	}
	for freed, want := range map[uint64]int64{0: large, 1: large / 2, 3: large / 8, 70: 0} {
		if got := left(freed); got != want {
			t.Errorf("%d epochs later, %d bytes stay charged, and not %d", freed, got, want)
		}
	}
}
