package standing_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// The checkers hear of no seal from epoch 2 until epoch 4 is half over, so their reports of epoch 2 go on until then.
func TestCheckersThatHearOfSealsLateAreNotTakenToBeAbsent(t *testing.T) {
	const epoch, amended = 200 * time.Second, "they did not hear that a link had moved"
	for name, c := range map[string]struct {
		length, quiet time.Duration
		laterRun      uint64
		want          standing.ClaimState
	}{
		"they went on probing":     {5 * epoch / 2, 0, 0, standing.Holds},
		"their probes got nothing": {5 * epoch / 2, epoch, 0, standing.Unconfirmed},
		"they did not run":         {3 * epoch / 2, 0, 1, standing.Unconfirmed},
		"only the samples changed": {5 * epoch / 2, 0, 0, standing.Holds},
		amended:                    {5 * epoch / 2, 0, 0, standing.Unconfirmed},
	} {
		nodes := nodetest.New(t, nodetest.Counts{wire.Tap: 2}, func(terms *wire.Terms) {
			terms.Policy = accord.DefaultPolicy(10*time.Second, 200, 10*time.Second)
		})
		if name == "only the samples changed" {
			nodes.Amend(func(terms *wire.Terms) { terms.Policy.Samples += 2 })
			nodes.Amend(func(terms *wire.Terms) { terms.Policy.Samples += 2 }) // from epoch 3
		} else if name == amended {
			nodes.Amend(func(terms *wire.Terms) { terms.Policy.Samples += 2 })
			nodes.Amend(func(terms *wire.Terms) { // from epoch 3
				terms.Nodes[slices.IndexFunc(terms.Nodes, func(n wire.Node) bool { return n.Role == wire.Tap })].Public = "http://127.0.0.1:9"
			})
		}
		in := newInspectionOf(nodes.Accord)
		for _, length := range []time.Duration{epoch, c.length, 0, epoch / 2, epoch} {
			before := len(in.Reports)
			in.run(int(epoch / time.Second))
			for _, r := range in.Reports[before:] {
				r.Length = length
				if r.Epoch > 2 {
					r.Run = c.laterRun
				}
				if r.Epoch == 2 && c.quiet > 0 {
					r.Doubts = []evidence.LinkDoubt{{Tap: "tap-0", Quiet: c.quiet}}
				}
			}
			if length == 0 {
				in.Reports = in.Reports[:before]
			}
		}
		if got := in.coverage(); got.State != c.want {
			t.Errorf("%s: coverage is %s: %s", name, got.State, got.Because)
		}
	}
}
