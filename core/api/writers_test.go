package api

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestFirstTokensAreWrittenFirstButStarveNoStream(t *testing.T) {
	ws := Writers{running: 1} // the test is that writer, and the queues stay too short for another to start
	queue := func(n int, begun bool) (replies []flusher) {
		for range n {
			r := &reply{begun: begun}
			ws.add(r, begun)
			replies = append(replies, r)
		}
		return replies
	}
	later, first := queue(7, true), queue(5, false)
	for i, want := range [][]flusher{
		slices.Concat(first[:2], later[:2]),
		slices.Concat(first[2:4], later[2:4]),
		slices.Concat(first[4:], later[4:]),
		nil,
	} {
		var mine [4]flusher
		if n := ws.next(mine[:]); !slices.Equal(mine[:n], want) {
			t.Fatalf("share %d has the wrong replies, %d of them", i, n)
		}
	}
}

type countedFlushes struct{ atomic.Int64 }

func (c *countedFlushes) flush(*writer) { c.Add(1) }

func TestWhatIsReleasedTogetherIsWrittenOnlyAtTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ws Writers
		var flushes countedFlushes
		want := func(n int64, when string) {
			synctest.Wait()
			if got := flushes.Load(); got != n {
				t.Errorf("%s: %d writes, want %d", when, got, n)
			}
		}
		ws.together(func() {
			ws.add(&flushes, true)
			ws.add(&flushes, false)
			want(0, "during a release")
			ws.together(func() {}) // Releases that keep overlapping must not hold writes back for good.
			want(2, "after another gateway's release")
			ws.add(&flushes, true)
			want(2, "later in the first release")
		})
		want(3, "after both")
		ws.add(&flushes, true)
		want(4, "outside any release")
	})
}

func TestAWriterThatIsAlreadyRunningTakesNothingOfAReleaseBeforeItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ws := Writers{running: 1} // the test is that writer
		var flushes countedFlushes
		ws.add(&flushes, true)
		ws.together(func() {
			ws.add(&flushes, true)
			ws.add(&flushes, false)
			for _, want := range []int{1, 0} {
				if n := ws.next(make([]flusher, writerBatch)); n != want {
					t.Errorf("the writer took %d replies, want %d", n, want)
				}
			}
		})
		synctest.Wait()
		if flushes.Load() != 2 {
			t.Errorf("after that writer had gone, %d of the release's 2 replies were written", flushes.Load())
		}
	})
}
