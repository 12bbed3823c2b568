package replica

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/canon"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/replica/lanes/logstore"
)

// A gap runs from when a majority last heard a lane's writer until the tap opens its next lane.
// It is measured in ledger time, so no clock of the tap's and no outage of ours adds to it.
// That suits a budget, which is held against the operator. For real time, see coverage.go.
const (
	silentAfter = time.Second     // four missed heartbeats: from here a lane counts as silent
	lastProbes  = 2 * time.Second // how long a gap that has ended waits for probes that were under way
)

type gap struct {
	start     stamp
	unixMilli int64 // its start, for people to read
	head      audit.Head
}

func (g *gap) code(c *canon.Coder) {
	g.start.code(c)
	canon.I64(c, &g.unixMilli)
	logstore.CodeHead(&g.head, c)
}

func (g *gap) finding(cause audit.Cause) *audit.Finding {
	return &audit.Finding{Cause: cause, Subject: g.head.Lane.Tap, Lane: g.head.Lane.Number, Time: time.UnixMilli(g.unixMilli), Head: &g.head}
}

func successor(id audit.LaneID) audit.LaneID { return audit.LaneID{Tap: id.Tap, Number: id.Number + 1} }

func (b book) gaps() (gaps []gap) {
	for e := range b.Range("gap/", "") {
		var g gap
		b.note(e.Key, &g)
		gaps = append(gaps, g)
	}
	return gaps
}

// gapEnd returns when a gap ended, or the present if it has not.
func (b book) gapEnd(g gap) (end time.Duration, ended bool) {
	end, ended = b.openedAt(successor(g.head.Lane))
	if !ended {
		end = b.now()
	}
	return max(end, g.start.at), ended
}

// watched returns the open lanes that have no gap yet.
func (b book) watched() []audit.LaneID {
	return slices.DeleteFunc(b.openLanes(), func(id audit.LaneID) bool { return b.has(laneKey("gap", id)) })
}

// A hearing holds the ledger time at which a majority last heard each watched lane.
type hearing map[audit.LaneID]time.Duration

// hear updates a hearing from a survey of how long each of a majority has not heard each lane.
// Replicas that were paused wake up to a long silence, so a survey is believed for only a moment
// beyond what earlier ones showed. The rest must pass in ledger time, with the replicas listening.
func (b book) hear(before hearing, ids []audit.LaneID, silences []time.Duration) hearing {
	after := make(hearing, len(ids))
	for i, id := range ids {
		opened, _ := b.openedAt(id)
		heard, known := before[id]
		if !known {
			heard = b.now() - silentAfter
		}
		after[id] = max(opened, heard, b.now()-silences[i])
	}
	return after
}

// ending returns the lanes to fence: those that are superseded, long silent, or caught lying.
func (b book) ending(h hearing) (edges []lanes.Edge) {
	previous, limit := b.seal(b.sealed()), b.openPolicy().Silence.Duration
	for _, id := range slices.SortedFunc(maps.Keys(h), audit.LaneID.Compare) {
		if id.Number < b.latestLane(id.Tap) || b.now()-h[id] >= limit ||
			b.has(laneKey("complaint", id)) || b.found(id, audit.LaneForked, audit.ReceiptMissing) {
			edges = append(edges, lanes.Edge{Previous: lastHead(previous, id), Fence: true})
		}
	}
	return edges
}

// openGap notes the gap after a fenced lane, which has the next seal close it.
func (b book) openGap(head audit.Head, heard time.Duration) kv.Txn {
	g := gap{stamp{heard}, b.wall.Add(heard - b.now()).UnixMilli(), head}
	t := create(noteEntry(laneKey("gap", head.Lane), &g))
	t.Present = []string{laneKey("open", head.Lane)}
	return t
}

// explain gives each gap the finding that the evidence so far supports, and clears away what is done with.
func (b book) explain(h hearing) (txns []kv.Txn) {
	for _, g := range b.gaps() {
		id := g.head.Lane
		end, ended := b.gapEnd(g)
		concealed := b.found(id, audit.Bypassed, audit.ReceiptMissing, audit.LaneForked)
		// One checker's word proves nothing either way, since that may be the one that lies.
		doubted := b.Count(laneKey("bypass", id)+"/")+b.Count(laneKey("unproven", id)+"/") > 0
		switch {
		case concealed || b.found(id, audit.TapReturned) || doubted && b.found(id, audit.TapSilent):
			if ended && end <= b.sealedAt(b.sealed()) && b.has(laneKey("closed", id)) {
				txns = append(txns, kv.Txn{DeletePrefix: []string{laneKey("gap", id)}})
			}
		case b.has(laneKey("complaint", id)): // concealment is about to be shown
		case !ended || doubted || b.unprobed(id.Tap):
			txns = append(txns, b.find(g.finding(audit.TapSilent))...)
		case b.now()-end >= lastProbes:
			f := g.finding(audit.TapReturned)
			f.Next = get[audit.LaneClaim](b, laneKey("lane", successor(id)))
			f.Length, f.Count = end-g.start.at, uint64(b.Count(laneKey("dark", id)+"/"))
			txns = append(txns, b.find(f)...)
		}
	}
	var spent []string
	for e := range b.Range("dark/", "") {
		id := laneOf(e.Key)
		if prefix := laneKey("dark", id) + "/"; !b.has(laneKey("gap", id)) && !b.silent(h, id) && !slices.Contains(spent, prefix) {
			spent = append(spent, prefix)
			txns = append(txns, kv.Txn{Absent: []string{laneKey("gap", id)}, DeletePrefix: []string{prefix}})
		}
	}
	return txns
}

// silent reports whether a lane that has no gap yet may be at the start of one.
func (b book) silent(h hearing, id audit.LaneID) bool {
	heard, ok := h[id]
	return ok && b.now()-heard >= silentAfter
}

// bypasses finds concealment wherever two checkers got around a tap, since at least one of them is
// honest. If a third party could have stripped their receipts, it finds only that this is unexplained.
func (b book) bypasses() (txns []kv.Txn) {
	for _, tap := range b.accord.Names(audit.Tap) {
		txns = append(txns, b.witnessed(tap, audit.ProbeBypass, audit.Bypassed)...)
		txns = append(txns, b.witnessed(tap, audit.ProbeUnproven, audit.BypassUnproven)...)
	}
	return txns
}

// witnessed makes a finding of two checkers' probes with one outcome, and uses each once.
// They need not name the same lane, or restarting the tap would keep them apart.
func (b book) witnessed(tap string, outcome audit.ProbeOutcome, cause audit.Cause) []kv.Txn {
	var first *audit.Probe
	unused := ""
	if e, ok := b.Last("finding/" + cause.String() + "/" + tap + "/"); ok {
		unused = laneKey(outcome.String(), audit.LaneID{Tap: tap, Number: parse[audit.Finding](e).Lane + 1})
	}
	for e := range b.Range(outcome.String()+"/"+tap+"/", unused) {
		p := parse[audit.Probe](e)
		if first != nil && first.Signer != p.Signer {
			return b.find(&audit.Finding{Cause: cause, Subject: tap, Lane: p.Lane.Number, Probes: []audit.Probe{*first, *p}})
		}
		first = p
	}
	return nil
}

// overBudget returns a finding for each budget that a link exceeded in the epoch being sealed.
// A gap counts whole in each epoch that it touches, and is reported in the one where it goes over.
func (b book) overBudget(s, previous *audit.Seal) (findings []*audit.Finding) {
	type usage struct {
		gaps, gapsBefore time.Duration
		restarts         uint64
		unanswered       [3]uint64
	}
	used := map[string]usage{}
	began := b.sealedAt(s.Epoch - 1)
	for _, g := range b.gaps() {
		if end, _ := b.gapEnd(g); end > began {
			u := used[g.head.Lane.Tap]
			u.gaps += end - g.start.at
			if b.has(laneKey("closed", g.head.Lane)) { // so an earlier seal has counted that much of it
				u.gapsBefore += max(0, began-g.start.at)
			}
			used[g.head.Lane.Tap] = u
		}
	}
	for _, e := range s.Cut {
		u, was := used[e.Head.Lane.Tap], lastHead(previous, e.Head.Lane)
		if e.Closed {
			u.restarts++
		}
		for by, total := range e.Head.Counters.Unanswered {
			u.unanswered[by] += total - was.Counters.Unanswered[by]
		}
		used[e.Head.Lane.Tap] = u
	}
	policy := b.openPolicy()
	for _, tap := range slices.Sorted(maps.Keys(used)) {
		u := used[tap]
		if limit := policy.GapBudget.Duration; u.gaps > limit && u.gapsBefore <= limit {
			findings = append(findings, &audit.Finding{Cause: audit.GapsOverBudget, Subject: tap, Length: u.gaps})
		}
		if u.restarts > uint64(policy.RestartBudget) {
			findings = append(findings, &audit.Finding{Cause: audit.RestartsOverBudget, Subject: tap, Count: u.restarts})
		}
		if u.unanswered[0]+u.unanswered[1]+u.unanswered[2] > policy.UnansweredBudget {
			findings = append(findings, &audit.Finding{Cause: audit.InputOverBudget, Subject: tap, Unanswered: u.unanswered})
		}
	}
	return findings
}

// watch is every replica's duty of listening for silent lanes, so that any can take over as steward.
// The steward fences first and notes the gap second. If it dies in between, the lane falls silent again.
func (r *replica) watch(ctx context.Context, b book) error {
	ids := b.watched()
	silences, err := r.lanes.Silence(ctx, ids)
	if err != nil {
		return err
	}
	h := b.hear(*r.hearing.Load(), ids, silences)
	r.hearing.Store(&h)
	if !r.isSteward(b) {
		return nil
	}
	if err := r.commit(ctx, append(b.bypasses(), b.explain(h)...)...); err != nil {
		return err
	}
	edges := b.ending(h)
	if len(edges) == 0 {
		return nil
	}
	heads, err := r.lanes.Cut(ctx, edges)
	if err != nil {
		return err
	}
	var txns []kv.Txn
	for _, head := range heads {
		r.self.Log.Info("fenced a lane", "lane", head.Lane, "size", head.Size)
		txns = append(txns, b.openGap(head, h[head.Lane]))
	}
	return r.commit(ctx, txns...)
}

// links returns the state of every tap.
func (b book) links(h hearing) (links []ledger.Link) {
	for _, tap := range b.accord.Names(audit.Tap) {
		id := audit.LaneID{Tap: tap, Number: b.latestLane(tap)}
		l := ledger.Link{Tap: tap, Lane: id.Number}
		if g := new(gap); b.note(laneKey("gap", id), g) {
			l.Gap, l.Silence = true, b.now()-g.start.at
		} else if b.silent(h, id) {
			l.Gap, l.Silence = true, b.now()-h[id]
		}
		links = append(links, l)
	}
	return links
}
