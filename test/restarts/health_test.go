package restarts

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/health"
	"github.com/tapseal/tapseal/test/bubble"
)

// healthOf returns the status of a tap's /health, or 0 if it does not answer.
func healthOf(c *bubble.Cluster, tap string) int {
	response, err := c.HTTP.Get(c.Node(tap).Public + "/health")
	if err != nil {
		return 0
	}
	response.Body.Close()
	return response.StatusCode
}

func TestHealthFailsWhileATapRefusesEveryRequest(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--epoch=10s", "--samples=4")
		for _, cut := range [][2]string{{"tap-0", "replica"}, {"tap-0", "gateway"}, {"gateway", "vault"}} {
			time.Sleep(3 * time.Second) // since the last change
			if status := healthOf(c, "tap-0"); status != http.StatusOK {
				t.Fatalf("before the cut of %v, /health gives %d", cut, status)
			}
			heal := c.Partition(cut[:1], cut[1:])
			time.Sleep(3 * time.Second)
			if health, a := healthOf(c, "tap-0"), c.Post("tap-0", short); health != http.StatusServiceUnavailable || a.Whole() {
				t.Errorf("with the cut of %v, /health gives %d, and a request %d", cut, health, a.Status)
			}
			heal()
			bubble.Eventually(t, "/health", func() bool { return healthOf(c, "tap-0") == http.StatusOK })
			if a := c.Post("tap-0", short); !a.Whole() {
				t.Errorf("after the cut of %v, /health passes, and a request gets %d", cut, a.Status)
			}
		}
	})
}

func TestANewLinksHealthFailsUntilItServes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--epoch=5s", "--samples=4")
		from := c.Amend(c.Add("tap-1"))
		bubble.Eventually(t, "/health", func() bool { return healthOf(c, "tap-1") == http.StatusOK })
		if a := c.Post("tap-1", short); !a.Whole() {
			t.Errorf("/health passes in epoch %d, and a request gets %d; the link begins with epoch %d", c.Progress().Sealed+1, a.Status, from)
		}
	})
}

// The operator's keys reach only its own nodes and the taps.
func TestTheOperatorsStatusSaysWhyATapRefusesAndWhomToCall(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=2", "--vaults=3", "--samples=2", "--epoch=5s")
		operator := c.As("vault-0")
		waitFor := func(name string, state health.State, words ...string) {
			t.Helper()
			var got health.Line
			if !bubble.Within(30*time.Second, func() bool {
				time.Sleep(time.Second)
				lines := health.Survey(t.Context(), nil, operator)
				got = lines[slices.IndexFunc(lines, func(l health.Line) bool { return l.Name == name })]
				lacks := func(word string) bool { return !strings.Contains(got.Detail+"\n"+got.Advice, word) }
				return got.State == state && !slices.ContainsFunc(words, lacks)
			}) {
				t.Errorf("want %s with %q, but status says %+v", state, words, got)
			}
		}
		heal := c.Partition([]string{"tap-0"}, []string{"replica"})
		waitFor("tap-0", health.NotReady, "no majority of the replicas answers it")
		heal()
		heal = c.Partition([]string{"tap-1"}, []string{"gateway"})
		waitFor("tap-1", health.NotReady, "no gateway is serving it")
		heal()

		c.Kill("replica", "tap", "office", "checker")
		c.Restart("replica", "tap", "office", "checker-0", "checker-1")
		waitFor("ledger", health.Behind, "hear from office-0", "call "+c.Node("office-0").Party) // It must not learn that a checker is away.
		c.Restart("checker-2")
		waitFor("ledger", health.OK)
	})
}

func TestTheOperatorsStatusDoesNotCallALedgerWellThatHasStoppedTheLinks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--samples=2", "--epoch=2s", "--deadline=2s", "--policy=overdue=4s")
		c.FillDisk("replica-0", "replica-1")
		bubble.Eventually(t, "the link to stop", func() bool { return !c.Post("tap-0", short).Whole() })
		time.Sleep(5 * time.Second)
		if lines := health.Survey(t.Context(), nil, c.As("vault-0")); lines[0].State == health.OK {
			t.Errorf("status says %+v", lines)
		}
	})
}
