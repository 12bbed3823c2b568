package deploy

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/internal/health"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/nettest"
)

const alertRules = "../../deploy/alerts.yml"

// Every node must serve its health checks and metrics, log only JSON, and stop cleanly. Every metric that the
// alerts or the guides name must exist.
func TestEveryNodeCanBeWatchedAndStopsGracefully(t *testing.T) {
	t.Parallel()
	// A witness that is never reached, so that the office has the witnesses' gauges, and an archive likewise.
	c := harness.Start(t, "--node-flag=office=--witness=witness.example+154f60e1+BONqJVDa09unQtAGPZ7sYwvS6CIAPTCJ7cqlxmTHPBgi@http://"+nettest.RefusingAddress(t),
		"--node-flag=office=--archive="+t.TempDir())
	c.Chat(10)
	harness.Post(c.Links[0], "{") // so that errors have been counted
	c.WantClean()

	var everyMetric string
	nodes := c.Nodes()
	for _, n := range nodes {
		for _, path := range []string{"/healthz", "/readyz"} {
			if status, body := harness.Get(n.Monitor + path); status != http.StatusOK {
				t.Errorf("%s%s: %d %s", n.Name, path, status, body)
			}
		}
		_, metrics := harness.Get(n.Monitor + "/metrics")
		if !regexp.MustCompile(`(?m)^# TYPE tapseal_` + n.Role + `_\w+ gauge$`).MatchString(metrics) {
			t.Errorf("%s has no gauge of its role's own", n.Name)
		}
		everyMetric += metrics
	}
	for _, file := range []string{alertRules, "../../docs/operate/runbook.md", "../../docs/operate/replicas.md", "../../docs/operate/running.md"} {
		for _, metric := range regexp.MustCompile(`tapseal_\w+`).FindAllString(string(must(os.ReadFile(file))), -1) {
			if !strings.Contains(everyMetric, "# TYPE "+metric+" ") {
				t.Errorf("%s names %s, which no node has", file, metric)
			}
		}
	}

	c.Down()
	for _, n := range nodes {
		for line := range strings.Lines(string(must(os.ReadFile(n.Log)))) {
			var entry struct{ Level, Node string }
			if err := json.Unmarshal([]byte(line), &entry); err != nil || entry.Level == "" || entry.Node == "" {
				t.Errorf("%s logged %q", n.Name, line)
			}
		}
		if !strings.Contains(string(must(os.ReadFile(n.Log))), `"msg":"stopped"`) {
			t.Errorf("%s did not stop gracefully", n.Name)
		}
	}
}

// The status must name exactly the nodes that are unwell, and give advice for each.
func TestStatusSaysWhatIsWrongAndWhatToDo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t)
		await := func(want map[string]health.State) {
			t.Helper()
			bubble.Eventually(t, fmt.Sprint("the status ", want), func() bool {
				got := map[string]health.State{}
				for _, line := range c.Status() {
					if line.State != health.OK {
						got[line.Name] = line.State
					}
					if (line.State == health.OK) != (line.Advice == "") {
						t.Errorf("%+v", line)
					}
				}
				return maps.Equal(got, want)
			})
		}
		await(nil)

		c.Kill("vault-3", "replayer-1", "office-0", "tap-0", "replica-2")
		want := map[string]health.State{"vault-3": "down", "checker-1": "not-ready", "office-0": "down", "tap-0": "down", "replica-2": "down", "stored-data": "degraded"}
		await(want)
		c.Restart("vault-3", "replayer-1", "office-0", "tap-0", "replica-2")
		await(nil)

		// A paused office keeps its address open, but does not answer.
		c.Pause("office-0")
		await(map[string]health.State{"office-0": "down"})
		c.Resume("office-0")

		c.Kill("replica-0", "replica-1")
		if lines := fmt.Sprint(c.Status()); !strings.Contains(lines, "start every replica that is down") || strings.Contains(lines, "replayer") {
			t.Errorf("with no majority: %s", lines)
		}
	})
}

func TestAlertRulesPassPromtoolAndLeadToTheRunbook(t *testing.T) {
	t.Parallel()
	links := regexp.MustCompile(`runbook: (\S+)#(\S+)`).FindAllStringSubmatch(string(must(os.ReadFile(alertRules))), -1)
	if len(links) == 0 {
		t.Error("no alert leads to the runbook")
	}
	for _, link := range links {
		page := strings.NewReplacer("'", "", ",", "", " ", "-").Replace(strings.ToLower(string(must(os.ReadFile("../../" + link[1])))))
		if !strings.Contains(page, "##-"+link[2]+"\n") {
			t.Errorf("%s has no entry %s", link[1], link[2])
		}
	}
	output(t, exec.Command(harness.Tool(t, "promtool"), "check", "rules", "--lint-fatal", alertRules))
	output(t, exec.Command(harness.Tool(t, "promtool"), "test", "rules", "../../deploy/alerts_test.yml"))
}

func TestTheUnitPassesSystemdAnalyze(t *testing.T) {
	t.Parallel()
	// It checks that the binaries exist, so give it ours.
	ours := strings.NewReplacer("/usr/local/bin/tapseald", harness.Program(t, "tapseald"), "/usr/local/bin/tapseal-tap", harness.Program(t, "tapseal-tap"))
	read := func(name string) string { return ours.Replace(string(must(os.ReadFile("../../deploy/" + name)))) }
	replica := write(filepath.Join(t.TempDir(), "tapseal@replica-0.service"), read("tapseal@.service"))
	tap := write(filepath.Join(t.TempDir(), "tapseal@tap-0.service"), read("tapseal@.service")+read("tap.conf"))
	for _, unit := range []string{replica, tap} {
		if warnings := output(t, exec.Command(harness.Tool(t, "systemd-analyze"), "verify", "--man=no", unit)); strings.Contains(warnings, "tapseal") {
			t.Error(warnings)
		}
		output(t, exec.Command(harness.Tool(t, "systemd-analyze"), "security", "--offline=true", "--threshold=20", unit))
	}
}
