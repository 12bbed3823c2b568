//go:build linux

package promises

import (
	"bytes"
	"io"
	"os"
	"sync"
)

// This file says which calls can have moved to another gateway, which a client cannot see. A tap logs the end of a
// connection before it moves any of its calls. One that moved a call without that would fail the exact checks.

// endings counts those lines in each tap's log.
type endings struct {
	mu          sync.Mutex
	read, count map[string]int64
}

// in returns how many a log has by now.
func (e *endings) in(path string) int64 {
	info, err := os.Stat(path)
	e.mu.Lock()
	defer e.mu.Unlock()
	if err != nil || info.Size() <= e.read[path] {
		return e.count[path]
	}
	if e.read == nil {
		e.read, e.count = map[string]int64{}, map[string]int64{}
	}
	log, err := os.Open(path)
	must(err)
	defer log.Close()
	news, err := io.ReadAll(io.NewSectionReader(log, e.read[path], info.Size()-e.read[path]))
	must(err)
	news = news[:bytes.LastIndexByte(news, '\n')+1]
	e.read[path] += int64(len(news))
	e.count[path] += int64(bytes.Count(news, []byte(`"msg":"connection ended"`)))
	return e.count[path]
}

// watchMoves is called before an exchange is sent. Its result reports whether the call can have moved by then.
func (r *run) watchMoves(x *exchange) func() bool {
	if r.rig == nil { // A Checker has no logs.
		return func() bool { return x.resumable }
	}
	before := map[string]int64{}
	for _, tap := range r.rig.Role("tap") {
		if (x.stream || x.resumable) && (x.link == anyLink || tap.Name == x.tap()) {
			before[tap.Log] = r.endings.in(tap.Log)
		}
	}
	return func() bool {
		for log, count := range before {
			if r.endings.in(log) > count {
				return true
			}
		}
		return false
	}
}
