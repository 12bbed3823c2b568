package audit

import (
	"errors"
	"slices"
)

// This file has the evidence that a replica has lied. Each kind rests on the replica's own signature, so
// no replica can frame another.

// SealFault returns the evidence that the signer of seal has lied, for an [Exhibit] of [FalseSeal], or nil
// if there is none. prev is the seal before it, or nil.
func SealFault(a *Accord, prev, seal *Seal) []Seal {
	candidates := [][]Seal{{*seal}}
	if prev != nil {
		candidates = append(candidates, []Seal{*prev, *seal})
	}
	for _, evidence := range candidates {
		if checkFalseSeal(a, seal.Signer, seal.Epoch, evidence) == nil {
			return evidence
		}
	}
	return nil
}

// checkFalseSeal verifies that the replica signed the last of the seals, and that this seal contradicts either
// its own reports or the seal that it names as its predecessor. A bad signature inside the seal is no evidence,
// since the reader may only lack the amendment that brought the key.
func checkFalseSeal(a *Accord, replica string, epoch uint64, seals []Seal) error {
	if len(seals) == 0 || len(seals) > 2 {
		return errors.New("a false seal needs the seal, and at most the one before it")
	}
	seal := &seals[len(seals)-1]
	if seal.Signer != replica || seal.Epoch != epoch {
		return errors.New("the seal is of another replica or epoch")
	}
	if falseSealReason(a, seals) == nil {
		return errors.New("nothing is wrong with the seal")
	}
	return a.CheckSigned(seal, epoch, Replica)
}

func falseSealReason(a *Accord, seals []Seal) error {
	if len(seals) == 1 {
		return seals[0].CheckReasons(a)
	}
	if seals[1].Previous != seals[0].Root() {
		return nil
	}
	return seals[1].Follows(&seals[0])
}

// outcomes are the ways in which a challenge can end, in the order of Verdicts.counts.
var outcomes = [...]Outcome{Match, Mismatch, RevealMissed}

func (v Verdicts) counts() [len(outcomes)]uint32 { return [...]uint32{v.Match, v.Mismatch, v.Missed} }

// Miscount returns votes that contradict a summary of the bundle's epoch, for an [Exhibit] of [Miscounted], or nil
// if it finds none. The bundle must have been verified.
//
// For example, if the summary says that 198 of 200 challenges matched, the votes of three mismatches disprove it.
func (b *Bundle) Miscount(s *Summary) []Vote {
	claimed := s.Verdicts()
	for i, outcome := range outcomes {
		var votes []Vote
		for _, ch := range b.Challenges {
			verdict := ch.Verdict()
			if verdict == Undecided || verdict.Outcome() == outcome {
				continue
			}
			agreeing := slices.DeleteFunc(slices.Clone(ch.Votes), func(v Vote) bool { return v.Reason != verdict })
			votes = append(votes, agreeing[:2]...)
			if count := claimed.counts()[i]; count > 0 && len(votes)/2 > int(claimed.Challenges-count) {
				return votes
			}
		}
	}
	return nil
}

// checkMiscount verifies that the replica signed the summary, and that the votes leave no room for one of its counts.
// The votes are in pairs. Each pair is a verdict, and the pairs are in the order of their challenges.
func checkMiscount(a *Accord, replica string, epoch uint64, s *Summary, votes []Vote) error {
	if s == nil || s.Signer != replica || s.Epoch != epoch || len(votes)%2 != 0 {
		return errors.New("a miscount needs the replica's summary of the epoch, and pairs of votes")
	}
	// Before it archives an epoch, a replica counts the ledger's votes without verifying them, and a liar can forge those.
	if !s.Archived() {
		return errors.New("only the summary of an archived epoch can be a miscount")
	}
	var others [len(outcomes)]uint64 // for each outcome, how many challenges are shown to have another
	for i := 0; i < len(votes); i += 2 {
		x, y := &votes[i], &votes[i+1]
		agree := x.Epoch == epoch && y.Epoch == epoch && x.Index == y.Index && x.Reason == y.Reason && x.Signer != y.Signer
		if !agree || i > 0 && votes[i-1].Index >= x.Index {
			return errors.New("the votes are not verdicts of distinct challenges")
		}
		if err := errors.Join(x.Verify(a), y.Verify(a)); err != nil {
			return err
		}
		for j, outcome := range outcomes {
			if x.Reason.Outcome() != outcome {
				others[j]++
			}
		}
	}
	claimed := s.Verdicts()
	for j, count := range claimed.counts() {
		if count > 0 && uint64(count)+others[j] > uint64(claimed.Challenges) {
			return s.Verify(a)
		}
	}
	return errors.New("the votes do not contradict the summary")
}
