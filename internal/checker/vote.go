package checker

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/inference"
)

// This file has the rules by which a checker judges. Its input is a blob that the operator posted, which
// should be an opening: one sampled exchange, less the answer's text, encrypted to the checkers. The function judge
// first verifies that the opening is what the tap committed. It then has a replayer run the model again, and compares
// the hashes.

// A result is the outcome of a replay.
type result struct {
	impossible bool          // no run of the model could have the job's metadata
	hashes     []link.Hashes // otherwise, the hashes of an honest answer at each of the job's extents
	trace      wire.Hash     // as [inference.Job.Run] returned it
}

// A ruling is the vote for all the samples that have the same committed digest. For samples by byte,
// those are the samples in one piece of an answer. For samples by request or by credit, they are those that drew one
// exchange. Positions count from the start of the lane, as in [wire.Sample].
type ruling struct {
	lane     wire.LaneID
	by       wire.Basis
	from, to uint64 // it covers the positions in [from, to)
	decision
}

// A decision is what a checker needs to cast a vote.
type decision struct {
	reason evidence.Reason
	model  uint16          // as in [evidence.Vote]
	trace  *evidence.Trace // for the vote's tags; nil if it gets none
}

// rulings are everything that one blob decides. They hold no plaintext, so they can be cached.
type rulings []ruling

// on returns the decision on a sample whose reveal names the blob. If no ruling covers the sample, then
// the blob is not an opening of that sample, and the vote is BadOpening. In particular, an invalid blob
// has no rulings at all.
func (rs rulings) on(s wire.Sample) decision {
	for _, r := range rs {
		if r.from <= s.Position && s.Position < r.to && r.by == s.By && r.lane == s.Lane {
			return r.decision
		}
	}
	return decision{reason: evidence.BadOpening}
}

// newRulings returns rulings that cover s and every other sample with the same committed digest. The
// record is the one that holds s. For a sample by byte, leaves are those of the record's frame, and must
// have been verified.
func newRulings(s wire.Sample, record *wire.Record, leaves []wire.Leaf, d decision) rulings {
	if to := record.Totals; s.By != wire.ByByte {
		request := s.Position
		if s.By != wire.ByRequest {
			request = to.Exchanges - 1
		}
		return rulings{
			{s.Lane, wire.ByRequest, request, request + 1, d},
			{s.Lane, wire.ByCredit, to.Credit - record.Credit, to.Credit, d},
			{s.Lane, wire.ByWork, to.Work - record.Work, to.Work, d},
		}
	}
	piece, from := s.Piece(record, leaves), record.Totals.Bytes-uint64(record.Size)
	for _, leaf := range leaves[:piece] {
		from += uint64(leaf.Size)
	}
	return rulings{{s.Lane, s.By, from, from + uint64(leaves[piece].Size), d}}
}

// judge decides every challenge for which the blob is an opening, with one replay if they all match.
// The caller must have verified the draw's proofs.
//
// The rulings depend only on the accord, the draw and the blob, so honest checkers agree whenever they
// run, and in whatever order they see the reveals. Nothing that the operator puts in the blob causes an
// error: an invalid blob gives no rulings, which means a vote of BadOpening. An error is always the
// checker's own fault, and never becomes a vote.
func judge(a *wire.Accord, secret wire.Key, drawn *quorum.Challenges, blob []byte, replay replayFunc) (rulings, error) {
	epoch := drawn.Draw.Epoch
	opening, err := inference.DecryptOpening(a, secret, epoch, blob)
	if errors.Is(err, inference.ErrBadBlob) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	// claimed has the hashes of what the operator served, one pair for each of the opening's prefixes.
	// The opening is sound if they are the hashes that the tap committed.
	claimed, sound := opening.Verify(a, drawn.Samples, drawn.Proofs)
	if !sound {
		return nil, nil
	}
	if opening.Answer.Finish == wire.Worked {
		return judgeIdle(a, drawn, opening, replay)
	}
	declared := func(p link.Prefix) bool { // A follow-up is judged under the terms of the epoch that it is from.
		terms := a.At(cmp.Or(drawn.Samples[p.Index].FollowsUp, epoch))
		return evidence.HasDeclared(terms, opening.Exchange.Model, opening.Answer.Profile)
	}
	var replayed result
	if slices.ContainsFunc(opening.Prefixes, declared) {
		replayed, err = replayAndConfirm(inference.NewJob(opening), replay, func(r result) bool { return slices.Equal(r.hashes, claimed) })
		if err != nil {
			return nil, &replayError{err, opening.Answer.Profile}
		}
	}
	var rs rulings
	model := evidence.ModelNumber(a.At(epoch), opening.Exchange.Model, opening.Answer.Profile)
	trace := agreedTrace(a, opening, claimed, replayed)
	for i, p := range opening.Prefixes {
		reason := evidence.Replayed
		switch {
		case !declared(p):
			reason = evidence.UndeclaredModel
		case replayed.impossible:
			reason = evidence.ImpossibleMetadata
		case replayed.hashes[i].Text != claimed[i].Text:
			reason = evidence.TextDiffers
		case replayed.hashes[i].Metadata != claimed[i].Metadata:
			reason = evidence.MetadataDiffers
		}
		rs = append(rs, newRulings(drawn.Samples[p.Index], &drawn.Proofs[p.Index].Record, p.Leaves, decision{reason, model, trace})...)
	}
	return rs, nil
}

// agreedTrace returns a replay's trace if every honest checker is sure to get the same one, and otherwise nil. A checker
// whose trace differed from the others' would be called lazy.
//
// The trace ends where the committed text and metadata do, however an engine divides its output. So it is the same for
// all who reproduce the whole opening.
func agreedTrace(a *wire.Accord, opening *link.JointOpening, claimed []link.Hashes, replayed result) *evidence.Trace {
	if !slices.Equal(replayed.hashes, claimed) || opening.Exchange.Legacy && !hasLegacyTrace(a, opening) {
		return nil
	}
	return &evidence.Trace{Salt: opening.Exchange.MetaSalt, State: replayed.trace}
}

// minTracedMetadata is the least metadata that a legacy answer needs for its votes to get tags. It is at least one token's.
const minTracedMetadata = 2 * wire.MaxMetadataPerToken

// hasLegacyTrace reports whether votes on a legacy exchange have tags. Its trace has no agreed end if the answer was cut
// after very little metadata. Embeddings are always replayed to their end, so there the numbers stand in for the metadata.
func hasLegacyTrace(a *wire.Accord, opening *link.JointOpening) bool {
	committed := len(opening.Answer.Metadata)
	if link.Embeds(opening.Exchange.Prompt) && hidesBits(a, opening.Answer.Profile) {
		committed += len(opening.Answer.Text)
	}
	return committed >= minTracedMetadata
}

// hidesBits reports whether a profile has [inference.HiddenBits].
func hidesBits(a *wire.Accord, profile wire.Hash) bool {
	for ; a != nil; a = a.Previous() {
		for _, m := range a.Latest().Models {
			if m.Digest() == profile {
				return slices.Contains(m.Accepts, inference.HiddenBits)
			}
		}
	}
	return false
}

// A replayFunc runs a job. With confirm set, it fails unless the engine passes [inference.Vet] just before and
// just after. Otherwise it fails unless the engine gives one known answer just after.
type replayFunc func(j *inference.Job, confirm bool) (result, error)

var errUnsteady = errors.New("two replays of one exchange differ from each other, so the replay engine is not deterministic: run \"tapseal engine check\" on it")

// replayAndConfirm returns a result that may be believed. One that agrees with what the operator claimed is
// believed at once, since the engine has given a known answer after it. A difference could also mean that the replay
// engine has been restarted with other weights, or is not deterministic. So it must show again in a confirmed replay.
func replayAndConfirm(j *inference.Job, replay replayFunc, agrees func(result) bool) (result, error) {
	first, err := replay(j, false)
	if err != nil || agrees(first) {
		return first, err
	}
	second, err := replay(j, true)
	if err == nil && !agrees(second) && !slices.Equal(second.hashes, first.hashes) {
		err = errUnsteady
	}
	return second, err
}
