package standing

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/test/harness"
)

func TestAPeriodIsVerifiedAfterItsClusterHasGone(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--cheat=other-model=1")
	c.Chat(10)
	c.Settle()
	dossier, report := filepath.Join(t.TempDir(), "period"), filepath.Join(t.TempDir(), "report.html")
	if r := c.Run("export", "--out", dossier); r.Exit != 2 || !strings.Contains(r.Stderr, "--last") {
		t.Errorf("with no period: %+v", r)
	}
	c.Must("export", "--last", "1h", "--out", dossier)
	c.Down()
	if r := c.Run("export", "--last", "1h", "--out", dossier); r.Exit != 2 { // That must not spoil the first.
		t.Errorf("with no cluster: %+v", r)
	}

	verify := func(exit int, first string, flags ...string) {
		t.Helper()
		r := harness.Run(t, append([]string{"verify", "--accord", filepath.Join(c.Dir, "accord.toml"), dossier}, flags...)...)
		if r.Exit != exit || !strings.HasPrefix(r.Stdout, first) {
			t.Errorf("%v should exit with %d and begin with %q: %+v", flags, exit, first, r)
		}
	}
	verify(2, "", "--report", dossier)
	verify(1, `{"standing":"not-compliant"`, "--json")
	verify(1, "COMPLETE", "--report", report)
	if page, _ := os.ReadFile(report); !strings.Contains(string(page), "did not match the declared model") {
		t.Errorf("the report shows no violation: %s", page)
	}
	data, _ := os.ReadFile(dossier)
	for _, damaged := range [][]byte{data[:len(data)-1], append(data, 0)} {
		if err := os.WriteFile(dossier, damaged, 0o600); err != nil {
			t.Fatal(err)
		}
		verify(1, "UNSOUND")
	}
}
