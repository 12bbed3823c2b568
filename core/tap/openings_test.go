package tap

import (
	"fmt"
	"testing"

	"github.com/tapseal/tapseal/core/room"
	"github.com/tapseal/tapseal/core/tap/relay"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

// A charge is halved when the replicas free an epoch, but an exchange that then ends with no output gets all of it back.
func TestARefundTakesNothingOffOtherClientsCharges(t *testing.T) {
	const charge = 16 << 20
	left := func(freed uint64) int64 {
		o, r := new(openings), &relay.Room{Beyond: 1 << 30}
		answered, unanswered := room.Client{Key: 1 << 40, Group: 2 << 40}, room.Client{Key: 3 << 40, Group: 4 << 40}
		for _, who := range []room.Client{answered, unanswered} {
			if charged, ok := o.admit(r, who, wire.SmallBody+charge, 0); !ok || charged != charge {
				t.Fatalf("admitted: %v, for %d bytes", ok, charged)
			}
		}
		r.Freed = freed
		o.settle(r, unanswered, charge, 0)
		return o.shares.Total()
	}
	if got := left(0); got != charge {
		t.Errorf("within an epoch, %d bytes stay charged, and not %d", got, charge)
	}
	var broken error
	if got := left(1); got != charge/2 {
		broken = fmt.Errorf("an epoch later, %d bytes stay charged, and not %d", got, charge/2)
	}
	knownbug.Shows(t, broken, "later, 0 bytes stay charged")
}
