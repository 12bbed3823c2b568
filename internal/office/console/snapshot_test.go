package console

import (
	"context"
	"strings"
	"sync"
	"testing"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestTheConsoleShowsAMismatchThatOneReplicaSavedAndSaysThatItMayLackMore(t *testing.T) {
	cluster := nodetest.New(t, nil)
	cluster.ServeSaved("replica-0", nil)
	cluster.ServeSaved("replica-1", nil)
	cluster.ServeSaved("replica-2", nodetest.Chunks(cluster.MismatchedEpoch()))
	c := newConsole(cluster.Self("office-0"), Options{}, func() error { return nil })
	ctx, cancel := context.WithCancel(t.Context())
	var watching sync.WaitGroup
	watching.Go(func() { c.watch(ctx) })
	defer watching.Wait()
	defer cancel()

	var s audit.Standing
	nodetest.Eventually(t, "the operator is not compliant", func() bool {
		s = get[Overview](t, c, "/overview?period=all").Standing
		return s.Overall == audit.NotCompliant
	})
	if !strings.Contains(s.Because, "20 random samples did not match") || !strings.Contains(s.Because, "There may be more") {
		t.Error(s.Because)
	}
}
