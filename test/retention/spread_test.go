package retention

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// awaitDraw returns just after the next draw, with its epoch.
func awaitDraw(c *bubble.Cluster) uint64 {
	next := c.Progress().Drawn + 1
	for c.Progress().Drawn < next {
		time.Sleep(50 * time.Millisecond)
	}
	return next
}

func TestAVaultKeepsNoPlaintextOnceADrawIsSettled(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--epoch=4s")
		c.Chat(20)
		for c.Progress().Drawn < 3 && total(c, "vault", "vault_opening_cache_bytes") == 0 {
			time.Sleep(20 * time.Millisecond)
		}
		if total(c, "vault", "vault_opening_cache_bytes") == 0 {
			t.Fatal("no vault used its cache")
		}
		c.Stop("office-0") // so that there is no further draw
		bubble.Eventually(t, "empty caches", func() bool { return total(c, "vault", "vault_opening_cache_bytes") == 0 })
	})
}

// The vaults use half of their time on purpose, and all hand in to one tap. What is left must cover a fault at the worst
// moment, which is just before the last openings.
func TestOneFaultLateInASpreadDrawMakesNoOpeningLate(t *testing.T) {
	longtest.Only(t)
	for name, fault := range map[string]func(c *bubble.Cluster, tap, vault string){
		"the tap pauses":             func(c *bubble.Cluster, tap, _ string) { c.Pause(tap) },
		"the tap loses the replicas": func(c *bubble.Cluster, tap, _ string) { c.Partition([]string{tap}, []string{"replica"}) },
		"a vault pauses":             func(c *bubble.Cluster, _, vault string) { c.Pause(vault) },
		"a vault loses the taps":     func(c *bubble.Cluster, _, vault string) { c.Partition([]string{vault}, []string{"tap"}) },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				const deadline = 10 * time.Second
				c := bubble.Start(t, "--taps=3", "--epoch=10s", "--deadline="+deadline.String(), "--samples=200")
				c.Chat(200)
				epoch, drawn := awaitDraw(c), time.Now()
				time.Sleep(4 * time.Second)
				if c.Progress().Settled >= epoch {
					t.Fatal("the draw was not spread")
				}
				busiest := slices.MaxFunc(c.Names("vault"), func(a, b string) int {
					return cmp.Compare(c.Metric(a, "vault_reveals_total"), c.Metric(b, "vault_reveals_total"))
				})
				fault(c, c.Names("tap")[epoch%3], busiest)
				for c.Progress().Settled < epoch {
					if time.Since(drawn) > deadline {
						t.Fatal("the openings are late")
					}
					time.Sleep(50 * time.Millisecond)
				}
				t.Logf("the draw was settled after %v", time.Since(drawn))
				if v := c.WaitClosed(epoch)[epoch-1].Verdicts(); v.Challenges < 200 || v.Match != v.Challenges {
					t.Errorf("the verdicts are %+v", v)
				}
			})
		})
	}
}
