package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/floor"
	"github.com/tapseal/tapseal/lab/load"
)

type reportCmd struct {
	Dir      string `required:"" help:"What prepare wrote."`
	Counters bool   `help:"Also show how fast each of the nodes' counters rose."`
	Seconds  bool   `help:"Also show each second's p99 to the first token, and how many of its requests were lost."`
	Where    bool   `help:"Also show where the time went: each stage's spread over the nodes, and what each kind of host did."`
	Slowest  int    `help:"Describe this many of the links to which the audit adds most."`

	Group load.Group `default:"ordinary" help:"The requests to report on, such as agents."`
}

// A total is one trial, added up over the hosts.
type total struct {
	records  []record
	all      *load.GroupResult
	links    map[string]*load.GroupResult
	floor    floor.Waits
	stolen   float64
	cores    map[string]float64 // by role
	counters map[string]float64
}

func addUp(records []record, session, trial int, group load.Group) (*total, error) {
	t := &total{links: map[string]*load.GroupResult{}, cores: map[string]float64{}, counters: map[string]float64{}}
	all := newResult()
	for _, r := range records {
		if r.Session != session || r.Trial != trial || r.Grown == nil {
			continue
		}
		t.records, t.floor, t.stolen = append(t.records, r), append(t.floor, r.Floor...), t.stolen+r.Conditions.Stolen
		for node, counters := range r.Grown {
			role, _ := site.SplitName(node)
			t.cores[role] += counters[processorTime]
			for name, rate := range counters {
				t.counters[name] += rate
			}
		}
		for tap, results := range r.Results {
			link := newResult()
			for _, result := range results {
				result.Start = time.Time{}
				if err := cmp.Or(link.Merge(result), all.Merge(result)); err != nil {
					return nil, err
				}
			}
			t.links[tap] = link.Group(group)
		}
	}
	t.all = all.Group(group)
	return t, nil
}

func newResult() *load.Result {
	return &load.Result{Groups: map[load.Group]*load.GroupResult{}, Links: map[string]*load.LinkResult{}}
}

func (c reportCmd) Run() error {
	sessions, err := readTimetable(c.Dir)
	if err != nil {
		return err
	}
	var records []record
	for d := json.NewDecoder(os.Stdin); d.More(); {
		records = append(records, record{})
		if err := d.Decode(&records[len(records)-1]); err != nil {
			return err
		}
	}
	type workload struct {
		rate, skew, pace float64
		flags            string
	}
	bare := map[workload]*total{} // the latest trial of the bare server under each workload
	for i, s := range sessions {
		for n, trial := range s.Trials {
			t, err := addUp(records, i, n, c.Group)
			if err != nil {
				return err
			}
			fmt.Printf("== %s, %.0f/s, pace %v, skew %v: %d hosts and %d links reported\n", s.Name, trial.Rate, s.Pace, trial.Skew, len(t.records), len(t.links))
			if len(t.links) == 0 {
				continue
			}
			t.print(c.Counters)
			if c.Seconds {
				t.printSeconds()
			}
			if c.Where {
				t.printWhere()
			}
			w := workload{trial.Rate, trial.Skew, s.Pace, fmt.Sprint(s.Load)}
			if s.Bare {
				bare[w] = t
			} else if bare[w] != nil {
				t.printAdded(bare[w])
				t.printLinks(bare[w], c.Slowest)
			}
		}
		if !s.Bare {
			fmt.Println(" ", verdicts(records, i))
		}
	}
	return nil
}

func ms(d time.Duration) float64 { return 1e3 * d.Seconds() }

func (t *total) print(counters bool) {
	a := t.all
	fmt.Printf("  %d answered, %d refused, %d failed, %d wrong; p50/p99 ms: first token %.1f/%.1f, gap %.1f/%.1f, total %.1f/%.1f; floor %.2f/%.1f; stolen %.2f\n",
		a.Answered, a.Refused, a.Failed, a.Wrong, ms(a.FirstToken.At(50)), ms(a.FirstToken.At(99)), ms(a.Gap.At(50)), ms(a.Gap.At(99)),
		ms(a.Total.At(50)), ms(a.Total.At(99)), ms(t.floor.At(50)), ms(t.floor.At(99)), t.stolen)
	tail := func(tap string) float64 { return ms(t.links[tap].FirstToken.At(99)) }
	taps := slices.SortedFunc(maps.Keys(t.links), func(a, b string) int { return cmp.Compare(tail(b), tail(a)) })
	fmt.Printf("  links' p99 to first token: median %.1f, worst", tail(taps[len(taps)/2]))
	for _, tap := range taps[:min(3, len(taps))] {
		fmt.Printf(" %s %.1f", tap, tail(tap))
	}
	for _, tap := range taps {
		if link := t.links[tap]; link.Sent > link.Answered {
			fmt.Printf("; %s lost %d", tap, link.Sent-link.Answered)
		}
	}
	for reason, n := range a.Reasons {
		fmt.Printf("; %d × %s", n, reason)
	}

	fmt.Print("\n  cores:")
	for _, role := range slices.Sorted(maps.Keys(t.cores)) {
		if t.cores[role] >= 0.05 {
			fmt.Printf(" %s %.1f", role, t.cores[role])
		}
	}
	fmt.Print("; least idle hosts:")
	idle := func(r record) float64 { return r.Conditions.Idle / float64(r.Cores) }
	slices.SortFunc(t.records, func(a, b record) int { return cmp.Compare(idle(a), idle(b)) })
	for _, r := range t.records[:min(4, len(t.records))] {
		busiest := slices.MaxFunc(slices.Collect(maps.Keys(r.Grown)), func(a, b string) int {
			return cmp.Compare(r.Grown[a][processorTime], r.Grown[b][processorTime])
		})
		fmt.Printf(" %s %.0f%% (%s %.1f, stolen %.1f)", r.Host, 100*idle(r), busiest, r.Grown[busiest][processorTime], r.Conditions.Stolen)
	}

	fmt.Print("\n  stages, each second × mean ms:")
	for _, name := range slices.Sorted(maps.Keys(t.counters)) {
		stage, labels, timed := strings.Cut(name, "_seconds_count")
		if rate := t.counters[name]; timed && rate >= 20 {
			fmt.Printf(" %s%s %.0f×%.2f", stage, labels, rate, 1e3*t.counters[stage+"_seconds_sum"+labels]/rate)
		} else if counters && strings.Contains(name, "_total") {
			fmt.Printf(" %s %.1f", name, rate)
		}
	}
	fmt.Println()
}

func (t *total) printSeconds() {
	fmt.Print("  each second:")
	for _, s := range t.all.Timeline {
		fmt.Printf(" %.0f", ms(s.FirstToken.At(99)))
		if s.Sent > s.Answered {
			fmt.Printf("(%d lost)", s.Sent-s.Answered)
		}
	}
	fmt.Println()
}

func (t *total) printAdded(bare *total) {
	a, b := t.all, bare.all
	var cores float64
	for role := range t.cores {
		if role != "load" && role != "engine" {
			cores += t.cores[role] - bare.cores[role]
		}
	}
	median := ms(a.FirstToken.At(50) - b.FirstToken.At(50))
	fmt.Printf("  ADDED: p50 %.1f ms, %.1f floors, or %.1f of the bare trial's; p99 first token %.1f, gap %.1f, total %.1f; %.1f cores\n",
		median, median/ms(t.floor.At(50)), median/ms(bare.floor.At(50)),
		ms(a.FirstToken.At(99)-b.FirstToken.At(99)), ms(a.Gap.At(99)-b.Gap.At(99)), ms(a.Total.At(99)-b.Total.At(99)), cores)
}

// verdicts says whether a session's audit was finished.
func verdicts(records []record, session int) string {
	i := slices.IndexFunc(records, func(r record) bool { return r.Session == session && r.LastEpoch > 0 })
	if i < 0 {
		return "NO VERDICTS were recorded"
	}
	r := &records[i]
	var sum struct{ exchanges, challenges, matches int64 }
	for _, e := range r.Epochs {
		if e.State == "closed" {
			sum.exchanges, sum.challenges, sum.matches = sum.exchanges+e.Exchanges, sum.challenges+e.Challenges, sum.matches+e.Match
		}
	}
	text := fmt.Sprintf("%d of %d epochs closed, with %d exchanges; %d of %d challenges match", r.closed(), r.LastEpoch, sum.exchanges, sum.matches, sum.challenges)
	if r.closed() < r.LastEpoch || sum.matches < sum.challenges {
		text += "; the run DOES NOT COUNT"
	}
	return text
}
