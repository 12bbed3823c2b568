package cores

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/idle"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/lab/bench/llama"
)

// turn is how long the engines run with idle work, or without, before it is the other's turn.
const turn = 2 * time.Second

// A Latency is how long the engines took over their answers, with idle work or without. Times are in milliseconds.
type Latency struct {
	IdleWork bool    `json:"idle_work"`
	Answers  int     `json:"answers"`
	Busy     float64 `json:"busy"`   // the engines' share of the cores' time
	Worked   float64 `json:"worked"` // and the worker's
	FirstP50 float64 `json:"first_token_p50"`
	FirstP99 float64 `json:"first_token_p99"`
	WholeP50 float64 `json:"whole_p50"`
	WholeP99 float64 `json:"whole_p99"`
}

// A side gathers the turns with idle work, or those without.
type side struct {
	elapsed, served, worked time.Duration
	first, whole            []time.Duration
}

// Latency measures the engines without idle work and with it, for so long each. It asks them directly, since the audit's
// own delay would make the difference look smaller. The two take short turns, in which requests come at the same times.
func (s *Site) Latency(ctx context.Context, busy float64, duration time.Duration) (without, with Latency, _ error) {
	rate := s.rate(busy)
	for round := range uint64(3) { // requests cost more when they overlap, so correct the rate
		var trial side
		for i := range uint64(3) {
			err := s.takeTurn(ctx, &trial, false, rate, 1<<32+3*round+i)
			if err != nil {
				return without, with, err
			}
		}
		rate = float64(len(trial.whole)) / trial.served.Seconds() * busy
	}
	var sides [2]side
	for i := range uint64(max(1, duration/turn)) {
		for _, which := range []uint64{i % 2, 1 - i%2} { // so that a steady drift cancels
			err := s.takeTurn(ctx, &sides[which], which == 1, rate, i)
			if err != nil {
				return without, with, err
			}
		}
	}
	return sides[0].latency(false, len(s.Cores)), sides[1].latency(true, len(s.Cores)), nil
}

// takeTurn sends each engine requests at a rate, and adds to sum. The turn's number decides when they come.
func (s *Site) takeTurn(ctx context.Context, sum *side, idleWork bool, rate float64, number uint64) error {
	working, stop := context.WithCancel(ctx)
	defer stop()
	var workers, clients errgroup.Group
	if idleWork {
		for range 2 * len(s.Cores) {
			workers.Go(func() error { return s.keepWorking(working) })
		}
	}
	began, workedBefore := time.Now(), llama.CPUTime(s.worker.Process)
	var mu sync.Mutex
	for i, engine := range s.engines {
		clients.Go(func() error {
			before := llama.CPUTime(engine.Process)
			timings, err := newClient(engine.url, false).pace(ctx, arrivals(number<<16|uint64(i), rate, turn), func() bool { return false })
			mu.Lock()
			defer mu.Unlock()
			sum.served += llama.CPUTime(engine.Process) - before
			for _, t := range timings {
				sum.first, sum.whole = append(sum.first, t.first), append(sum.whole, t.whole)
			}
			return err
		})
	}
	err := clients.Wait()
	sum.elapsed += time.Since(began)
	sum.worked += llama.CPUTime(s.worker.Process) - workedBefore
	stop()
	return errors.Join(err, workers.Wait(), ctx.Err())
}

// keepWorking gives the worker one unit after another, as a gateway does, until ctx ends.
func (s *Site) keepWorking(ctx context.Context) error {
	worker := idle.Remote{URL: s.worker.url, Client: &http.Client{Transport: new(http.Transport)}}
	defer worker.Client.CloseIdleConnections()
	for {
		var seed wire.Hash
		rand.Read(seed[:])
		_, err := worker.Work(ctx, idle.Task{IdleShape: accord.CoreShape, Seed: seed})
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func (s side) latency(idleWork bool, cores int) Latency {
	percentile := func(times []time.Duration, p int) float64 {
		if len(times) == 0 {
			return 0
		}
		return slices.Sorted(slices.Values(times))[len(times)*p/100].Seconds() * 1000
	}
	capacity := s.elapsed.Seconds() * float64(cores)
	return Latency{
		idleWork, len(s.whole), s.served.Seconds() / capacity, s.worked.Seconds() / capacity,
		percentile(s.first, 50), percentile(s.first, 99), percentile(s.whole, 50), percentile(s.whole, 99),
	}
}
