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
	"github.com/tapseal/tapseal/standing"
)

// This file checks idle work. An opening of a seed has the results of up to [link.SeedUnits] units, but each sample falls in
// just one of them, and only that one is computed again. So a checker's cost follows the samples, and not the capacity.
// If units have bands, a sample falls in just one band.

// judgeIdle decides every sample that falls in a seed. The opening must have been verified.
func judgeIdle(a *wire.Accord, drawn *quorum.Challenges, opening *link.JointOpening,
	replay replayFunc) (rulings, error) {
	named := opening.Prefixes[0].Index
	lane, record := drawn.Samples[named].Lane, &drawn.Proofs[named].Record
	results := link.IdleResults(opening.Answer.Metadata)
	done := results.Done()

	work, err := inference.IdleWorkOf(&opening.Exchange)
	if err != nil { // only a tap that was tampered with commits such a seed
		return nil, nil
	}
	var draw []byte
	if work.Shape.Bands > 0 {
		draw, err = drawn.Draw.Seed(a)
		if err != nil {
			return nil, err
		}
	}

	job := &inference.Job{Exchange: opening.Exchange, Profile: inference.IdleProfile}
	unitAt := map[uint64]uint32{} // the unit or band, by a sample's position
	for _, s := range drawn.Samples {
		if s.By == wire.ByCredit && s.Lane == lane && s.Holds(record) {
			unit := inference.DrawnUnit(s, record, done)
			if work.Shape.Bands > 0 {
				unit = work.DrawnBand(draw, s, unit)
			}
			unitAt[s.Position], job.Units = uint32(unit), append(job.Units, uint32(unit))
		}
	}
	if len(job.Units) == 0 {
		return nil, nil
	}
	slices.Sort(job.Units)
	job.Units = slices.Compact(job.Units)

	matches := func(r result, i int) bool {
		if work.Shape.Bands > 0 {
			return idle.Bit(r.hashes[i].Text[:], 0) == idle.Bit(results, int(job.Units[i]))
		}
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

// replayIdle computes the units or bands of a job. The result has each one's hash in the place of a text's.
func replayIdle(ctx context.Context, worker idle.Worker, j *inference.Job) (result, error) {
	work, err := inference.IdleWorkOf(&j.Exchange)
	if err != nil {
		return result{}, err
	}
	var r result
	for _, unit := range j.Units {
		task := idle.Task{IdleShape: work.Shape}
		if bands := uint32(work.Shape.Bands); bands > 0 {
			unit, task.Band = unit/bands, new(unit%bands)
		}
		task.Seed = work.Seed(int(unit))
		hash, err := worker.Work(ctx, task)
		if err != nil {
			return result{}, err
		}
		r.hashes = append(r.hashes, link.Hashes{Text: wire.Hash(hash)})
	}
	return r, nil
}

// checkWorker tries the replayer's worker on the known answers that the accord calls for.
func (r *replayer) checkWorker(ctx context.Context) error {
	if standing.HasHadBands(r.self.Accord()) {
		return idle.CheckWithBands(ctx, r.worker)
	}
	return idle.Check(ctx, r.worker)
}
