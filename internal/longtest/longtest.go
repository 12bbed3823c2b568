// Package longtest separates the tests that anybody waits for from those that need a large machine
// or many minutes. The second kind runs when TAPSEAL_LONG=1.
package longtest

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// On reports whether the long tests are wanted. It asks each time, so that "go test" sees the
// question and does not reuse the result of a run with the other answer.
func On() bool { return os.Getenv("TAPSEAL_LONG") == "1" }

// Only skips the test unless the long tests are wanted.
func Only(t testing.TB) {
	t.Helper()
	if !On() {
		t.Skip("set TAPSEAL_LONG=1")
	}
}

// Pick returns short, or long if the long tests are wanted.
func Pick[T any](short, long T) T {
	if On() {
		return long
	}
	return short
}

// WantCaught builds the package under test with one passage of a file made wrong, and runs its
// TestSimulation with the given flags. That must fail, and name the seed that showed the fault.
func WantCaught(t *testing.T, file, right, wrong string, flags ...string) {
	t.Helper()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	path, err := filepath.Abs(file)
	must(err)
	source, err := os.ReadFile(path)
	must(err)
	if strings.Count(string(source), right) != 1 {
		t.Fatalf("%s should have %q once", file, right)
	}
	broken, overlay := filepath.Join(t.TempDir(), "broken.go"), filepath.Join(t.TempDir(), "overlay.json")
	must(os.WriteFile(broken, []byte(strings.Replace(string(source), right, wrong, 1)), 0o600))
	replace, err := json.Marshal(map[string]any{"Replace": map[string]string{path: broken}})
	must(err)
	must(os.WriteFile(overlay, replace, 0o600))

	args := []string{"test", "-overlay", overlay, "-vet=off", "-timeout=1h", "-run", "^TestSimulation$", "."}
	out, _ := exec.Command("go", append(args, flags...)...).CombinedOutput()
	caught := regexp.MustCompile(`seed \d+, at .*`).Find(out)
	if caught == nil {
		t.Fatalf("not caught:\n%s", out)
	}
	t.Logf("%s", caught)
}
