package api

import (
	"slices"
	"testing"
)

func TestFirstTokensAreWrittenFirstButStarveNoStream(t *testing.T) {
	ws := writers{running: 1} // the test is that writer, and the queues stay too short for another to start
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
