// Package monitor keeps a node's metrics, and writes them in Prometheus's text format
// (https://prometheus.io/docs/instrumenting/exposition_formats/). The usual library would add 33,000 lines to the tap.
package monitor

import (
	"fmt"
	"io"
	"maps"
	"math/bits"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// Metrics is a set of metrics, each of which gets the prefix "tapseal_". A name may end in labels, as in
// `lag{peer="a"}`. It is safe for concurrent use. The zero value is empty, and a nil one drops what is registered.
type Metrics struct {
	mu       sync.Mutex
	families map[string]*family
	included []func(io.Writer)
}

// A family is the series that share a name, but for their labels and a histogram's suffixes.
type family struct {
	kind, help string
	series     []series
}

type series struct {
	name string
	read func() float64
}

func (m *Metrics) add(kind, name, help string, members ...series) {
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.families == nil {
		m.families = map[string]*family{}
	}
	name, _, _ = strings.Cut(name, "{")
	if m.families[name] == nil {
		m.families[name] = &family{kind: kind, help: help}
	}
	m.families[name].series = append(m.families[name].series, members...)
}

// Gauge registers a metric that is read when it is scraped.
func (m *Metrics) Gauge(name, help string, read func() float64) {
	m.add("gauge", name, help, series{name, read})
}

// Counter is like Gauge, for a count that starts at 0 with the process and never falls. Its name ends in _total.
func (m *Metrics) Counter(name, help string, read func() float64) {
	m.add("counter", name, help, series{name, read})
}

// CounterBy registers a counter with one label, and returns a function that adds one to it. The label's values must be few.
// Those that are given here are listed from the start, since Prometheus misses the first event of a new series.
func (m *Metrics) CounterBy(label, name, help string, values ...string) func(value string) {
	var counts sync.Map // from a value to its *atomic.Int64
	add := func(value string, n int64) {
		count, known := counts.LoadOrStore(value, new(atomic.Int64))
		if !known {
			m.Counter(fmt.Sprintf("%s{%s=%q}", name, label, value), help, Of(count.(*atomic.Int64).Load))
		}
		count.(*atomic.Int64).Add(n)
	}
	for _, value := range values {
		add(value, 0)
	}
	return func(value string) { add(value, 1) }
}

// Of adapts a function that reads an integer.
func Of(read func() int64) func() float64 { return func() float64 { return float64(read()) } }

// Stage registers a histogram named <name>_seconds, for one stage of a request's path. It returns a
// function to call when the stage ends, with the time at which it began.
func (m *Metrics) Stage(name, help string) func(began time.Time) {
	add := m.Histogram(name, help)
	return func(began time.Time) { add(time.Since(began)) }
}

// Histogram is like Stage, for a caller that knows how long the stage took.
func (m *Metrics) Histogram(name, help string) func(took time.Duration) {
	const shortest, last = 125 * time.Microsecond, 22 // each bucket's bound is twice the one before, and the last has none
	var counts [last + 1]atomic.Int64
	var total atomic.Int64
	upTo := func(bucket int) func() float64 {
		return func() (n float64) {
			for i := range bucket + 1 {
				n += float64(counts[i].Load())
			}
			return n
		}
	}
	name += "_seconds"
	for i := range last {
		m.add("histogram", name, help, series{fmt.Sprintf(`%s_bucket{le="%v"}`, name, (shortest << i).Seconds()), upTo(i)})
	}
	m.add("histogram", name, help, series{name + `_bucket{le="+Inf"}`, upTo(last)}, series{name + "_count", upTo(last)},
		series{name + "_sum", func() float64 { return time.Duration(total.Load()).Seconds() }})
	return func(took time.Duration) {
		took = max(took, 0)
		total.Add(int64(took))
		counts[min(bits.Len64(uint64((took-1)/shortest)), last)].Add(1)
	}
}

// Read returns the value of one series, or 0 if there is none.
func (m *Metrics) Read(name string) float64 {
	var all []series
	base, _, _ := strings.Cut(name, "{")
	m.mu.Lock()
	if f := m.families[base]; f != nil {
		all = f.series
	}
	m.mu.Unlock()
	if i := slices.IndexFunc(all, func(s series) bool { return s.name == name }); i >= 0 {
		return all[i].read()
	}
	return 0
}

// Include registers a function that writes whole metrics itself, such as those whose names are not ours to choose.
func (m *Metrics) Include(write func(io.Writer)) {
	if m != nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.included = append(m.included, write)
	}
}

// Write reads every metric, and writes them in the order of their names.
func (m *Metrics) Write(w io.Writer) {
	families := map[string]family{}
	m.mu.Lock() // not held while reading, which may take other locks
	for name, f := range m.families {
		families[name] = *f
	}
	included := m.included
	m.mu.Unlock()
	for _, write := range included {
		write(w)
	}
	for _, name := range slices.Sorted(maps.Keys(families)) {
		fmt.Fprintf(w, "# HELP tapseal_%s %s\n# TYPE tapseal_%[1]s %[3]s\n", name, families[name].help, families[name].kind)
		for _, s := range families[name].series {
			fmt.Fprintf(w, "tapseal_%s %v\n", s.name, s.read())
		}
	}
}
