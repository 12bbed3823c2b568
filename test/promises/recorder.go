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

// A recorder keeps a run's totals and writes its two files. The timeline has the faults, the violations,
// and the first report of each root, verdict and finding. The other file has a line for each exchange.
type recorder struct {
	timeline, exchanges *os.File
	out                 io.Writer
	violated            func(promise string)

	mu     sync.Mutex
	counts map[string]int
}

func newRecorder(dir string, out io.Writer, violated func(promise string)) (*recorder, error) {
	timeline, err1 := os.Create(filepath.Join(dir, "timeline"))
	exchanges, err2 := os.Create(filepath.Join(dir, "exchanges"))
	return &recorder{timeline: timeline, exchanges: exchanges, out: out, violated: violated, counts: map[string]int{"violations": 0}}, errors.Join(err1, err2)
}

func (r *recorder) close() error { return errors.Join(r.timeline.Close(), r.exchanges.Close()) }

func stamp(t time.Time) string { return t.Format("15:04:05.000") }

func (r *recorder) note(format string, args ...any) {
	fmt.Fprintln(r.timeline, stamp(time.Now()), fmt.Sprintf(format, args...))
}

// violate records that a promise, named as in docs/internals/promises.md, is broken.
func (r *recorder) violate(promise, format string, args ...any) {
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

func (r *recorder) count(what string, n int) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.counts[what] += n
	return r.counts[what]
}

func (r *recorder) total(what string) int { return r.count(what, 0) }

func (r *recorder) longest(what string, d time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.counts[what] = max(r.counts[what], int(d.Milliseconds()))
}

// totals gives the named counts on a line, or else all, one a line.
func (r *recorder) totals(names ...string) string {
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
