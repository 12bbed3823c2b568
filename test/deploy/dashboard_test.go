package deploy

import (
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// prometheus is the URL of a running Prometheus server.
type prometheus string

// startPrometheus runs a server that scrapes every node, under the labels that docs/operate/running.md asks for.
func startPrometheus(t *testing.T, program string, c *harness.Cluster) prometheus {
	config := "global: {scrape_interval: 1s}\nscrape_configs:\n- job_name: tapseal\n  static_configs:\n"
	for _, n := range c.Nodes() {
		config += fmt.Sprintf("  - {targets: [%q], labels: {instance: %s}}\n", strings.TrimPrefix(n.Monitor, "http://"), n.Name)
	}
	dir, addr := filepath.Join(c.Dir, "prometheus"), fmt.Sprint("127.0.0.1:", must(cluster.FreePorts(1))[0])
	server := []string{program, "--web.listen-address=" + addr, "--storage.tsdb.path=" + filepath.Join(dir, "data"),
		"--config.file=" + write(filepath.Join(dir, "config.yml"), config)}
	c.StartByHand("prometheus", server)
	harness.Eventually(t, "Prometheus to start", func() bool {
		status, _ := harness.Get("http://" + addr + "/-/ready")
		return status == 200
	})
	return prometheus("http://" + addr)
}

// A sample is one series of a query's result.
type sample struct {
	Metric map[string]string
	Value  [2]any // the time, and the value as a string
}

// query returns the result's series. It fails the test if Prometheus rejects the query.
func (p prometheus) query(t *testing.T, expr string) []sample {
	t.Helper()
	var response struct {
		Error string
		Data  struct{ Result []sample }
	}
	_, body := harness.Get(string(p) + "/api/v1/query?query=" + url.QueryEscape(expr))
	err := json.Unmarshal([]byte(body), &response)
	if err == nil && response.Error != "" {
		t.Fatalf("%s: %s", expr, response.Error)
	}
	return response.Data.Result
}

// A target is one query of a dashboard's panel.
type target struct{ Expr, LegendFormat string }

func dashboardTargets(t *testing.T) (targets []target) {
	var dashboard struct{ Panels []struct{ Targets []target } }
	text := must(os.ReadFile("../../deploy/dashboard.json"))
	check(json.Unmarshal(text, &dashboard))
	for _, panel := range dashboard.Panels {
		targets = append(targets, panel.Targets...)
	}
	if want := strings.Count(string(text), `"expr"`); len(targets) != want || want == 0 {
		t.Fatalf("found %d of the dashboard's %d queries", len(targets), want)
	}
	return targets
}

var (
	legendLabel = regexp.MustCompile(`{{(\w+)}}`)
	rateOf      = regexp.MustCompile(`\b(?:rate|increase)\((\w+)`)
	helpAndType = regexp.MustCompile(`(?m)^# HELP (tapseal_\w+) (.*)\n# TYPE \w+ (\w+)$`)
)

func TestPrometheusAnswersTheDashboardFromARunningCluster(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	program, promtool := harness.Tool(t, "prometheus"), harness.Tool(t, "promtool")
	c := harness.Start(t, "--vaults=3")
	server := startPrometheus(t, program, c)
	harness.Post(c.Links[0], "{") // so that errors have been counted

	t.Run("every query gives numbers, with the labels that its legend uses", func(t *testing.T) {
		for _, target := range dashboardTargets(t) {
			var samples []sample
			harness.Eventually(t, "a result of "+target.Expr, func() bool {
				harness.Post(c.Links[0], harness.Request("hello", 10, true)) // a percentile needs traffic
				samples = server.query(t, strings.ReplaceAll(target.Expr, "$__rate_interval", "10m"))
				// This accord declares no capacity, so NaN is right for its budget of compute, and for nothing else.
				wantNaN := strings.Contains(target.Expr, "compute_budget_used")
				return len(samples) > 0 && (samples[0].Value[1] == "NaN") == wantNaN
			})
			for _, label := range legendLabel.FindAllStringSubmatch(target.LegendFormat, -1) {
				if samples[0].Metric[label[1]] == "" {
					t.Errorf("%s has no label %s for its legend", target.Expr, label[1])
				}
			}
		}
	})

	types := map[string]string{}
	for _, n := range c.Nodes() {
		var page string
		harness.Eventually(t, "the metrics of "+n.Name, func() bool {
			_, page = harness.Get(n.Monitor + "/metrics")
			return page != ""
		})
		lint := exec.Command(promtool, "check", "metrics")
		lint.Stdin = strings.NewReader(page)
		output(t, lint)
		for _, metric := range helpAndType.FindAllStringSubmatch(page, -1) {
			name, help, kind := metric[1], metric[2], metric[3]
			types[name] = kind
			if kind == "gauge" && strings.Contains(help, "since the start") {
				t.Errorf("%s counts since the start, so it should be a counter", name)
			}
		}
	}

	t.Run("no counter falls", func(t *testing.T) {
		for name, kind := range types {
			if kind == "counter" && len(server.query(t, "resets("+name+"[1h]) > 0")) > 0 {
				t.Errorf("%s fell, and no node has restarted", name)
			}
		}
	})

	t.Run("rates are taken only of counters", func(t *testing.T) {
		for _, file := range []string{alertRules, "../../deploy/dashboard.json"} {
			for _, use := range rateOf.FindAllStringSubmatch(string(must(os.ReadFile(file))), -1) {
				if types[use[1]] == "gauge" {
					t.Errorf("%s takes the rate of the gauge %s", file, use[1])
				}
			}
		}
	})
}
