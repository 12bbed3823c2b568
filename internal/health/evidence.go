package health

import (
	"context"
	"strings"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/ledger"
)

// surveyEvidence returns a line if replicas say that some of the evidence is gone from all of them. It takes two, so that one is honest.
func surveyEvidence(ctx context.Context, self *node.Self) []Line {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	replicas := self.Accord().Names(wire.Replica)
	says := make([]chan bool, len(replicas))
	for i, name := range replicas {
		says[i] = make(chan bool, 1)
		go func() { says[i] <- ask(ctx, self, wire.Node{Name: name}, ledger.AskEvidenceKept) == NotReady }()
	}
	var lost []string
	for i, name := range replicas {
		if <-says[i] {
			lost = append(lost, name)
		}
	}
	if len(lost) < 2 {
		return nil
	}
	return []Line{{"evidence", Lost, "a bundle or an opening is gone from every replica; the logs of " + strings.Join(lost, ", ") + " name the epochs",
		"put the missing .pack files back into one stopped replica's folder lanes, from a copy if there is one; the office's archive may also have the bundles"}}
}
