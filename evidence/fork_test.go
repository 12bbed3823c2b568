package evidence_test

import (
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestAForkNeedsTwoSignedHistories(t *testing.T) {
	c := nodetest.New(t, nil)
	head := func(number, size uint64, root wire.Hash) wire.Head {
		h := wire.Head{Lane: wire.LaneID{Tap: "tap-0", Number: number}, Size: size, Root: root}
		c.Sign(&h, "tap-0")
		return h
	}
	x, y, z := wire.Hash{1}, wire.Hash{2}, wire.Hash{3}
	long, unsigned := head(1, 2, wire.NodeHash(x, y)), head(1, 1, x)
	unsigned.Root = z
	for name, tc := range map[string]struct {
		fork wire.Fork
		real bool
	}{
		"two roots at one size":      {wire.Fork{Short: head(1, 1, z), Long: head(1, 1, x), Root: x}, true},
		"a longer history that left": {wire.Fork{Short: head(1, 1, z), Long: long, Root: x, Proof: []wire.Hash{y}}, true},
		"one history":                {wire.Fork{Short: head(1, 1, x), Long: long, Root: x, Proof: []wire.Hash{y}}, false},
		"an invented root":           {wire.Fork{Short: head(1, 1, x), Long: long, Root: z, Proof: []wire.Hash{y}}, false},
		"two lanes":                  {wire.Fork{Short: head(2, 1, z), Long: head(1, 1, x), Root: x}, false},
		"an unsigned head":           {wire.Fork{Short: unsigned, Long: head(1, 1, x), Root: x}, false},
		"the empty head":             {wire.Fork{Short: wire.Head{Lane: long.Lane}, Long: long, Root: x}, false},
	} {
		if err := tc.fork.Verify(c.Accord); (err == nil) != tc.real {
			t.Errorf("%s: %v", name, err)
		}
	}
}
