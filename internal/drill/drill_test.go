package drill

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

// With epochs of an hour, the last client's first turn is over half an hour away.
func TestTrafficStopsAtOnceHoweverLongTheEpoch(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	link := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { stop() }))
	defer link.Close()
	stopped := make(chan struct{})
	go func() {
		Drill{Kind: Honest, Epoch: time.Hour}.send(ctx, link.URL)
		close(stopped)
	}()
	select {
	case <-stopped:
	case <-time.After(time.Minute):
		t.Fatal("the clients are still waiting for their turns")
	}
}
