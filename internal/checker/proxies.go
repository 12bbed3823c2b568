package checker

import (
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/wire"
)

// A link no longer counts as proxied once so many probes in a row, over so long, have had connections that its tap signed.
const (
	directProbes = 100
	directFor    = time.Hour
)

// linkPaths has what probes have shown of a proxy in front of each tap. It is safe for concurrent use. The zero value
// is ready.
type linkPaths struct {
	mu    sync.Mutex
	byTap map[string]linkPath
}

type linkPath struct {
	proxied, known bool
	direct         int       // probes since the last that came through a proxy
	since          time.Time // of the first of those
}

// note records that a probe reached a tap over TLS: on a connection that the tap signed, or else through a proxy.
func (l *linkPaths) note(tap string, signed bool, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byTap == nil {
		l.byTap = map[string]linkPath{}
	}
	path := l.byTap[tap]
	path.direct++
	switch {
	case !signed:
		path = linkPath{proxied: true, known: true}
	case path.direct == 1:
		path.since = now
	case path.direct >= directProbes && now.Sub(path.since) >= directFor:
		path.proxied, path.known = false, true
	}
	l.byTap[tap] = path
}

// corrections returns, unsigned, the attestations that would bring a checker's up to date: see [wire.ProxiedLink].
func (l *linkPaths) corrections(known wire.Attestations, checker string) (due []*wire.Attestation) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for tap, path := range l.byTap {
		link := wire.ProxiedLink(tap)
		if last := known.Latest(link, checker); path.known && last.Able != path.proxied {
			due = append(due, &wire.Attestation{Profile: link, Version: last.Version + 1, Able: path.proxied})
		}
	}
	return due
}
