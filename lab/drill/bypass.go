package drill

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/lab/cheat"
	"github.com/tapseal/tapseal/lab/cluster"
)

// maxCrashes is the most taps that a drill of the bypass cheat starts and kills.
const maxCrashes = 8

// bypass kills every tap, whereupon the cheating operator serves its links with no audit. Under cheat.Split it kills none, since
// that operator serves streams around taps that run. Nothing is
// recorded, so no sample can catch that. It is caught by probes: requests that the checkers send as ordinary
// clients, and which now come back with no receipt. To fit a [Result], bypass counts each tap as one
// epoch with one challenge, and predicts that all are caught.
func (d Drill) bypass(ctx context.Context, nodes []cluster.Node, client *ledger.Client) (*Result, error) {
	n := 0
	for _, node := range nodes {
		if wire.Role(node.Role) == wire.Tap {
			n++
		}
		if wire.Role(node.Role) == wire.Tap && d.Kind == cheat.Bypass {
			if err := kill(node); err != nil {
				return nil, err
			}
		}
	}

	caught := map[string]bool{}
	for began := time.Now(); len(caught) < n && time.Since(began) < auditTimeout; time.Sleep(200 * time.Millisecond) {
		findings, err := client.Findings(ctx)
		if err != nil {
			return nil, err
		}
		for _, f := range findings {
			if f.Cause == evidence.Bypassed {
				caught[f.Subject] = true
			}
		}
	}
	share := 1.0
	if d.Kind == cheat.Split {
		share = d.Share
	}
	return &Result{
		Kind: d.Kind, Share: share, Epochs: n, Caught: len(caught), Predicted: float64(n),
		Challenges: n, Failed: len(caught), PredictedFailed: float64(n), Reasons: map[string]int{"concealment": len(caught)},
	}, nil
}

func kill(node cluster.Node) error {
	p, err := os.FindProcess(node.PID)
	if err == nil {
		err = p.Kill()
	}
	if err != nil {
		return fmt.Errorf("killing %s: %w", node.Name, err)
	}
	return nil
}
