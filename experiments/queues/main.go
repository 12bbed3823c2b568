// Command queues compares rules for the length of a queue, on a simulated server. See journal/one-queue.md.
//
//	go run ./queues
package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const ms = time.Millisecond

// A server begins so many requests a second, in their order. The news of that takes distance to come back.
type server struct {
	name             string
	rate             float64
	distance, target time.Duration
}

// A load gives the arrivals at each time, as a multiple of the server's rate, and says whether the server is paused.
// Its times are in the server's targets.
type load struct {
	name string
	at   func(t float64) (multiple float64, paused bool)
}

const onset, end, length = 50, 150, 250

func surge(multiple float64) load {
	return load{fmt.Sprintf("%g times", multiple), func(t float64) (float64, bool) {
		if onset <= t && t < end {
			return multiple, false
		}
		return 0.6, false
	}}
}

var loads = []load{
	surge(2), surge(5), surge(10), surge(0.95),
	{"bursts", func(t float64) (float64, bool) { // 1.5 targets' work at once, now and then
		if int(10*t)%100 == 99 {
			return 15, false
		}
		return 0.3, false
	}},
	{"a pause", func(t float64) (float64, bool) { return 0.6, onset <= t && t < onset+10 }},
}

type outcome struct {
	begunInSurge, refused, refusedAfter, arrived int
	waits, settled                               []time.Duration
}

func simulate(s server, l load, r rule, seed uint64) (o outcome) {
	random, step := rand.New(rand.NewPCG(seed, 1)), s.target/1000
	var joined, news []time.Duration // of all that count as waiting; when each that has begun will be known to have
	var owed float64
	next, cost := random.ExpFloat64(), random.ExpFloat64()
	for now := time.Duration(0); now < length*s.target; now += step {
		t := float64(now) / float64(s.target)
		multiple, paused := l.at(t)
		for next -= multiple * s.rate * step.Seconds(); next < 0; next += random.ExpFloat64() {
			o.arrived++
			if r.admits(now, joined) {
				joined = append(joined, now)
			} else if t >= end+2 {
				o.refused, o.refusedAfter = o.refused+1, o.refusedAfter+1
			} else {
				o.refused++
			}
		}
		if !paused {
			owed += s.rate * step.Seconds()
		}
		for ; len(news) < len(joined) && owed >= cost; owed, cost = owed-cost, random.ExpFloat64() {
			wait := now - joined[len(news)]
			news, o.waits = append(news, now+s.distance), append(o.waits, wait)
			if onset <= t && t < end {
				o.begunInSurge++
			}
			if arrived := t - float64(wait)/float64(s.target); onset+10 <= arrived && arrived < end {
				o.settled = append(o.settled, wait)
			}
		}
		if len(news) == len(joined) {
			owed = 0
		}
		for len(news) > 0 && news[0] <= now {
			r.left(now, now-joined[0])
			joined, news = joined[1:], news[1:]
		}
	}
	return o
}

func main() {
	for _, s := range []server{
		{"a fast link", 20_000, 4 * ms, 100 * ms}, {"a starved link", 300, 4 * ms, 100 * ms}, {"an engine", 4, 500 * ms, 5 * time.Second},
	} {
		fmt.Printf("\n%s: busy in the surge, %% refused (after it), settled p99, longest wait\n", s.name)
		for _, rule := range rules {
			fmt.Printf("%-9s", rule.name)
			for _, l := range loads {
				o := simulate(s, l, rule.make(s.target), 1)
				slices.Sort(o.settled)
				o.settled = append(o.settled, 0)
				fmt.Printf(" | %s: %.0f%% %.1f%% (%d) %v %v", l.name, 100*float64(o.begunInSurge)/s.rate/((end-onset)*s.target.Seconds()),
					100*float64(o.refused)/float64(o.arrived), o.refusedAfter, o.settled[(len(o.settled)-1)*99/100].Round(ms), slices.Max(o.waits).Round(ms))
			}
			fmt.Println()
		}
	}
}
