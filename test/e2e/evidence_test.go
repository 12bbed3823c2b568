package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/note"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/test/harness"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A third party can verify an epoch's verdicts from its bundle and the accord alone. The bundle holds no prompt
// (P5), and fails to verify if a challenge is dropped (P3), a bit is flipped or the file is truncated.
// The test also checks that "tapseal up" does not tell the inspection's nodes of the cheats, and that the commands show
// the mismatches (P10).
func TestExportedEvidenceVerifiesWithNoCluster(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--vaults=3", "--cheat=other-model=0.5", "--cheat=withhold=0")
	for _, node := range c.Nodes("tap", "replica", "office", "checker", "replayer") {
		if strings.Contains(strings.Join(node.Argv, " "), "cheat") {
			t.Errorf("%s is told of the cheat: %v", node.Name, node.Argv)
		}
	}
	c.Chat(100)
	epochs := c.WaitClosed(c.Settle().Epoch)
	busiest := slices.MaxFunc(epochs, func(a, b harness.Epoch) int { return a.Exchanges - b.Exchanges })
	type row struct {
		Kind              string
		Epoch, Challenges int
	}
	if findings := harness.Lines[row](t, c.Must("findings", "--json")); !slices.Contains(findings, row{"mismatch", busiest.Epoch, busiest.Mismatch}) {
		t.Errorf("for %+v, the findings are %+v", busiest, findings)
	}
	if text := c.Must("standing"); !strings.Contains(text, "VIOLATED") || strings.Count(text, "NOT CHECKED") != 2 {
		t.Errorf("the operator cheats and the accord leaves out two claims, and the standing says:\n%s", text)
	}
	harness.Eventually(t, "the operator's status to tell of the mismatches, and yet succeed", func() bool {
		status := c.Run("status", "--as=vault-0")
		return status.Exit == 0 && strings.Contains(status.Stdout, "are well, but SAMPLES HAVE FAILED")
	})
	if told := c.Must("standing", "--as=gateway-0", "--json"); !strings.Contains(told, `"standing":"not-compliant"`) || !strings.Contains(told, `"answers":{"state":"violated"}`) {
		t.Errorf("the operator's standing is %s", told)
	}
	file := func(name any) string { return filepath.Join(c.Dir, fmt.Sprint("evidence-", name)) }
	for _, e := range epochs {
		c.Must("export", fmt.Sprint("--epoch=", e.Epoch), "--out", file(e.Epoch))
	}
	c.Must("export", "--checkpoint", fmt.Sprint("--epoch=", busiest.Epoch), "--out", file("checkpoint"))
	if result := c.Run("export", "--epoch=100000", "--out", file("future")); result.Exit != 2 {
		t.Errorf("exporting an epoch to come gave %+v", result)
	}
	c.Down()

	accordFile := site.Dir(c.Dir).Accord()
	for _, e := range epochs {
		result := harness.Run(t, "verify", "--accord", accordFile, file(e.Epoch))
		report := result.Stdout
		if result.Exit != min(e.Mismatch, 1) || !strings.Contains(report, "The evidence is sound.") {
			t.Errorf("for %+v, verify gives %+v", e, result)
		}
		if !strings.Contains(report, e.Root) || !strings.Contains(report, fmt.Sprintf("%d match, %d mismatch", e.Match, e.Mismatch)) {
			t.Errorf("for %+v, verify says:\n%s", e, report)
		}
	}

	var replicas []note.Verifier
	for _, n := range must(config.LoadAccord(accordFile)).Own().Nodes {
		if n.Role == wire.Replica {
			replicas = append(replicas, must(note.NewVerifier(must(evidence.VerifierKey(n)))))
		}
	}
	if checkpoint, err := note.Open(must(os.ReadFile(file("checkpoint"))), note.VerifierList(replicas...)); err != nil || len(checkpoint.Sigs) < 2 {
		t.Errorf("the checkpoint: %v, %v", checkpoint, err)
	}

	data := must(os.ReadFile(file(busiest.Epoch)))
	if bytes.Contains(data, []byte("Question")) {
		t.Error("the bundle holds a prompt")
	}
	var dropped evidence.Bundle
	if err := wire.Unmarshal(data, &dropped); err != nil {
		t.Fatal(err)
	}
	dropped.Challenges = dropped.Challenges[:len(dropped.Challenges)-1]
	flipped := bytes.Clone(data)
	flipped[len(flipped)-1] ^= 1
	for want, tampered := range map[string][]byte{
		"but the bundle has":                 wire.Marshal(&dropped),
		"the bundle lacks a valid signature": flipped,
		"truncated":                          data[:len(data)/2],
	} {
		if err := os.WriteFile(file("tampered"), tampered, 0o644); err != nil {
			t.Fatal(err)
		}
		if result := harness.Run(t, "verify", "--accord", accordFile, file("tampered")); result.Exit != 1 || !strings.Contains(result.Stderr, want) {
			t.Errorf("got %+v, want exit status 1 and %q", result, want)
		}
	}
}
