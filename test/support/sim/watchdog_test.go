package sim

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheWatchdogTellsSlowWorkFromADeadlockAndALoop(t *testing.T) {
	const every = 10 * time.Millisecond
	work := func(mu *sync.Mutex) {
		for !mu.TryLock() {
		}
	}
	for name, c := range map[string]struct {
		wait          func(*sync.Mutex)
		spin, watched time.Duration
		stuck         bool
	}{
		"slow work":  {work, time.Hour, 30 * every, false},
		"a loop":     {work, 3 * every, time.Hour, true},
		"a deadlock": {(*sync.Mutex).Lock, time.Hour, time.Hour, true},
	} {
		var mu sync.Mutex
		var watching sync.WaitGroup
		began, done := make(chan struct{}), make(chan struct{})
		mu.Lock()
		watching.Go(func() {
			defer mu.Unlock()
			<-began
			defer time.AfterFunc(c.watched, func() { close(done) }).Stop()
			stacks, stuck := watch(new(atomic.Int64), done, every, c.spin)
			if stuck != c.stuck || stuck && !strings.Contains(stacks, t.Name()) {
				t.Errorf("%s: stuck is %v, with these stacks:\n%s", name, stuck, stacks)
			}
		})
		synctest.Test(t, func(*testing.T) {
			close(began)
			c.wait(&mu)
		})
		watching.Wait()
	}
}
