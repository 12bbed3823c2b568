package link

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/bubble"
)

// The office streams beside a customer. Its own frames count as the customer's padding, and it knows their sizes.
func TestAnOfficeCannotSubtractItsOwnTrafficFromASeal(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const tokens, own, rounds = 40, 60, 6
		r := newRigWithKey(t, make([]byte, len(link.RecordKey{})))
		_, office := r.askFor(1000, true)
		var before, right uint64
		for round := range uint64(rounds) {
			client, x := r.askFor(100, true)
			for range tokens - 1 {
				x.answer("a", wire.Open)
				time.Sleep(20 * time.Millisecond)
			}
			x.answer("a", wire.Stop)
			for range own {
				office.answer("b", wire.Open)
			}
			client.rest()
			time.Sleep(3 * time.Second)
			bytes := r.sealedHead(func(c wire.Counters) bool { return c.Exchanges > round }).Counters.Bytes
			if (bytes-before)/32 == tokens+own {
				right++
			}
			before = bytes
		}
		if right >= rounds-1 {
			t.Errorf("the office has counted the customer's tokens %d times", right)
		}
	})
}
