package wayout

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/lab/drill"
	"github.com/tapseal/tapseal/lab/load"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// Every tap is gone when an epoch is drawn, for well over its deadline. One then comes back, while the others accept
// connections and never answer. The vaults must find that one in time.
func TestTapsThatDieOrHangCauseNoMissedReveal(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const deadline = 4 * time.Second
		c := bubble.Start(t, "--taps=4", "--gateways=2", "--vaults=3", fmt.Sprint("--deadline=", deadline), "--policy=probe=1000h")
		c.Stop("office-0")
		c.Chat(20)
		client := ledger.New(c.As("checker-0"))
		served := must(client.Status(t.Context())).Sealed + 2
		must(client.Await(t.Context(), func(s quorum.Status) bool { return s.Published >= served }))
		c.Pause("tap-0", "tap-1", "tap-2")
		c.Kill("tap-3")
		c.Restart("office-0")
		drawn := must(client.Await(t.Context(), func(s quorum.Status) bool { return s.Drawn > s.Settled }))
		late := must(client.Await(t.Context(), func(s quorum.Status) bool { return s.Time > drawn.Time+deadline*3/2 }))
		if late.Settled >= drawn.Drawn {
			t.Fatal("an epoch was settled with no tap to take its openings")
		}
		c.Restart("tap-3")
		c.WantClean()
		c.Resume("tap-0", "tap-1", "tap-2")
	})
}

// The only tap has one thread, and hundreds of clients keep it parsing long requests for a model that does not exist.
// They go on for several deadlines after an epoch is drawn.
func TestATapThatItsClientsSaturateCausesNoMissedReveal(t *testing.T) {
	longtest.Only(t)
	const deadline = 3 * time.Second
	c := harness.Start(t, "--vaults=3", fmt.Sprint("--deadline=", deadline), "--node-flag=tap=--threads=1", "--policy=probe=1000h")
	c.Stop("office-0")
	c.Chat(40)

	costly := `{"messages":[` + strings.Repeat(`{"role":"user","content":"a"},`, 20_000) + `{"role":"user","content":"a"}],"model":"none"}`
	var sent, waited atomic.Int64
	var clients sync.WaitGroup
	end := time.Now().Add(4 * deadline)
	for range 200 {
		clients.Go(func() {
			for began := time.Now(); began.Before(end); began = time.Now() {
				harness.Post(c.Links[0], costly)
				sent.Add(1)
				waited.Add(int64(time.Since(began)))
			}
		})
	}
	c.Restart("office-0")
	clients.Wait()
	mean := time.Duration(waited.Load() / sent.Load())
	t.Logf("%d requests waited %v each; %+v", sent.Load(), mean, c.WantClean())
	if mean < 100*time.Millisecond {
		t.Error("the tap was not saturated")
	}
}

// The only tap has one thread, and its clients ask for far more than it can do. Each frame then holds pieces of
// thousands of paced streams, which three vaults must rebuild.
func TestPacedStreamsThatSaturateATapAndItsVaultsCauseNoMissedReveal(t *testing.T) {
	longtest.Only(t)
	c := harness.Start(t, "--vaults=3", "--epoch=2s", "--samples=200", "--deadline=3s", "--node-flag=tap=--threads=1", "--pace=100")
	result := c.Load("--rate=6000", "--duration=10s").Groups[load.Ordinary]
	t.Logf("%+v", result.Counts)
	if result.Refused+result.Failed == 0 {
		t.Error("the tap was not saturated")
	}
	t.Logf("%+v", c.WantClean())
}

// The operator withholds its openings, and floods the only tap with large unsound ones and with every other call that
// it may make. The misses must come all the same, and the link must go on serving, in bounded memory.
func TestAFloodNeitherPutsOffAMissNorStarvesTheClients(t *testing.T) {
	longtest.Only(t)
	c := harness.Start(t, "--vaults=3", "--cheat=withhold", "--deadline=3s")
	ctx, stop := context.WithCancel(t.Context())
	var flood sync.WaitGroup
	defer flood.Wait()
	defer stop()
	junk := [][]byte{make([]byte, 16<<20)}
	for _, name := range []string{"vault-0", "vault-1", "vault-2", "gateway-1"} {
		self := c.As(name)
		replica, relay := replicapb.NewReplicaClient(self.RPC.Dial("tap-0")), replicapb.NewRelayClient(self.RPC.Dial("tap-0"))
		for i := range 16 {
			flood.Go(func() {
				for sleep.For(ctx, time.Millisecond) {
					status, _ := replica.Status(ctx, new(replicapb.StatusRequest))
					if i%4 == 0 {
						relay.Open(ctx, &replicapb.Openings{Epoch: status.GetDrawn(), Openings: junk})
					} else {
						replica.Proofs(ctx, &replicapb.Epoch{Epoch: status.GetDrawn()}) // and never reads them
					}
				}
			})
		}
	}

	var answers []harness.Answer
	var peak float64
	for began := time.Now(); time.Since(began) < 10*time.Second; {
		answers = append(answers, c.Chat(8)...)
		peak = max(peak, c.Metric("tap-0", "process_resident_memory_bytes"))
	}
	sum := c.Settle()
	t.Logf("%d answers; the tap peaked at %.0f MiB; %+v", len(answers), peak/(1<<20), sum)
	if sum.Challenges == 0 || sum.RevealMissed != sum.Challenges {
		t.Error("the flood put off the misses")
	}
	if peak > 1<<30 {
		t.Error("the tap took too much memory")
	}
	for _, f := range c.Findings() {
		if f.Kind != "reveal-missed" {
			t.Errorf("the flood held something up: %+v", f)
		}
	}
	c.WantSealed(answers...)
}

func TestTheSecretOfALeakingOperatorIsInNoOpeningOrLog(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	results := harness.Lines[drill.Result](t, harness.Must(t, "drill", "leak", "--epochs=2", "--samples=20", "--json"))
	if r := results[0]; r.Challenges == 0 || r.Failed != r.Challenges {
		t.Errorf("%+v", r)
	}
}
