package rules

import (
	"maps"
	"slices"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/canon"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// A gap is a period in which a link's tap is not recording. It runs from when a majority of the replicas last heard
// from the tap on one lane, until the tap opens its next lane. The tap may have crashed, or the operator may have
// served customers without it. The checkers' probes, which are requests sent as an ordinary client, help to tell
// which. A gap has these stages:
//
//  1. The lane falls silent. Replicas notice that with [State.UpdateLastHeard].
//  2. The coordinator fences the lane, and records the gap with [State.OpenGap].
//  3. The next seal closes the lane, and counts the gap against the link's budget.
//  4. [State.ExplainGaps] makes the finding that the checkers' probes support, and finally deletes the gap.
//
// A link that an amendment has retired has no gaps from the stated epoch on. Its last lane is still fenced and closed in this way.
//
// To fence a lane is to have a majority refuse any more of its records. The budget is the policy's GapBudget, which
// limits a link's total gaps in an epoch.
//
// Gaps are measured in ledger time, so neither the tap's clock nor an outage of the replicas adds to them. That suits
// a budget, which is held against the operator. The real time for which a link was unrecorded is measured separately
// (see coverage.go).
const (
	// silentAfter is how long a lane must go unheard to count as silent. An idle tap sends four heartbeats in that
	// time.
	silentAfter = time.Second
	// probeWait is how long a gap that has ended waits for probes that were still under way.
	probeWait = 2 * time.Second
)

// A gap is the ledger's record of the gap that follows a fenced lane.
type gap struct {
	start     time.Duration // in ledger time
	unixMilli int64         // the start by the wall clock, for people to read
	head      audit.Head    // the lane's head when it was fenced
}

func (g *gap) code(c *canon.Coder) {
	canon.I64(c, &g.start)
	canon.I64(c, &g.unixMilli)
	c.Nested(func() []byte { return audit.Marshal(&g.head) }, func(data []byte) error { return audit.Unmarshal(data, &g.head) })
}

func (g *gap) finding(cause audit.Cause) *audit.Finding {
	return &audit.Finding{Cause: cause, Subject: g.head.Lane.Tap, Lane: g.head.Lane.Number, Time: time.UnixMilli(g.unixMilli), Head: &g.head}
}

// successor returns the lane that the same tap opens next.
func successor(id audit.LaneID) audit.LaneID { return audit.LaneID{Tap: id.Tap, Number: id.Number + 1} }

// HasGap reports whether a lane is fenced, and the gap after it is still in the ledger.
func (s State) HasGap(id audit.LaneID) bool { return gaps.at(id).exists(s) }

// gapEnd returns when a gap ended, or the present if it has not.
func (s State) gapEnd(g gap) (end time.Duration, ended bool) {
	end, ended = s.openedAt(successor(g.head.Lane))
	if !ended {
		end = s.Now()
	}
	return max(end, g.start), ended
}

// isRetired reports whether an amendment has retired a tap, from the open epoch or an earlier one.
func (s State) isRetired(tap string) bool { return s.Accord.RetiredBy(tap, s.LastSealed()+1) }

// LiveLanes returns the open lanes that have no gap yet.
func (s State) LiveLanes() []audit.LaneID { return slices.DeleteFunc(s.OpenLanes(), s.HasGap) }

// LastHeard holds the ledger time at which a majority last heard each live lane. Each replica keeps its own, in memory.
type LastHeard map[audit.LaneID]time.Duration

// UpdateLastHeard returns a replacement for before, which is its own previous result. silences[i] is a real time for
// which some majority of the replicas has heard nothing on the lane ids[i].
//
// Replicas that were paused wake up to a long silence that is not the tap's fault. So a lane's time never moves back,
// and a lane that is missing from before counts as heard at most silentAfter ago. The rest of a silence must pass in
// ledger time, while the replicas are listening.
func (s State) UpdateLastHeard(before LastHeard, ids []audit.LaneID, silences []time.Duration) LastHeard {
	after := make(LastHeard, len(ids))
	for i, id := range ids {
		opened, _ := s.openedAt(id)
		heard, known := before[id]
		if !known {
			heard = s.Now() - silentAfter
		}
		after[id] = max(opened, heard, s.Now()-silences[i])
	}
	return after
}

// isSilent reports whether a live lane may be at the start of a gap.
func (s State) isSilent(heard LastHeard, id audit.LaneID) bool {
	at, ok := heard[id]
	return ok && s.Now()-at >= silentAfter
}

// LanesToFence returns the live lanes that should end. A lane should end if its tap has opened a later lane, if it has
// been silent for the policy's Silence, or if the tap has lied about it. A tap has lied if it signed two histories of
// the lane, or a release whose record the lane lacks (see receipts.go).
func (s State) LanesToFence(heard LastHeard) (edges []Edge) {
	previous, limit := s.Seal(s.LastSealed()), s.OpenPolicy().Silence.Duration
	for _, id := range slices.SortedFunc(maps.Keys(heard), audit.LaneID.Compare) {
		superseded := id.Number < s.LatestLane(id.Tap)
		timedOut := s.Now()-heard[id] >= limit
		lied := complaints.at(id).exists(s) || s.HasFinding(id, audit.LaneForked, audit.ReceiptMissing, audit.ReceiptUnproven)
		if superseded || timedOut || lied {
			edges = append(edges, Edge{Previous: HeadIn(previous, id), Fence: true})
		}
	}
	return edges
}

// OpenGap records the gap after a fenced lane, which tells the next seal to close the lane. head is the lane's final
// head, and heard is the ledger time at which the gap began. The transaction fails once the lane is closed. Otherwise
// a delayed transaction could create a finished gap again, and have it counted twice.
func (s State) OpenGap(head audit.Head, heard time.Duration) kv.Txn {
	g := gap{start: heard, unixMilli: s.Wall.Add(heard - s.Now()).UnixMilli(), head: head}
	t := create(gaps.at(head.Lane).entry(g))
	t.Present = []string{openLanes.at(head.Lane).name}
	return t
}

// ExplainGaps gives each gap the finding that the evidence so far supports.
// It deletes the gaps that are finished with, and the dark probes that belong to no gap.
func (s State) ExplainGaps(heard LastHeard) (txns []kv.Txn) {
	for g := range gaps.values(s) {
		txns = append(txns, s.explainGap(g)...)
	}
	dark := probes(audit.ProbeDark)
	for _, id := range dark.lanes(s) {
		if !s.HasGap(id) && !s.isSilent(heard, id) {
			txns = append(txns, kv.Txn{Absent: []string{gaps.at(id).name}, DeletePrefix: []string{dark.below(id).name}})
		}
	}
	return txns
}

// explainGap takes one gap a step further. A gap that is still going on is reported as unexplained (TapSilent). Once
// the tap is back, the gap is reported as a mere outage (TapReturned), provided that no probe got output meanwhile and
// that the probes are working. When no better finding can come, and a seal has counted the whole gap, explainGap
// deletes it.
//
// A link's retirement ends its gap too. If the gap had been reported by then, it is likewise reported as an outage
// (TapRetired). Otherwise it is only the tap's exit, and needs no finding.
func (s State) explainGap(g gap) []kv.Txn {
	id := g.head.Lane
	end, ended := s.gapEnd(g)
	concealed := s.HasFinding(id, audit.Bypassed, audit.ReceiptMissing, audit.LaneForked)
	// A probe that got output without a receipt keeps the gap unexplained, even if it proves
	// nothing. One checker's word is no proof, since that checker may be the one that lies.
	doubted := probes(audit.ProbeBypass).below(id).count(s)+probes(audit.ProbeUnproven).below(id).count(s) > 0
	hasFinalFinding := concealed || s.HasFinding(id, audit.TapReturned) || doubted && s.HasFinding(id, audit.TapSilent)
	retired := !ended && s.isRetired(id.Tap)
	switch {
	case hasFinalFinding, retired && (s.HasFinding(id, audit.TapRetired) || !s.HasFinding(id, audit.TapSilent)):
		countedBySeal := (retired || ended && end <= s.SealedAt(s.LastSealed())) && closedLanes.at(id).exists(s)
		if countedBySeal {
			return []kv.Txn{{DeletePrefix: []string{gaps.at(id).name}}}
		}
	case complaints.at(id).exists(s):
		// Wait: the complaint is about to become a finding of concealment.
	case retired:
		return s.Report(g.finding(audit.TapRetired))
	case !ended || doubted || s.probesFail(id.Tap):
		return s.Report(g.finding(audit.TapSilent))
	case s.Now()-end >= probeWait:
		f := g.finding(audit.TapReturned)
		f.Next = laneClaims.at(successor(id)).get(s)
		f.Length, f.Count = end-g.start, s.darkProbes(id)
		return s.Report(f)
	}
	return nil
}

// darkProbes returns how many dark probes at least two checkers have each reported in a lane's gap.
func (s State) darkProbes(id audit.LaneID) uint64 {
	var counts []uint64
	for _, checker := range s.Accord.Names(audit.Checker) {
		counts = append(counts, uint64(probes(audit.ProbeDark).below(id).under(checker).count(s)))
	}
	return audit.MedianChecker(counts)
}

// ReportBypasses makes a finding of concealment (Bypassed) wherever two checkers got output from a link without a
// receipt. Two are enough, because at least one of them is honest. If the output came over a path on which a third
// party could have stripped the receipts, the finding is the weaker BypassUnproven.
func (s State) ReportBypasses() (txns []kv.Txn) {
	for _, f := range s.bypasses() {
		txns = append(txns, s.Report(f)...)
	}
	return txns
}

// bypasses returns the unsigned findings that the probes call for.
func (s State) bypasses() (found []*audit.Finding) {
	for _, tap := range s.Accord.NamesSince(audit.Tap, s.LastSealed()) {
		found = append(found, s.probePair(tap, audit.ProbeBypass, audit.Bypassed), s.probePair(tap, audit.ProbeUnproven, audit.BypassUnproven))
	}
	return slices.DeleteFunc(found, func(f *audit.Finding) bool { return f == nil })
}

// probePair returns a finding, or nil, from two different checkers' probes of a tap with the same outcome. The two need
// not name the same lane, or the operator could keep them apart by restarting the tap. So that no probe is used
// twice, it looks only at lanes after the one in the last such finding.
func (s State) probePair(tap string, outcome audit.ProbeOutcome, cause audit.Cause) *audit.Finding {
	table, from := probes(outcome), ""
	if last, ok := s.lastFinding(cause, tap); ok {
		from = table.at(audit.LaneID{Tap: tap, Number: last.Lane + 1}).name
	}
	var first *audit.Probe
	for e := range s.View.Range(table.under(tap).name, from) {
		p := table.parse(e)
		if first != nil && first.Signer != p.Signer {
			return &audit.Finding{Cause: cause, Subject: tap, Lane: p.Lane.Number, Probes: []audit.Probe{*first, *p}}
		}
		first = p
	}
	return nil
}

// overBudget returns an unsigned finding for each budget that a link exceeded in the epoch being sealed. The policy
// has budgets for each link and epoch: for the total length of gaps, for the number of lanes that ended, and for the
// number and size of the requests that the operator refused and of the answers that it cut short. The time for which
// the tap turned requests away, for want of a gateway, may be as long as the gaps. What a client or the tap ended is
// left out, and so is what the operator blames on the input, since any client can cause those at will.
//
// A release schedule adds a budget for the operator's own stalls and cuts, which can be signals.
//
// A gap counts from its very start in each epoch that it touches, so that a long gap cannot hide by spanning several
// epochs. It is reported only in the epoch in which it first takes the link over its budget.
func (s State) overBudget(seal, previous *audit.Seal) (found []*audit.Finding) {
	type usage struct {
		gaps                           time.Duration
		gapsCounted                    time.Duration // the part of gaps that an earlier seal has counted too
		unserved                       time.Duration
		restarts                       uint64
		unanswered                     [audit.Parties]uint64 // bytes of requests, by who ended them
		refused, aborted, abortedBytes uint64                // by the operator
	}
	used := map[string]usage{}
	began := s.SealedAt(seal.Epoch - 1)
	for g := range gaps.values(s) {
		if end, _ := s.gapEnd(g); end > began {
			u := used[g.head.Lane.Tap]
			u.gaps += end - g.start
			if closedLanes.at(g.head.Lane).exists(s) {
				u.gapsCounted += max(0, began-g.start)
			}
			used[g.head.Lane.Tap] = u
		}
	}
	for _, e := range seal.Cut {
		u, from := used[e.Head.Lane.Tap], HeadIn(previous, e.Head.Lane)
		if e.Closed {
			u.restarts++
		}
		for by, total := range e.Head.Counters.Unanswered {
			u.unanswered[by] += total - from.Counters.Unanswered[by]
		}
		u.refused += e.Head.Counters.Refused[audit.ByOperator] - from.Counters.Refused[audit.ByOperator]
		u.aborted += e.Head.Counters.CutShort[audit.ByOperator] - from.Counters.CutShort[audit.ByOperator]
		u.abortedBytes += e.Head.Counters.AbortedBytes - from.Counters.AbortedBytes
		u.unserved += e.Head.Counters.Unserved - from.Counters.Unserved
		used[e.Head.Lane.Tap] = u
	}
	policy, signalled := s.policy(seal.Epoch), seal.OwnBits(previous)
	for _, tap := range slices.Sorted(maps.Keys(used)) {
		u := used[tap]
		if s.Accord.RetiredBy(tap, seal.Epoch) {
			u.gaps, u.restarts = 0, 0 // The tap was meant to stop.
		}
		if limit := policy.GapBudget.Duration; u.gaps > limit && u.gapsCounted <= limit {
			found = append(found, &audit.Finding{Cause: audit.GapsOverBudget, Subject: tap, Length: u.gaps})
		}
		if u.restarts > uint64(policy.RestartBudget) {
			found = append(found, &audit.Finding{Cause: audit.RestartsOverBudget, Subject: tap, Count: u.restarts})
		}
		if u.refused > policy.RefusalBudget || u.unanswered[audit.ByOperator] > policy.UnansweredBudget || u.unserved > policy.GapBudget.Duration {
			found = append(found, &audit.Finding{Cause: audit.InputOverBudget, Subject: tap, Length: u.unserved, Count: u.refused, Unanswered: u.unanswered})
		}
		if u.aborted > policy.AbortBudget || u.abortedBytes > policy.UnansweredBudget {
			size := [audit.Parties]uint64{audit.ByOperator: u.abortedBytes}
			found = append(found, &audit.Finding{Cause: audit.AbortsOverBudget, Subject: tap, Count: u.aborted, Unanswered: size})
		}
		if signalled[tap] > policy.Schedule.Budget {
			found = append(found, &audit.Finding{Cause: audit.SignallingOverBudget, Subject: tap, Count: signalled[tap]})
		}
	}
	return found
}

// A Link is what the replicas know of one tap at present.
type Link struct {
	Tap     string
	Lane    uint64        // the tap's latest lane, or 0 if it has never opened one
	Gap     bool          // a majority does not hear the tap
	Silence time.Duration // for how long, in ledger time
}

// Links returns the state of every tap that should be recording, now or later.
func (s State) Links(heard LastHeard) (links []Link) {
	for _, tap := range s.Accord.NamesSince(audit.Tap, s.LastSealed()+1) {
		id := audit.LaneID{Tap: tap, Number: s.LatestLane(tap)}
		link := Link{Tap: tap, Lane: id.Number}
		if g, ok := gaps.at(id).lookup(s); ok {
			link.Gap, link.Silence = true, s.Now()-g.start
		} else if s.isSilent(heard, id) {
			link.Gap, link.Silence = true, s.Now()-heard[id]
		}
		links = append(links, link)
	}
	return links
}
