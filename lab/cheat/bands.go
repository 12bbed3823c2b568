package cheat

import (
	"context"
	"math/rand/v2"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/idle"
)

// BandedShape is the smallest unit of idle work that has bands. It takes an imitated accelerator 5 ms.
var BandedShape = wire.IdleShape{Rows: 128, Width: 64, Steps: 1, Bands: 128}

// idleWorkers returns a gateway's workers with SkippedBands applied.
func (s Set) idleWorkers(honest []idle.Worker) (workers []idle.Worker) {
	if s[SkippedBands] == 0 {
		return honest
	}
	for _, w := range honest {
		workers = append(workers, bandSkipper{w, s[SkippedBands]})
	}
	return workers
}

// A bandSkipper is a worker that guesses the bits of a share of the bands, and spends no time on those.
type bandSkipper struct {
	honest idle.Worker
	share  float64
}

func (b bandSkipper) Work(ctx context.Context, t idle.Task) ([]byte, error) {
	if t.Bands == 0 {
		return b.honest.Work(ctx, t)
	}
	bits := make([]byte, t.Bands/8)
	for band := range uint32(t.Bands) {
		bit := rand.N[byte](2)
		if rand.Float64() >= b.share {
			t.Band = &band
			hash, err := b.honest.Work(ctx, t)
			if err != nil {
				return nil, err
			}
			bit = idle.Bit(hash, 0)
		}
		bits[band/8] = bits[band/8]<<1 | bit
	}
	return bits, nil
}
