package drill

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/evidence"
)

// With epochs of an hour, the last client's first turn is over half an hour away.
func TestTrafficStopsAtOnceHoweverLongTheEpoch(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	link := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { stop() }))
	defer link.Close()
	stopped := make(chan struct{})
	go func() {
		Drill{Kind: Honest, Epoch: time.Hour}.send(ctx, link.URL, func(string) {})
		close(stopped)
	}()
	select {
	case <-stopped:
	case <-time.After(time.Minute):
		t.Fatal("the clients are still waiting for their turns")
	}
}

// A lateLedger finishes an epoch that long after it is asked.
type lateLedger time.Duration

func (l lateLedger) Await(ctx context.Context, _ func(quorum.Status) bool) (quorum.Status, error) {
	sleep.For(ctx, time.Duration(l))
	return quorum.Status{}, ctx.Err()
}

func (lateLedger) Bundle(context.Context, uint64) (*evidence.Bundle, error) {
	return new(evidence.Bundle), nil
}

func TestTheTimeoutBeginsWhenTheEpochEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := Drill{Epoch: time.Hour}
		if _, err := d.finished(t.Context(), lateLedger(time.Hour+time.Minute), 1); err != nil {
			t.Errorf("an audit that took a minute: %v", err)
		}
		if _, err := d.finished(t.Context(), lateLedger(2*time.Hour), 1); err == nil {
			t.Error("an audit that took an hour was waited for")
		}
	})
}
