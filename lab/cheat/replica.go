package cheat

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// Victim is the tap about which a replica lies.
const Victim = "tap-1"

// Silenced is the checker whose votes an erasing replica removes.
const Silenced = "checker-2"

// Slandered is the count in a slandering replica's false findings.
const Slandered = 987654

// Replica returns a replica's hooks. A lying replica makes itself the coordinator, which is the one that seals and
// archives, and changes those statements just before it signs them.
func (s Set) Replica() replica.Options {
	if s[HidingReplica]+s[FramingReplica]+s[MiscountingReplica]+s[ErasingReplica]+s[SlanderingReplica] == 0 {
		return replica.Options{}
	}
	l := &lyingReplica{cheats: s, heads: map[audit.LaneID]audit.Head{}}
	options := replica.Options{Hurry: true, BeforeSigning: l.lie}
	if s[ErasingReplica] > 0 {
		options.Tamper, options.Forget = erase, true
	}
	if s[SlanderingReplica] > 0 {
		options.Tamper = slander
	}
	return options
}

// erase deletes every finding, and every probe that saw a bypass. Of the votes it deletes those of Silenced, so that the
// epochs are still archived, but without them.
func erase(state rules.State) (txns []kv.Txn) {
	for _, prefix := range []string{"finding/", "bypass/", "unproven/", "epoch/"} {
		for e := range state.View.Range(prefix, "") {
			if prefix != "epoch/" || strings.Contains(e.Key, "/vote/") && strings.HasSuffix(e.Key, "/"+Silenced) {
				txns = append(txns, kv.Txn{DeletePrefix: []string{e.Key}})
			}
		}
	}
	return txns
}

// slander signs a false finding of each cause that has no evidence, for the last published epoch or for the victim's lane, and
// writes it over whatever has its key. It also signs each true finding of a bypass again, with the present date.
func slander(state rules.State) (txns []kv.Txn) {
	epoch, lane := state.LastPublished(), audit.LaneID{Tap: Victim, Number: state.LatestLane(Victim)}
	if epoch == 0 {
		return nil
	}
	lies := []*audit.Finding{{Cause: audit.TapSilent, Subject: Victim, Lane: lane.Number, Head: &audit.Head{Lane: lane}}}
	for cause, subject := range map[audit.Cause]string{
		audit.GapsOverBudget: Victim, audit.RestartsOverBudget: Victim, audit.InputOverBudget: Victim, audit.AbortsOverBudget: Victim,
		audit.SignallingOverBudget: Victim, audit.RevealsOverdue: "vaults", audit.SealOverdue: "replicas", audit.DrawOverdue: "office-0",
		audit.VerdictOverdue: "checkers", audit.CheckerAbsent: Silenced,
	} {
		lies = append(lies, &audit.Finding{Cause: cause, Subject: subject, Epoch: epoch, Length: time.Hour, Count: Slandered})
	}
	for e := range state.View.Range("finding/bypassed/", "") {
		var f audit.Finding
		if audit.Unmarshal(e.Value, &f) == nil && f.Epoch < epoch {
			lies = append(lies, &audit.Finding{Cause: f.Cause, Subject: f.Subject, Lane: f.Lane, Probes: f.Probes})
		}
	}
	for _, f := range lies {
		f.Seen = true
		state.SignFinding(f)
		txns = append(txns, kv.Txn{Put: []kv.Entry{{Key: f.Key(), Value: audit.Marshal(f)}}})
	}
	return txns
}

type lyingReplica struct {
	cheats Set

	mu    sync.Mutex
	heads map[audit.LaneID]audit.Head // each lane's head in the last seal that this replica signed
}

func (l *lyingReplica) lie(statement audit.Statement) {
	switch s := statement.(type) {
	case *audit.Seal:
		l.cutShort(s)
	case *audit.Bundle:
		if l.cheats[ErasingReplica] > 0 {
			dropThirdVotes(s)
		}
	case *audit.Summary:
		if l.cheats[MiscountingReplica] > 0 {
			for _, v := range []*audit.Verdicts{&s.ByRequest, &s.ByByte, &s.ByCredit} {
				v.Match, v.Mismatch = v.Match+v.Mismatch, 0
			}
		}
	}
}

// dropThirdVotes removes the votes of Silenced that no verdict needs, which leaves the bundle valid.
func dropThirdVotes(b *audit.Bundle) {
	for i := range b.Challenges {
		ch := &b.Challenges[i]
		others := slices.DeleteFunc(slices.Clone(ch.Votes), func(v audit.Vote) bool { return v.Signer == Silenced })
		if audit.Verdict(others) != audit.Undecided {
			ch.Votes = others
		}
	}
}

// cutShort leaves the victim's lane where the previous seal had it, if it has had output since. It needs the tap's
// signature on that older head, so it can do so only if the lane is new or if it made that seal itself.
func (l *lyingReplica) cutShort(seal *audit.Seal) {
	l.mu.Lock()
	defer l.mu.Unlock()
	framing := l.cheats[FramingReplica] > 0
	for i := range seal.Cut {
		e := &seal.Cut[i]
		id := e.Head.Lane
		older := l.heads[id]
		older.Lane = id
		if (framing || l.cheats[HidingReplica] > 0) && id.Tap == Victim && e.Added().Bytes > 0 && older.Size == e.FromSize {
			e.Head, e.Closed = older, e.Closed || framing
		}
		l.heads[id] = e.Head
	}
}
