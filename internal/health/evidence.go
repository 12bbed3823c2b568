package health

import (
	"context"
	"strings"
	"sync"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/ledger"
)

// surveyEvidence returns a line if replicas say that some of the evidence is gone from all of them, and one if they say that
// archiving has stalled. It takes two, so that one is honest.
func surveyEvidence(ctx context.Context, self *node.Self) (lines []Line) {
	var lost, stalled []string
	var asking sync.WaitGroup
	asking.Go(func() { _, lost = pollWithin(ctx, rpc.AnswerTimeout, self, wire.Replica, ledger.AskEvidenceKept) })
	asking.Go(func() { _, stalled = pollWithin(ctx, rpc.AnswerTimeout, self, wire.Replica, ledger.AskArchiving) })
	asking.Wait()
	if len(lost) >= 2 {
		lines = append(lines, Line{"evidence", Lost, "a bundle or an opening is gone from every replica, or has long been unreadable; the logs of " + strings.Join(lost, ", ") + " name the epochs",
			"mend any disk that gives errors, or put the missing .pack files back into one stopped replica's folder lanes, from a copy if there is one; the office's archive may also have the bundles"})
	}
	if len(stalled) >= 2 {
		lines = append(lines, Line{"archiving", Behind, "an epoch has had its verdicts for over a minute, and has no bundle, so the replicas' disks are filling",
			`look for "archiving is held up" in the logs of ` + strings.Join(stalled, ", ")})
	}
	return lines
}

// isWithdrawn reports whether two replicas say that a node's key is withdrawn.
func isWithdrawn(ctx context.Context, self *node.Self, name string) bool {
	yes, _ := pollWithin(ctx, rpc.AnswerTimeout, self, wire.Replica, ledger.AskWithdrawn+name)
	return len(yes) >= 2
}
