package audit_test

import (
	"testing"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestAForkNeedsTwoSignedHistories(t *testing.T) {
	c := nodetest.New(t, nil)
	head := func(number, size uint64, root audit.Hash) audit.Head {
		h := audit.Head{Lane: audit.LaneID{Tap: "tap-0", Number: number}, Size: size, Root: root}
		c.Sign(&h, "tap-0")
		return h
	}
	x, y, z := audit.Hash{1}, audit.Hash{2}, audit.Hash{3}
	long, unsigned := head(1, 2, audit.NodeHash(x, y)), head(1, 1, x)
	unsigned.Root = z
	for name, tc := range map[string]struct {
		fork audit.Fork
		real bool
	}{
		"two roots at one size":      {audit.Fork{Short: head(1, 1, z), Long: head(1, 1, x), Root: x}, true},
		"a longer history that left": {audit.Fork{Short: head(1, 1, z), Long: long, Root: x, Proof: []audit.Hash{y}}, true},
		"one history":                {audit.Fork{Short: head(1, 1, x), Long: long, Root: x, Proof: []audit.Hash{y}}, false},
		"an invented root":           {audit.Fork{Short: head(1, 1, x), Long: long, Root: z, Proof: []audit.Hash{y}}, false},
		"two lanes":                  {audit.Fork{Short: head(2, 1, z), Long: head(1, 1, x), Root: x}, false},
		"an unsigned head":           {audit.Fork{Short: unsigned, Long: head(1, 1, x), Root: x}, false},
		"the empty head":             {audit.Fork{Short: audit.Head{Lane: long.Lane}, Long: long, Root: x}, false},
	} {
		if err := tc.fork.Verify(c.Accord); (err == nil) != tc.real {
			t.Errorf("%s: %v", name, err)
		}
	}
}
