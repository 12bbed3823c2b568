package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// A writer starts to commit records, which it must copy, and returns a wait for them to be durable.
type writer func(records []wire.Record) (wait func() error)

// Flat out, each writer keeps this many appends of this many records outstanding.
const flatAppends, flatRecords = 16, 64

// A flight is the records of one append.
type flight struct {
	due  []time.Duration // when each burst among them was due
	each int             // records in a burst
	wait func() error
}

// drive runs the load. It counts the records that became durable while it measured, and times those
// that were due then, however late they were sent.
func drive(ctx context.Context, s Settings, writers []writer, running servers, halfWay func()) (r result, err error) {
	var first errgroup.Group
	for _, w := range writers {
		first.Go(w(make([]wire.Record, 1)))
	}
	if err := first.Wait(); err != nil {
		return r, fmt.Errorf("the first write: %w", err)
	}

	start, from, until := time.Now(), s.Duration/5, s.Duration*6/5
	var mu sync.Mutex
	latency, durable := hdr.New(1, time.Hour.Microseconds(), 2), 0
	g, ctx := errgroup.WithContext(ctx)
	for _, w := range writers {
		flights := make(chan flight, 1<<12)
		if s.Rate == 0 {
			flights = make(chan flight, flatAppends)
		}
		g.Go(func() error {
			defer close(flights)
			return offer(ctx, s, w, flights, start, until)
		})
		g.Go(func() error {
			own, count := hdr.New(1, time.Hour.Microseconds(), 2), 0
			for f := range flights {
				if err := f.wait(); err != nil {
					return err
				}
				now := time.Since(start)
				if from <= now && now < until {
					count += len(f.due) * f.each
				}
				for _, due := range f.due {
					if due >= from {
						own.RecordValue((now - due).Microseconds())
					}
				}
			}
			mu.Lock()
			defer mu.Unlock()
			latency.Merge(own)
			durable += count
			return nil
		})
	}
	g.Go(func() error {
		time.Sleep(from)
		servers, own := running.cpu(), cpu(os.Getpid())
		time.Sleep(s.Duration / 2)
		r.ServerCores, r.WriterCores = (running.cpu()-servers)/(s.Duration/2).Seconds(), (cpu(os.Getpid())-own)/(s.Duration/2).Seconds()
		halfWay()
		return nil
	})
	err = g.Wait()
	ms := func(q float64) float64 { return float64(latency.ValueAtQuantile(q)) / 1000 }
	r.Rate, r.P50, r.P99, r.Worst = float64(durable)/s.Duration.Seconds(), ms(50), ms(99), ms(100)
	return r, err
}

// offer appends bursts of records as they fall due, in a Poisson process or in rounds.
func offer(ctx context.Context, s Settings, w writer, flights chan<- flight, start time.Time, until time.Duration) error {
	after := func(last time.Duration) time.Duration {
		if s.Round > 0 {
			return last.Truncate(s.Round) + s.Round + rand.N(s.Spread)
		}
		return last + time.Duration(rand.ExpFloat64()*float64(s.Writers*s.Burst)/s.Rate*float64(time.Second))
	}
	var records []wire.Record
	var next, sent time.Duration
	for next < until {
		f := flight{each: s.Burst}
		if s.Rate == 0 {
			next = time.Since(start)
			f.due, f.each = []time.Duration{next}, flatRecords
		} else {
			sleep.Precisely(max(next, sent+s.Linger) - time.Since(start))
			for sent = time.Since(start); next <= sent; next = after(next) {
				f.due = append(f.due, next)
			}
		}
		if s.Round > 0 { // or all lanes would fill their tiles in the same round
			f.each = 1 + rand.N(2*s.Burst-1)
		}
		records = records[:0]
		for range len(f.due) * f.each {
			r := wire.Record{Kind: wire.ExchangeRecord, Finish: wire.Stop, Size: 844}
			for i := 0; i < len(r.Digest); i += 8 {
				binary.LittleEndian.PutUint64(r.Digest[i:], rand.Uint64())
			}
			records = append(records, r)
		}
		f.wait = w(records)
		select {
		case flights <- f:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
