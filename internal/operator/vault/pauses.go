package vault

import (
	"context"
	"sync"
	"time"

	"github.com/tapseal/tapseal/internal/sleep"
)

// minPause is the shortest stop of the process that counts as a pause. Shorter ones are
// no worse than a slow disk, and the gateways send again what a vault misses in that time.
const minPause = 1500 * time.Millisecond

// pauseDetector notices when the process was not running, as under SIGSTOP or in a suspended machine.
type pauseDetector struct {
	mu            sync.Mutex
	seen, resumed time.Time
}

// check notes that the process is running, and returns when it last came back from a pause.
// Whoever calls first after a pause finds it, so no report can slip out before the watcher has woken.
func (p *pauseDetector) check(now time.Time) (resumed time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Sub(p.seen) > minPause {
		p.resumed = now
	}
	p.seen = now
	return p.resumed
}

func (p *pauseDetector) watch(ctx context.Context) {
	for sleep.For(ctx, maintenanceInterval) {
		p.check(time.Now())
	}
}
