package checker

import (
	"context"
	"slices"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/idle"
	"github.com/tapseal/tapseal/inference"
)

// This file checks idle work. An opening of a seed has the results of up to [link.SeedUnits] units, but each sample falls in
// just one of them, and only that one is computed again. So a checker's cost follows the samples, and not the capacity.

// judgeIdle decides every sample that falls in a seed. The opening must have been verified.
func judgeIdle(drawn *quorum.Challenges, opening *link.JointOpening, replay replayFunc) (rulings, error) {
	named := opening.Prefixes[0].Index
	lane, record := drawn.Samples[named].Lane, &drawn.Proofs[named].Record
	results := link.IdleResults(opening.Answer.Metadata)
	done := results.Done()

	job := &inference.Job{Exchange: opening.Exchange, Profile: inference.IdleProfile}
	unitAt := map[uint64]uint32{} // by a sample's position
	for _, s := range drawn.Samples {
		if s.By == wire.ByCredit && s.Lane == lane && s.Holds(record) {
			unitAt[s.Position] = uint32(inference.DrawnUnit(s, record, done))
			job.Units = append(job.Units, unitAt[s.Position])
		}
	}
	_, err := inference.IdleWorkOf(&opening.Exchange)
	if err != nil || len(job.Units) == 0 { // only a tap that was tampered with commits such a seed
		return nil, nil
	}
	slices.Sort(job.Units)
	job.Units = slices.Compact(job.Units)

	matches := func(r result, i int) bool {
		return [link.ResultSize]byte(r.hashes[i].Text[:]) == results.Result(int(job.Units[i]))
	}
	replayed, err := replayAndConfirm(job, replay, func(r result) bool {
		for i := range job.Units {
			if !matches(r, i) {
				return false
			}
		}
		return true
	})
	if err != nil {
		return nil, &replayError{err, inference.IdleProfile}
	}
	var rs rulings
	for position, unit := range unitAt {
		i, _ := slices.BinarySearch(job.Units, unit)
		d := decision{reason: evidence.WorkDiffers}
		if matches(replayed, i) {
			d = decision{reason: evidence.Replayed, trace: &evidence.Trace{Salt: opening.Exchange.MetaSalt, State: replayed.hashes[i].Text}}
		}
		rs = append(rs, ruling{lane, wire.ByCredit, position, position + 1, d})
	}
	return rs, nil
}

// replayIdle computes the units of a job. The result has each unit's hash in the place of a text's.
func replayIdle(ctx context.Context, worker idle.Worker, j *inference.Job) (result, error) {
	work, err := inference.IdleWorkOf(&j.Exchange)
	if err != nil {
		return result{}, err
	}
	var r result
	for _, unit := range j.Units {
		hash, err := worker.Work(ctx, work.Shape, work.Seed(int(unit)))
		if err != nil {
			return result{}, err
		}
		r.hashes = append(r.hashes, link.Hashes{Text: hash})
	}
	return r, nil
}
