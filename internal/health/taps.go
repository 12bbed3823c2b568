package health

import (
	"cmp"
	"context"
	"slices"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/typed"
)

// This file has what the operator learns from its taps, since its keys reach no replica.

// These reasons show that the ledger is behind, though the replicas answer.
const (
	replicasRefuseDetail = "the replicas take no records: they are catching up or full, or the audit is overdue"
	unrevealedDetail     = "the replicas take no records while your reveals are overdue"
	unsealedDetail       = "no published seal covers answers that it has released"
)

// A refusal has the words for a reason that a tap can give, and whom to call about it.
type refusal struct {
	cause          wire.Refusal
	byAudit        bool // the operator cannot mend it
	detail, advice string
}

var refusals = []refusal{
	{wire.GatewaysAreAway, false, "no gateway is serving it", "check its gateways, their vaults and their engines"},
	{wire.ReplicasAreAway, true, "no majority of the replicas answers it", "if other taps are ready, its party must check its network; otherwise call the office about the replicas"},
	{wire.ReplicasRefuse, true, replicasRefuseDetail, "if your vaults are behind, see to them; otherwise call the office"},
	{wire.DrawIsUnfetched, false, "no vault is fetching the audit's draw", "check that the vaults run, have the current accord, and reach the taps"},
	{wire.LinkHasNotBegun, false, "its link's first epoch has not begun", "wait; meanwhile its /health keeps a balancer away"},
	{wire.LaneIsDenied, true, "the replicas give it no lane", "call the office; the tap's /readyz has their reason"},
	{wire.ModelsAreBarred, true, "the checkers cannot replay its models", checkersAdvice},
	{wire.RelayFails, true, "it has long been unable to pass openings to the replicas", "call the office about the replicas' room and network"},
	{wire.SealIsMissing, true, unsealedDetail, "call the office: the replicas cannot seal, or are lying, or are on old disks"},
	{wire.HistoryIsLost, true, "the replicas have lost part of their history", "call the office; " + lossAdvice},
}

// explainRefusal rewrites the line of a tap that is not ready with the tap's own reason.
func explainRefusal(ctx context.Context, self *node.Self, tap wire.Node, line *Line) {
	ctx, cancel := context.WithTimeout(ctx, rpc.AnswerTimeout)
	defer cancel()
	for _, r := range refusals {
		if ask(ctx, self, tap, wire.RefusalQuestion+string(r.cause)) == OK {
			line.Detail, line.Advice = r.detail, r.advice
			return
		}
	}
}

// blameVaults rewrites the lines of the taps that the replicas refuse, for a site whose vaults are unwell and late.
func blameVaults(lines []Line) {
	for i, l := range lines {
		if l.Detail == replicasRefuseDetail {
			lines[i].Detail, lines[i].Advice = unrevealedDetail, "see to the vaults"
		}
	}
}

// awaitedByTaps is [awaitedForSeals], by the replicas' word to a tap.
func awaitedByTaps(ctx context.Context, self *node.Self) []string {
	ctx, cancel := context.WithTimeout(ctx, 2*rpc.AnswerTimeout)
	defer cancel()
	told, _ := poll(ctx, self, wire.Tap, wire.AwaitsQuestion)
	if len(told) == 0 {
		return nil
	}
	return awaitedBy(ctx, self, wire.Node{Name: told[0]})
}

// stoppedByLedger returns the line of a tap that the ledger has stopped, or nil.
func stoppedByLedger(lines []Line) *Line {
	i := slices.IndexFunc(lines, func(l Line) bool { return l.Detail == replicasRefuseDetail || l.Detail == unsealedDetail })
	if i < 0 {
		return nil
	}
	return &lines[i]
}

// partiesOf lists who runs the named nodes.
func partiesOf(a *wire.Accord, names []string) string {
	var parties []string
	for _, name := range names {
		n, _ := a.Directory().Node(name)
		parties = append(parties, typed.Printable(cmp.Or(n.Party, "the party of "+name)))
	}
	slices.Sort(parties)
	return evidence.ListNames(slices.Compact(parties))
}
