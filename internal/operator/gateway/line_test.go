package gateway

import (
	"sync/atomic"
	"testing"
)

func TestALinkWaitsForOneRequestOfAnothersSurge(t *testing.T) {
	var crowded atomic.Bool
	l, surging, other, started := line{crowded: crowded.Load}, new(conn), new(conn), make(chan int, 101)
	crowded.Store(true)
	for i := range 100 {
		l.join(surging, waiter{start: func() { started <- i }})
	}
	l.join(other, waiter{start: func() { started <- -1 }})
	if len(started) > 0 {
		t.Fatal("a crowded engine was given a request")
	}
	crowded.Store(false)
	if first, second := <-started, <-started; first != 0 || second != -1 {
		t.Fatalf("%d and %d went first", first, second)
	}
	for want := 1; want < 100; want++ {
		if got := <-started; got != want {
			t.Fatalf("got %d, want %d", got, want)
		}
	}
}
