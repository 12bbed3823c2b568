package api_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/test/support/openaitest"
)

// admitted sends a request of some size, and returns its call, or nil if it is refused.
func (s *stage) admitted(key string, size int) *api.Call {
	select {
	case call := <-s.calls:
		return call
	case response := <-s.post(strings.Replace(unstreamed, "hi", strings.Repeat("a", size), 1), "Authorization", key):
		s.wantError(response, 429, "overloaded")
		return nil
	}
}

func TestOneClientCannotTakeAllTheMemoryForLargeRequests(t *testing.T) {
	for size, limit := range map[int]int64{100_000: 1 << 20, 1_100_000: 12 << 20} {
		s := newStage(t, api.Options{MaxOpenBytes: limit})
		for held := 0; s.admitted("a flood", size) != nil; held += size - 32<<10 {
			if held > int(limit) {
				s.Fatal("it has more than all")
			}
		}
		if s.admitted("another client", size) == nil {
			s.Errorf("another's request of %d bytes is refused", size)
		}
	}
}

func TestOneClientCannotTakeAllTheMemoryForLongAnswers(t *testing.T) {
	overEachProtocol(t, api.Options{MaxBytes: 16 << 20}, func(s *stage) {
		for openaitest.To(s.admitted("a flood", 1)).Hold(512 << 10) {
		}
		if !openaitest.To(s.admitted("another client", 1)).Hold(512 << 10) {
			s.Error("another's answer is cut")
		}
	})
}

func TestAFloodWithEverNewKeysStaysWithinTheServersMemory(t *testing.T) {
	const limit = 4 << 20
	heap := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	s, before := newStage(t, api.Options{MaxOpenBytes: limit}), heap()
	for i := range 4 * limit >> 20 {
		s.admitted(fmt.Sprint(i), 1_000_000)
	}
	if used := heap() - before; used > 3*limit { // The clients hold a copy.
		s.Errorf("it holds %d MiB", used>>20)
	}
}
