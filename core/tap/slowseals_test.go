package tap

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
)

type failingLate struct {
	sealSource
	fail chan struct{}
}

func (s failingLate) Status(context.Context) (quorum.Status, error) {
	<-s.fail
	return quorum.Status{}, quorum.ErrUnavailable
}

func TestACallFromBeforeAPauseIsNoCheckAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var check sealCheck
		source := failingLate{fail: make(chan struct{})}
		round, cancel := context.WithTimeout(t.Context(), sealCheckTimeout)
		defer cancel()
		check.round(round, source, time.Hour)
		time.Sleep(time.Minute)
		close(source.fail)
		check.round(t.Context(), source, time.Hour)
		if check.seen.vouchFor(nil, 0, time.Now()) {
			t.Error("the tap serves by its old terms, though it has not asked the replicas since")
		}
	})
}
