package evidence

import (
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// This file has the findings that follow from one epoch's own evidence, with no replica's word: budgets from two
// seals, and dissent and laziness from the votes.

// BudgetFindings returns a finding for each budget that a link exceeded in the epoch. previous is the epoch before, or nil for the
// first. Both must have been verified, and the one must follow the other.
//
// The policy has budgets for each link and epoch: for the number of lanes that ended, and for the number and size of the
// requests that the operator refused and of the answers that it cut short. The time for which the tap turned requests
// away, for want of a gateway, may be as long as the gaps. What a client or the tap ended is left out, and so is what the
// operator blames on the input, since any client can cause those at will. A release schedule adds a budget for the
// operator's own stalls and cuts, which can be signals.
//
// Any one epoch may have had a crash, so it gets [wire.Policy.CrashBudget] too. The standing checks how often.
//
// A lane with no records is no restart, because a lying replica can get a tap to claim lanes that it never uses.
func BudgetFindings(p *wire.Published, a *wire.Accord, previous *wire.Published) (found []*Finding) {
	seals := []wire.Published{*p}
	var before *wire.Seal
	if previous != nil {
		seals, before = []wire.Published{*previous, *p}, &previous.Seal
	}
	policy, signalled, used := a.TermsAt(p.Seal.Epoch).Policy, OwnBits(&p.Seal, before), usageOf(a, &p.Seal, before)
	mostBytes := min(policy.UnansweredBudget, math.MaxInt64) + uint64(policy.CrashBudget)
	for _, tap := range slices.Sorted(maps.Keys(used)) {
		u := used[tap]
		find := func(f Finding) { found = append(found, f.inEpoch(tap, seals)) }
		if u.restarts > uint64(policy.RestartBudget) {
			find(Finding{Cause: RestartsOverBudget, Count: u.restarts})
		}
		if u.refused > policy.RefusalBudget || u.unanswered[wire.ByOperator] > mostBytes ||
			u.unserved > policy.GapBudget.Duration {
			find(Finding{Cause: InputOverBudget, Length: u.unserved, Count: u.refused, Unanswered: u.unanswered})
		}
		if u.aborted > policy.AbortBudget || u.abortedBytes > mostBytes {
			find(Finding{Cause: AbortsOverBudget, Count: u.aborted, Unanswered: [wire.Parties]uint64{wire.ByOperator: u.abortedBytes}})
		}
		if signalled[tap] > policy.Schedule.Budget {
			find(Finding{Cause: SignallingOverBudget, Count: signalled[tap]})
		}
	}
	return found
}

// A usage is how much of its budgets a link used in an epoch.
type usage struct {
	unserved                       time.Duration
	restarts                       uint64
	unanswered                     [wire.Parties]uint64 // bytes of requests, by who ended them
	refused, aborted, abortedBytes uint64               // by the operator
}

// usageOf returns each link's usage between two seals. before is nil for the first epoch.
func usageOf(a *wire.Accord, s, before *wire.Seal) map[string]usage {
	used := map[string]usage{}
	for _, e := range s.Cut {
		u, from, to := used[e.Head.Lane.Tap], new(wire.Counters), &e.Head.Counters
		if before != nil && before.Entry(e.Head.Lane) != nil {
			from = &before.Entry(e.Head.Lane).Head.Counters
		}
		if e.Closed && e.Head.Size > 0 && !RetiredBy(a, e.Head.Lane.Tap, s.Epoch) { // A retired tap was meant to stop.
			u.restarts++
		}
		for by := range wire.Parties {
			u.unanswered[by] += Growth(from.Unanswered[by], to.Unanswered[by])
		}
		u.refused += Growth(from.Refused[wire.ByOperator], to.Refused[wire.ByOperator])
		u.aborted += Growth(from.CutShort[wire.ByOperator], to.CutShort[wire.ByOperator])
		u.abortedBytes += Growth(from.AbortedBytes, to.AbortedBytes)
		u.unserved = SaturatingAdd(u.unserved, max(0, to.Unserved-from.Unserved))
		used[e.Head.Lane.Tap] = u
	}
	return used
}

// An Interruption is what a link used in one epoch of the budgets that must last for [wire.Policy.BudgetWindow].
type Interruption struct {
	Tap      string
	Restarts uint64
	Unserved time.Duration

	Refused, RefusedBytes, Aborted, AbortedBytes uint64 // by the operator
}

func (i *Interruption) counts() [5]*uint64 {
	return [...]*uint64{&i.Restarts, &i.Refused, &i.RefusedBytes, &i.Aborted, &i.AbortedBytes}
}

// Add adds another epoch's.
func (i *Interruption) Add(other Interruption) {
	i.Unserved = SaturatingAdd(i.Unserved, other.Unserved)
	for k, n := range i.counts() {
		*n += *other.counts()[k]
	}
}

// Exceeds reports whether it is over any of the budgets.
func (i *Interruption) Exceeds(p *wire.Policy) bool {
	return i.Restarts > uint64(p.RestartBudget) || i.Unserved > p.GapBudget.Duration || i.Refused > p.RefusalBudget ||
		i.Aborted > p.AbortBudget || i.Bytes() > p.UnansweredBudget
}

// Bytes returns how much of [wire.Policy.UnansweredBudget] it uses.
func (i *Interruption) Bytes() uint64 { return max(i.RefusedBytes, i.AbortedBytes) }

// ExcuseCrash takes away the bytes that one crash may have cost.
func (i *Interruption) ExcuseCrash(p *wire.Policy) {
	i.RefusedBytes -= min(i.RefusedBytes, uint64(p.CrashBudget))
	i.AbortedBytes -= min(i.AbortedBytes, uint64(p.CrashBudget))
}

// Interruptions lists the links that had any, by name.
type Interruptions []Interruption

func (l *Interruptions) Code(c *canon.Coder) {
	canon.List(c, (*[]Interruption)(l), func(i *Interruption, c *canon.Coder) {
		c.Name(&i.Tap)
		for _, n := range i.counts() {
			c.U64(n)
		}
		canon.I64(c, &i.Unserved)
	})
}

func interruptionsOf(a *wire.Accord, s, before *wire.Seal) (l Interruptions) {
	used := usageOf(a, s, before)
	for _, tap := range slices.Sorted(maps.Keys(used)) {
		u := used[tap]
		i := Interruption{
			Tap: tap, Restarts: u.restarts, Unserved: u.unserved, Aborted: u.aborted, AbortedBytes: u.abortedBytes,
			Refused: u.refused, RefusedBytes: u.unanswered[wire.ByOperator],
		}
		if i != (Interruption{Tap: tap}) {
			l = append(l, i)
		}
	}
	return l
}

// Findings returns those of the bundle's seal, and one for each checker that was outvoted or skipped a replay, with the first
// challenge that shows it. The bundle must have been verified.
func (b *Bundle) Findings(a *wire.Accord) []*Finding {
	found := BudgetFindings(&b.Published, a, b.Previous)
	for i := range b.Challenges {
		for _, f := range voteFindings(&b.Published, b.Challenges[i].Votes) {
			if !slices.ContainsFunc(found, func(earlier *Finding) bool { return earlier.Topic() == f.Topic() }) {
				found = append(found, f)
			}
		}
	}
	return found
}

// voteFindings returns what the votes on one of the epoch's challenges show against a checker. They must be in the order of
// their signers' names.
func voteFindings(p *wire.Published, votes []Vote) (found []*Finding) {
	verdict := Verdict(votes)
	for _, v := range votes {
		if v.Reason.Contradicts(verdict) {
			found = append(found, Finding{Cause: Dissented, Votes: votes}.inEpoch(v.Signer, []wire.Published{*p}))
		}
	}
	for _, checker := range LazyVoters(votes) {
		found = append(found, Finding{Cause: SkippedReplay, Votes: votes}.inEpoch(checker, []wire.Published{*p}))
	}
	return found
}

// inEpoch completes a finding about the epoch of the last of the seals.
func (f Finding) inEpoch(subject string, seals []wire.Published) *Finding {
	seal := &seals[len(seals)-1].Seal
	f.Subject, f.Epoch, f.Time, f.Seals = subject, seal.Epoch, time.UnixMilli(int64(seal.UnixMilli)).UTC(), seals
	return &f
}

// verifyInEpoch checks the seals and votes of a finding, and returns all the findings that they give.
func (f *Finding) verifyInEpoch(a *wire.Accord) ([]*Finding, error) {
	if f.Exhibit != nil {
		return f.verifyTwoVotes(a)
	}
	if len(f.Seals) == 0 {
		return nil, errors.New("it lacks its epoch's seal")
	}
	for i := range f.Seals {
		if err := f.Seals[i].Verify(a); err != nil {
			return nil, err
		}
	}
	p := &f.Seals[len(f.Seals)-1]
	for i, v := range f.Votes {
		if v.Epoch != p.Seal.Epoch || v.Index != f.Votes[0].Index || v.Blob != f.Votes[0].Blob {
			return nil, errors.New("the votes are on different challenges or reveals")
		}
		if i > 0 && f.Votes[i-1].Signer >= v.Signer {
			return nil, errors.New("the votes are repeated or out of order")
		}
		if err := v.Verify(a); err != nil {
			return nil, err
		}
	}
	switch {
	case len(f.Votes) > 0:
		return voteFindings(p, f.Votes), nil
	case p.Seal.Epoch == 1:
		return BudgetFindings(p, a, nil), nil
	case p.Seal.Previous != f.Seals[0].Seal.Root():
		return nil, errors.New("it lacks the seal before its epoch's")
	}
	return BudgetFindings(p, a, &f.Seals[0]), nil
}
