package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/tapseal/tapseal/internal/site"
)

// printWhere says where a trial's time went: in which stage, on what each kind of host spent it, and which links were slowest.
func (t *total) printWhere() {
	fmt.Println("  stage: p50, p99 of all | its nodes' means: half, 90%, last | its nodes' p99s: half, 90%, last")
	for _, name := range slices.Sorted(maps.Keys(t.counters)) {
		if stage, timed := strings.CutSuffix(name, "_seconds_count"); timed && t.counters[name] >= 20 {
			t.printStage(stage)
		}
	}
	kinds := map[string][]record{}
	for _, r := range t.records {
		kinds[r.kind()] = append(kinds[r.kind()], r)
	}
	for _, kind := range slices.Sorted(maps.Keys(kinds)) {
		printUsage(kind, kinds[kind])
	}
}

func (t *total) printStage(stage string) {
	var means, tails []float64
	for _, r := range t.records {
		for _, counters := range r.Grown {
			if counters[stage+"_seconds_count"] > 0 {
				means, tails = append(means, meanOf(counters, stage)), append(tails, quantile(counters, stage, 0.99))
			}
		}
	}
	fmt.Printf("    %s: %.1f, %.1f | %s | %s\n", stage, quantile(t.counters, stage, 0.5), quantile(t.counters, stage, 0.99), spread(means), spread(tails))
}

// meanOf returns a stage's mean, in ms.
func meanOf(counters map[string]float64, stage string) float64 {
	return 1e3 * counters[stage+"_seconds_sum"] / counters[stage+"_seconds_count"]
}

// quantile estimates one of a stage's times, in ms, as Prometheus does: on a straight line within its bucket.
func quantile(counters map[string]float64, stage string, share float64) float64 {
	upTo := map[float64]float64{}
	for name, count := range counters {
		if label, ok := strings.CutPrefix(name, stage+`_seconds_bucket{le="`); ok {
			bound, _ := strconv.ParseFloat(strings.TrimSuffix(label, `"}`), 64)
			upTo[bound] = count
		}
	}
	rank, below := share*counters[stage+"_seconds_count"], 0.0
	for _, bound := range slices.Sorted(maps.Keys(upTo)) {
		if upTo[bound] >= rank { // Each bucket begins at half its bound.
			return 1e3 * bound / 2 * (1 + (rank-below)/(upTo[bound]-below))
		}
		below = upTo[bound]
	}
	return math.NaN()
}

// spread gives the value that half are within, that 90% are within, and the greatest.
func spread(values []float64) string {
	slices.Sort(values)
	at := func(share float64) float64 { return values[int(math.Ceil(share*float64(len(values))))-1] }
	return fmt.Sprintf("%.1f, %.1f, %.1f", at(0.5), at(0.9), at(1))
}

// kind names a host by the roles that it runs.
func (r record) kind() string {
	roles := map[string]bool{}
	for node, counters := range r.Grown {
		if role, _ := site.SplitName(node); counters[processorTime] > 0 {
			roles[role] = true
		}
	}
	return strings.Join(slices.Sorted(maps.Keys(roles)), "+")
}

// printUsage says how some hosts spent their cores' time, in percent. The busiest tenth of them are given apart.
func printUsage(kind string, hosts []record) {
	idle := func(r record) float64 { return r.Grown[wholeHost]["idle"] / float64(r.Cores) }
	slices.SortFunc(hosts, func(a, b record) int { return cmp.Compare(idle(b), idle(a)) })
	most := len(hosts) - len(hosts)/10
	for i, part := range [][]record{hosts[:most], hosts[most:]} {
		if len(part) == 0 {
			continue
		}
		sum, cores, nodes, count := map[string]float64{}, 0.0, 0.0, float64(len(part))
		for _, r := range part {
			cores += float64(r.Cores)
			for name, rate := range r.Grown[wholeHost] {
				sum[name] += rate
			}
			for _, counters := range r.Grown {
				nodes += counters[processorTime]
			}
		}
		fmt.Printf("  %d hosts of %s%s, %% of cores:", len(part), kind, []string{"", " (the busiest)"}[i])
		for _, name := range []string{"user", "kernel", "interrupts", "stolen", "idle"} {
			fmt.Printf(" %s %.0f", name, 100*sum[name]/cores)
		}
		fmt.Printf(", of which our processes %.0f; %% of the time waiting: for a core %.0f, a disk %.0f; each %.0f packets and %.1f MB a second\n",
			100*nodes/cores, 100*sum["waiting for cpu"]/count, 100*sum["waiting for io"]/count, sum["packets"]/count, sum["bytes"]/count/1e6)
	}
}

// printLinks gives what the audit adds to each link's first token at p99, and for the slowest links what may explain it.
func (t *total) printLinks(bare *total, slowest int) {
	added := map[string]float64{}
	for tap, link := range t.links {
		if bare.links[tap] != nil {
			added[tap] = ms(link.FirstToken.At(99) - bare.links[tap].FirstToken.At(99))
		}
	}
	if len(added) == 0 {
		return
	}
	taps := slices.SortedFunc(maps.Keys(added), func(a, b string) int { return cmp.Compare(added[b], added[a]) })
	over := slices.DeleteFunc(slices.Clone(taps), func(tap string) bool { return added[tap] <= 25 })
	fmt.Printf("  links' added p99, half, 90%%, last: %s; %d of %d over 25 ms\n", spread(slices.Collect(maps.Values(added))), len(over), len(taps))
	for _, tap := range taps[:min(slowest, len(taps))] {
		i := slices.IndexFunc(t.records, func(r record) bool { return r.Grown[tap] != nil })
		if i < 0 {
			continue
		}
		r, link := t.records[i], t.links[tap]
		sender := t.records[slices.IndexFunc(t.records, func(r record) bool { return r.Results[tap] != nil })]
		fmt.Printf("    %s on %s adds %.1f (bare %.1f, p50 %.1f): %d requests, signs in %v, tap %.2f cores, stolen %.2f (from its sender %.2f), idle %.1f, waits for a core %.0f%%; p99s:",
			tap, r.Host, added[tap], ms(bare.links[tap].FirstToken.At(99)), ms(link.FirstToken.At(50)), link.Sent, r.Signature,
			r.Grown[tap][processorTime], r.Conditions.Stolen, sender.Conditions.Stolen, r.Conditions.Idle, 100*r.Grown[wholeHost]["waiting for cpu"])
		for _, node := range slices.Sorted(maps.Keys(r.Grown)) {
			for _, name := range slices.Sorted(maps.Keys(r.Grown[node])) {
				if stage, timed := strings.CutSuffix(name, "_seconds_count"); timed && r.Grown[node][name] >= 20 {
					fmt.Printf(" %s %.0f", stage, quantile(r.Grown[node], stage, 0.99))
				}
			}
		}
		fmt.Println()
	}
}
