//go:build linux

package promises

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// A record is a run's totals and its two files. The timeline has the faults, what replicas and
// the office reported when it was news, and the violations. The other has a line for each exchange.
type record struct {
	timeline, exchanges *os.File
	out                 io.Writer
	violated            func(promise string)

	mu     sync.Mutex
	counts map[string]int
}

func newRecord(dir string, out io.Writer, violated func(promise string)) (*record, error) {
	timeline, err1 := os.Create(filepath.Join(dir, "timeline"))
	exchanges, err2 := os.Create(filepath.Join(dir, "exchanges"))
	return &record{timeline: timeline, exchanges: exchanges, out: out, violated: violated, counts: map[string]int{"violations": 0}}, errors.Join(err1, err2)
}

func (r *record) close() error { return errors.Join(r.timeline.Close(), r.exchanges.Close()) }

func stamp(t time.Time) string { return t.Format("15:04:05.000") }

func (r *record) note(format string, args ...any) {
	fmt.Fprintln(r.timeline, stamp(time.Now()), fmt.Sprintf(format, args...))
}

// violate records that a promise, named as in docs/promises.md, is broken.
func (r *record) violate(promise, format string, args ...any) {
	line := fmt.Sprintf("VIOLATION %s: %s", promise, fmt.Sprintf(format, args...))
	r.count("violations", 1)
	if n := r.count("violations of "+promise, 1); n <= 1000 {
		r.note("%s", line)
		if n <= 10 {
			fmt.Fprintln(r.out, stamp(time.Now()), line)
		}
	}
	r.violated(promise)
}

func (r *record) count(what string, n int) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.counts[what] += n
	return r.counts[what]
}

func (r *record) total(what string) int { return r.count(what, 0) }

func (r *record) longest(what string, d time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.counts[what] = max(r.counts[what], int(d.Milliseconds()))
}

// totals gives the named counts on a line, or else all, one a line.
func (r *record) totals(names ...string) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	var text strings.Builder
	format := "%d %s, "
	if names == nil {
		names, format = slices.Sorted(maps.Keys(r.counts)), "\n%10d %s"
	}
	for _, name := range names {
		fmt.Fprintf(&text, format, r.counts[name], name)
	}
	return strings.TrimSuffix(text.String(), ", ")
}
