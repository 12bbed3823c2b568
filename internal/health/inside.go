package health

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/reports"
	"github.com/tapseal/tapseal/standing"
)

// This file has the lines that come from the taps' reports, and says whom the operator should call.

const (
	slowReplica = 250 * time.Millisecond
	failedFor   = 24 * time.Hour // how long a failed challenge keeps its line

	failedAdvice = `find the server with "tapseal explain", and take it out of service; the office has each challenge's number`
)

// surveyReports gives the lines of slow replicas their state, and returns lines for verdicts that are late or have lately failed.
func surveyReports(ctx context.Context, inside *node.Self, p progress, lines []Line) (more []Line) {
	a := inside.Accord()
	r := reports.Ask(ctx, inside, a.Directory().StayingNames(wire.Tap))
	for _, tap := range slices.Sorted(maps.Keys(r.ByTap)) {
		slow := maps.Clone(r.ByTap[tap].GetLagSeconds())
		maps.DeleteFunc(slow, func(_ string, lag float64) bool { return lag < slowReplica.Seconds() })
		if len(slow) <= len(a.Replicas())-a.Majority() || len(slow) == len(a.Replicas()) { // Nobody waits, or the tap is the cause.
			continue
		}
		for i, l := range lines {
			if lag, ok := slow[l.Name]; ok {
				detail := fmt.Sprintf("%s keeps waiting %v for it", tap, time.Duration(lag*float64(time.Second)).Round(time.Millisecond))
				lines[i] = Line{l.Name, Slow, detail, "its party must see to its disk and network; meanwhile answers wait too"}
			}
		}
	}
	b := cmp.Or(r.Bulletin, new(wire.Bulletin))
	const slack = 2                                                                                  // epochs, as in [progress.judge]
	if p.verdictsOverdue(a) || b.Unjudged > p.Frozen && b.Unjudged+slack < min(b.Epoch, p.Settled) { // Other keys see each checker for themselves.
		more = append(more, Line{"checkers", Behind, fmt.Sprintf("epoch %d has long been revealed, and still waits for verdicts", p.Frozen+1), checkersAdvice})
	} else if b.LackEngines {
		more = append(more, Line{"checkers", NotReady, "two of them cannot replay some model, so its samples will wait for verdicts", checkersAdvice})
	}
	if b.LastFailed > 0 && b.Epoch-b.LastFailed <= uint64(failedFor/inside.Policy().Epoch.Duration) {
		detail := fmt.Sprintf("%d mismatches and %d missed reveals so far, the last in epoch %d", b.Mismatch, b.Missed, b.LastFailed)
		advice := failedAdvice
		if standing.ReadBulletin(a, b).FailedAnswers == 0 {
			advice = "only idle work has failed: check the workers and their accelerators"
		}
		more = append(more, Line{"verdicts", Failed, detail, advice})
	}
	// Either sign alone could be a wrong clock, or short epochs.
	if age := time.Since(time.Unix(b.Time, 0)); r.Bulletin != nil && age > time.Minute && b.Epoch < p.Sealed {
		detail := fmt.Sprintf("the office's last is %v old, so later failures would not show", age.Round(time.Second))
		more = append(more, Line{"bulletin", Behind, detail, "call the office"})
	}
	return more
}

// WhomToCall returns who can mend what a line of the operator's survey reports, or "" if nothing is wrong.
func WhomToCall(a *wire.Accord, l Line) string {
	n, isNode := a.Directory().Node(l.Name)
	named, _ := strings.CutPrefix(l.Advice, "call ")
	named, isAwaited := strings.CutSuffix(named, ": "+awaitedAdvice)
	byAudit := l.Name == "ledger" || l.Name == "bulletin" || l.Advice == checkersAdvice
	if i := slices.IndexFunc(refusals, func(r refusal) bool { return r.detail == l.Detail }); i >= 0 && refusals[i].cause != wire.ReplicasAreAway {
		isNode, byAudit = false, refusals[i].byAudit
	}
	switch {
	case l.State == OK || l.State == NotChecked:
		return ""
	case l.Detail == unrevealedDetail:
	case isAwaited:
		return named
	case isNode && !n.Role.Inside():
		return partiesOf(a, []string{l.Name})
	case byAudit:
		offices := a.Directory().StayingNames(wire.Office)
		return partiesOf(a, offices)
	}
	return "your own staff"
}
