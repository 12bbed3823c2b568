package engine

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

func TestAServersOverloadIsRefusedAtOnce(t *testing.T) {
	const each = 10 * time.Millisecond
	var slot sync.Mutex
	pool := newPool(t, declared(VLLM), 0, scripted(t, Options{}, func(w http.ResponseWriter, r *http.Request) {
		slot.Lock()
		defer slot.Unlock()
		time.Sleep(each)
		answering(w, r)
	}))
	var clients sync.WaitGroup
	waits := make([]time.Duration, 300)
	for i := range waits {
		clients.Go(func() {
			time.Sleep(time.Duration(i) * each / 3)
			began := time.Now()
			if got := serveOn(t, pool, exchange(true), nil).Finish; got == wire.Stop {
				waits[i] = time.Since(began)
			} else if got != wire.Overloaded {
				t.Errorf("got %v", got)
			}
		})
	}
	clients.Wait()
	var broken error
	if longest := slices.Max(waits); longest > time.Second {
		broken = fmt.Errorf("an answer took %v", longest)
	}
	knownbug.Shows(t, broken, "an answer took")
}
