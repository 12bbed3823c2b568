package e2e

import (
	"context"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// The operator must not be able to stop the audit by overloading it. Its own keys reach only taps (see test/wayout), so
// suppose that it has stolen the keys of two. With those, the test floods the replicas and a checker with huge messages
// and costly queries. Service and verdicts must go on, in bounded memory.
func TestTheAuditGoesOnThroughAFloodFromStolenKeys(t *testing.T) {
	longtest.Only(t)
	c := harness.Start(t, "--taps=3", "--gateways=3")
	c.Links = c.Links[:1]
	answers := c.Chat(20)
	c.WantClean()

	huge := must(proto.Marshal(&replicapb.Submission{Blobs: [][]byte{make([]byte, 20<<20)}}))
	first := must(proto.Marshal(&replicapb.Epoch{Epoch: 1}))
	ctx, stop := context.WithCancel(t.Context())
	var flood sync.WaitGroup
	defer flood.Wait()
	defer stop()
	for _, name := range []string{"tap-1", "tap-2"} {
		self := c.As(name)
		repeat := func(to, method string, message []byte) {
			flood.Go(func() {
				for sleep.For(ctx, time.Millisecond) {
					send(ctx, self, to, method, message)
				}
			})
		}
		for range 48 {
			repeat("replica-0", replicapb.Replica_Status_FullMethodName, huge)
			repeat("replica-1", replicapb.Replica_Bundle_FullMethodName, first)
			repeat("checker-0", grpc_health_v1.Health_Check_FullMethodName, huge)
		}
	}

	began, peak := time.Now(), map[string]float64{}
	for time.Since(began) < 10*time.Second {
		answers = append(answers, c.Chat(8)...)
		for _, name := range []string{"replica-0", "checker-0"} {
			peak[name] = max(peak[name], c.Metric(name, "process_resident_memory_bytes"))
		}
	}
	c.WantClean()
	c.WantSealed(answers...)
	for name, bytes := range peak {
		t.Logf("%s peaked at %.0f MiB", name, bytes/(1<<20))
		if bytes == 0 || bytes > 1<<30 {
			t.Errorf("%s took too much memory, or stopped answering", name)
		}
	}
}
