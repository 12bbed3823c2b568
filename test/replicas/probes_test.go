package replicas

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
)

// Most probes have long prompts, and no other request does. So the tap refuses most probes, but few of its requests.
func TestLongProbesDoNotFailWhileTheReplicasLackRoom(t *testing.T) {
	longUnderRace(t)
	for _, https := range []string{"--https=true", "--https=false"} { // In the clear it is judged as behind a proxy.
		t.Run(https, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				line := func(prompt string) string { return `{"body":` + bubble.Request(prompt, 1, false) + "}\n" }
				templates := filepath.Join(t.TempDir(), "probes")
				text := line("Hello") + strings.Repeat(line(strings.Repeat("a", 300<<10)), 4)
				if err := os.WriteFile(templates, []byte(text), 0o600); err != nil {
					t.Fatal(err)
				}
				c := start(t, shape{replicas: 4, taps: 1, smallDisks: true}, https, "--vaults=3", "--epoch=10s",
					"--samples=10", "--policy=probe=500ms", "--policy=gap_budget=5s",
					"--node-flag=checker=--probes="+templates)
				c.leaveFree(reserve+2<<20, "replica")
				defer c.StartLoad(bubble.Load{Rate: 30})()
				time.Sleep(25 * time.Second)
				if c.Metric("checker-0", `checker_probes_total{found="dark"}`) < 20 {
					t.Error("too few probes were refused")
				}
				if got := c.Standing().Claims.Coverage; got.State != standing.Holds {
					t.Errorf("coverage is %s: %s", got.State, got.Because)
				}
			})
		})
	}
}
