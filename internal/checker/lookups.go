package checker

import (
	"context"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/ledger"
)

// A look-up of receipts takes about twenty calls among the replicas, however many it has. That is more than a probe
// costs otherwise, so probes share one.

// lookUpEvery is how long receipts are gathered for one look-up.
const lookUpEvery = time.Second

// sharedLookUps is safe for concurrent use. The zero value is ready.
type sharedLookUps struct {
	mu   sync.Mutex
	next *sharedLookUp // or nil
}

type sharedLookUp struct {
	releases []wire.Release
	done     chan struct{}
	statuses []ledger.ReleaseStatus // nil after a failure
}

// state returns what the next look-up says of a release, or 0 if that fails, as any one of its releases can make it.
func (s *sharedLookUps) state(ctx context.Context, replicas *ledger.Client, release *wire.Release) ledger.State {
	s.mu.Lock()
	if s.next == nil {
		s.next = &sharedLookUp{done: make(chan struct{})}
	}
	l, i := s.next, len(s.next.releases)
	l.releases = append(l.releases, *release)
	s.mu.Unlock()
	if i == 0 {
		sleep.Beat(ctx, lookUpEvery)
		s.mu.Lock()
		s.next = nil
		s.mu.Unlock()
		ctx, cancel := context.WithTimeout(ctx, quorum.PollHold)
		defer cancel()
		l.statuses, _ = replicas.ComplainAll(ctx, l.releases)
		close(l.done)
	}
	<-l.done
	if l.statuses == nil {
		return 0
	}
	return l.statuses[i].State
}
