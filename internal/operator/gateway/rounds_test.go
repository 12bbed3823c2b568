package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

func TestAnHonestGatewayStaysUnderTheTapsFrameRate(t *testing.T) {
	if perSecond := time.Second / shortRound; perSecond >= link.FrameRate {
		t.Errorf("a gateway may flush %d frames a second, and a tap would slow it down", perSecond)
	}
}

func TestConnectionsFlushTogetherAndLessOftenWhenTheLinksAreMany(t *testing.T) {
	start := time.Unix(1e9, 0) // of a round of either length
	for links, want := range map[int]time.Duration{1: 4, 4: 4, 5: 8, 64: 8} {
		a := new(wire.Accord)
		a.Nodes = append(slices.Repeat([]wire.Node{{Role: wire.Tap}}, links), wire.Node{Role: wire.Vault})
		for _, flushed := range []time.Duration{0, time.Microsecond, 3 * time.Millisecond} {
			if next := nextRound(start.Add(flushed), roundLength(a)).Sub(start); next != want*time.Millisecond {
				t.Errorf("with %d links, a connection that flushed at %v flushes again at %v", links, flushed, next)
			}
		}
	}
}
