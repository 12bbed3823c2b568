package evidence

import (
	"cmp"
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
// Any one epoch may have had a crash, so it gets [wire.Policy.CrashBudget] too, and [wire.Extra.Crash]. The standing
// checks how often.
//
// A lane with no records is no restart, because a lying replica can get a tap to claim lanes that it never uses.
func BudgetFindings(p *wire.Published, a *wire.Accord, previous *wire.Published) (found []*Finding) {
	seals := []wire.Published{*p}
	var before *wire.Seal
	if previous != nil {
		seals, before = []wire.Published{*previous, *p}, &previous.Seal
	}
	policy, signalled, used := a.InForce(p.Seal.Epoch).Policy, OwnBits(&p.Seal, before), usageOf(a, &p.Seal, before)
	mostBytes := min(policy.UnansweredBudget, math.MaxInt64) + uint64(policy.CrashBudget)
	for _, tap := range slices.Sorted(maps.Keys(used)) {
		u := used[tap]
		find := func(f Finding) { found = append(found, f.inEpoch(tap, seals)) }
		if u.restarts > uint64(policy.RestartBudget) {
			find(Finding{Cause: RestartsOverBudget, Count: u.restarts})
		}
		if Growth(u.crash.Refused, u.refused) > policy.RefusalBudget || u.unanswered[wire.ByOperator] > mostBytes ||
			u.unserved > policy.GapBudget.Duration {
			find(Finding{Cause: InputOverBudget, Length: u.unserved, Count: u.refused, Unanswered: u.unanswered})
		}
		tooLarge := u.abortedBytes > mostBytes && Growth(u.crash.AbortedBytes, u.abortedBytes) > policy.UnansweredBudget
		if Growth(u.crash.Aborted, u.aborted) > policy.AbortBudget || tooLarge {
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
	undated                        uint64               // restarts that earlier rules had yet to count, which give no finding
	unanswered                     [wire.Parties]uint64 // bytes of requests, by who ended them
	refused, aborted, abortedBytes uint64               // by the operator
	crash                          wire.Crash           // the part of those that may be excused
}

// usageOf returns each link's usage between two seals. before is nil for the first epoch.
func usageOf(a *wire.Accord, s, before *wire.Seal) map[string]usage {
	used, before := map[string]usage{}, cmp.Or(before, new(wire.Seal))
	for _, e := range s.Cut {
		u, from, to := used[e.Head.Lane.Tap], new(wire.Counters), &e.Head.Counters
		earlier := false // the lane ended before this epoch
		if was := before.Entry(e.Head.Lane); was != nil {
			from = &was.Head.Counters
			earlier = s.Rules.Since(wire.Format5Rules) && isSuperseded(before, was) && was.Head.Size > 0
		}
		switch {
		case !hasEnded(s, &e) || e.Head.Size == 0:
		case RetiredBy(a, e.Head.Lane.Tap, s.Epoch): // It was meant to stop.
		case !earlier:
			u.restarts++
		case !before.Rules.Since(wire.Format5Rules):
			u.undated++
		}
		if a.InForce(s.Epoch).Policy.CrashBudget > 0 {
			u.crash.Refused += Growth(from.Extra.Crash.Refused, to.Extra.Crash.Refused)
			u.crash.Aborted += Growth(from.Extra.Crash.Aborted, to.Extra.Crash.Aborted)
			u.crash.AbortedBytes += Growth(from.Extra.Crash.AbortedBytes, to.Extra.Crash.AbortedBytes)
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

	Crash wire.Crash // the part of those that a lost connection cost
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

// In returns only its use of the budgets that another has used too.
func (i *Interruption) In(other Interruption) *Interruption {
	shared := *i
	if other.Unserved == 0 {
		shared.Unserved = 0
	}
	for k, n := range shared.counts() {
		*n *= min(*other.counts()[k], 1)
	}
	return &shared
}

// ExcuseCrash takes away what one crash may have cost.
func (i *Interruption) ExcuseCrash(p *wire.Policy) {
	i.RefusedBytes -= min(i.RefusedBytes, uint64(p.CrashBudget))
	i.AbortedBytes -= min(i.AbortedBytes, max(uint64(p.CrashBudget), i.Crash.AbortedBytes))
	i.Refused -= min(i.Refused, i.Crash.Refused)
	i.Aborted -= min(i.Aborted, i.Crash.Aborted)
}

// Interruptions lists the links that had any, by name.
type Interruptions []Interruption

func (l *Interruptions) Code(c *canon.Coder) {
	canon.List(c, (*[]Interruption)(l), func(i *Interruption, c *canon.Coder) {
		c.Name(&i.Tap)
		for _, n := range i.counts() {
			c.U64(n)
		}
		const crashFollows = 1 << 63
		unserved := uint64(i.Unserved)
		if i.Crash != (wire.Crash{}) {
			unserved |= crashFollows
		}
		c.U64(&unserved)
		if c.Reading() {
			i.Unserved = time.Duration(unserved &^ crashFollows)
		}
		if unserved&crashFollows != 0 {
			c.U64(&i.Crash.Refused)
			c.U64(&i.Crash.Aborted)
			c.U64(&i.Crash.AbortedBytes)
		}
	})
}

func interruptionsOf(a *wire.Accord, s, before *wire.Seal) (l Interruptions) {
	used := usageOf(a, s, before)
	for _, tap := range slices.Sorted(maps.Keys(used)) {
		u := used[tap]
		i := Interruption{
			Tap: tap, Restarts: u.restarts + u.undated, Unserved: u.unserved,
			Aborted: u.aborted, AbortedBytes: u.abortedBytes,
			Refused: u.refused, RefusedBytes: u.unanswered[wire.ByOperator], Crash: u.crash,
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
