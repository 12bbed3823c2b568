package e2e

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func TestTheDemoPassesCatchesAndCleansUp(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	scratch := t.TempDir()
	demo := exec.CommandContext(t.Context(), harness.Binary(t), "demo")
	demo.Env = append(os.Environ(), "TMPDIR="+scratch)
	out, err := demo.CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	rest := string(out)
	for _, want := range []string{
		"1. ", "the console is at http://", "PASSED",
		"\n2. ", "CAUGHT", "Standing: not-compliant",
		"\n3. ", "samples match, of answers and of idle work", "CAUGHT", "is unexplained, and the accord allows 5%",
	} {
		var found bool
		_, rest, found = strings.Cut(rest, want)
		if !found {
			t.Fatalf("the demo does not say %q in its place:\n%s", want, out)
		}
	}
	if left := must(os.ReadDir(scratch)); len(left) > 0 {
		t.Errorf("it left %v", left)
	}
}
