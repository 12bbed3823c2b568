package deploy

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/health"
	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// laterRelease builds what a later release might be. It speaks a new protocol version as well as the old, marks its data folders
// with a new format, and cannot read the indexes that vaults have saved. With DROP_OLD_PROTOCOL set it speaks only the new version.
func laterRelease(t *testing.T) string {
	texts := map[string]string{}
	change := func(file, passage, replacement string) {
		path := must(filepath.Abs(filepath.Join("../../internal", file)))
		texts[path] = longtest.Changed(t, path, passage, replacement)
	}
	change("process/format.go", "const dataFormat = ", "const dataFormat = 1 + ")
	change("operator/vault/store/index.go", `const indexMagic = "`, `const indexMagic = "later `)
	texts[must(filepath.Abs("../../core/rpc/later.go"))] = `package rpc
		import "os"
		func init() {
			spoken.newest++
			if os.Getenv("DROP_OLD_PROTOCOL") != "" {
				spoken.oldest = spoken.newest
			}
		}`
	return harness.BinaryWith(t, texts)
}

// The test goes only by /readyz, as an orchestrator does: it stops each node as soon as the one before is ready.
// Clients behind a load balancer lose nothing at all, and those that stay with one link only what its restart costs.
func TestARollingUpgradeFailsOnlyTheRequestsOfARestartingTap(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	later := laterRelease(t)
	c := harness.Start(t, "--taps=2", "--vaults=5", "--pace=200", "--epoch=2s", linger)
	replace := func(name string, command ...string) {
		c.Drain(name)
		c.StartByHand(name, slices.Concat(command, c.Node(name).Argv[1:]))
	}
	earlier := cmp.Or(os.Getenv("TAPSEAL_UPGRADE_FROM"), harness.Binary(t))
	if earlier != harness.Binary(t) {
		for _, n := range c.Nodes() {
			replace(n.Name, earlier)
			c.WaitReady(n.Name)
		}
		c.WaitReady("tap-0", "tap-1")
	}

	taps := c.Nodes("tap")
	ready := func(link string) bool {
		return cluster.Ready(t.Context(), taps[slices.Index(c.Links, link)].Monitor) == nil
	}
	behindBalancer := startTraffic(t, balanced(t, harness.Post, ready, c.Links...))
	tr := startTraffic(t, direct(harness.Post, c.Links...))
	tr.flow(t)
	for _, n := range c.Nodes("gateway", "replica", "vault", "office", "checker", "replayer") {
		replace(n.Name, later)
		c.WaitReady(n.Name)
	}
	tr.flow(t)
	answers := tr.wantAllWhole(t)

	for i, tap := range taps {
		own, other := startTraffic(t, direct(harness.Post, c.Links[i])), startTraffic(t, direct(harness.Post, c.Links[1-i]))
		own.flow(t)
		signalled := time.Now()
		replace(tap.Name, later)
		gone := time.Now()
		c.WaitReady(tap.Name)
		afterwards := startTraffic(t, direct(harness.Post, c.Links[i]))
		afterwards.flow(t)
		answers = slices.Concat(answers, afterwards.wantAllWhole(t), other.wantAllWhole(t), own.wantOnlyLateCuts(t, signalled, gone))
	}
	answers = append(answers, behindBalancer.wantAllWhole(t)...)
	t.Logf("%d answers, %d challenges", len(answers), c.WantClean().Challenges)
	c.WantSealed(answers...)
	for _, finding := range c.Findings() {
		if finding.Kind != "outage" && finding.Kind != "unexplained-gap" {
			t.Errorf("finding: %v", finding)
		}
	}

	waitLog := func(name, text string) {
		t.Helper()
		harness.Eventually(t, name+" to log "+text, func() bool { return strings.Contains(string(must(os.ReadFile(c.Node(name).Log))), text) })
	}
	// There is no way back onto an upgraded folder.
	replace("vault-1", harness.Binary(t))
	waitLog("vault-1", "run the later release that wrote it")

	// One release is skipped: a vault speaks only the new version, and a gateway and the status command only the old.
	replace("vault-0", "env", "DROP_OLD_PROTOCOL=1", later)
	c.Wipe("gateway-0")
	c.Restart("gateway-0")
	const complaint = `cannot; upgrade the older of the two","node":`
	waitLog("gateway-0", complaint+`"gateway-0","peer":"vault-0"`)
	waitLog("vault-0", complaint+`"vault-0","peer":"gateway-0"`)
	harness.Eventually(t, "status to name the incompatible vault, and no other", func() bool {
		result := c.Run("status", "--json")
		lines := slices.DeleteFunc(harness.Lines[health.Line](t, result.Stdout), func(l health.Line) bool { return l.State != health.Incompatible })
		return result.Exit == 1 && len(lines) == 1 && lines[0].Name == "vault-0" && strings.Contains(lines[0].Detail, "it speaks protocol version")
	})
}
