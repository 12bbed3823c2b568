package engine

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

// runHeader names a run: one start of a server, during which its weights and flags cannot change. The plugin for vLLM
// puts it in every response, and answers 412 to a request that names another run, without reading it.
//
// So a pool checks such a run once, and needs none of the watching of sight.go.
const runHeader = "Tapseal-Run"

// startHeader has a number that only a restart changes. Our build of llama.cpp gives it. Unlike a run, a request cannot
// demand it, so it only shows afterwards that a gap in the polls hid nothing.
const startHeader = "Tapseal-Start"

// readRun returns the run that a response names, if any, and the checksums of the models that its server has loaded.
// The plugin for vLLM ends runHeader with those, and our build of llama.cpp gives only them. Unlike a run, they are the
// same for all equal servers. So they show a wrong one behind a load balancer, before any of its text is passed on.
func readRun(h http.Header) (run string, loaded []string) {
	run = h.Get(runHeader)
	name, checksums, found := strings.Cut(run, "loaded=")
	if found {
		loaded = strings.Split(checksums, ",")
	}
	if name == "" {
		run = ""
	}
	return run, loaded
}

var errOtherRun = errors.New("the engine has been restarted since it was checked")

// maxEndedRuns bounds the runs that are remembered of one URL.
const maxEndedRuns = 1024

// A runLog has the runs that have answered at one URL. A server that names none has the run "". It is safe for
// concurrent use.
type runLog struct {
	mu       sync.Mutex
	latest   *string
	ended    map[string]bool
	balanced bool // a run has answered again after another had, so a balancer or a router is there

	start string    // see startHeader
	since time.Time // every response has had it
}

// note takes in a response. Errors are left out, since a proxy may have made them.
func (l *runLog) note(r *http.Response) {
	run, _ := readRun(r.Header)
	l.mu.Lock()
	defer l.mu.Unlock()
	if start := r.Header.Get(startHeader); r.StatusCode == http.StatusOK && start != l.start {
		l.start, l.since = start, time.Now()
	}
	if run == "" && r.StatusCode != http.StatusOK || l.balanced || l.latest != nil && *l.latest == run {
		return
	}
	if l.latest == nil || len(l.ended) == maxEndedRuns {
		l.ended = map[string]bool{}
	} else {
		l.ended[*l.latest] = true
	}
	l.latest, l.balanced = &run, l.ended[run]
}

// sameStartSince reports whether one start of a server has given every response since t.
func (l *runLog) sameStartSince(t time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.start != "" && !l.since.After(t)
}

// only returns the one run that answers at the URL, or "" if it has no name or there are several.
func (l *runLog) only() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.latest == nil || l.balanced {
		return ""
	}
	return *l.latest
}

// send is [Server.send], but returns only a response from such a server as was checked, or a proxy's error.
func (t *target) send(ctx context.Context, method, path string, h http.Header, body []byte) (*http.Response, error) {
	return t.ofItsRun(t.Server.send(ctx, method, path, t.pinned(h), body))
}

// pinned returns a request's headers with the run that must answer, if there is one.
func (t *target) pinned(h http.Header) http.Header {
	if t.run == "" {
		return h
	}
	pinned := http.Header{runHeader: {t.run}}
	maps.Copy(pinned, h)
	return pinned
}

// ofItsRun returns a response, unless another server than was checked has given it.
func (t *target) ofItsRun(response *http.Response, err error) (*http.Response, error) {
	if err != nil {
		return nil, err
	}
	run, loaded := readRun(response.Header)
	ofProxy := run == "" && len(loaded) == 0 && response.StatusCode != http.StatusOK
	if ofProxy || (t.run == "" || run == t.run) && (t.loaded == "" || slices.Contains(loaded, t.loaded)) {
		return response, nil
	}
	response.Body.Close()
	if response.StatusCode == http.StatusPreconditionFailed {
		return nil, errOtherRun
	}
	return nil, errMayNotBegin
}
