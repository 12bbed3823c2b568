// Package longtest separates the tests that anybody waits for from those that need a large machine
// or many minutes. The second kind runs when TAPSEAL_LONG=1. Some of those build the code
// with a passage changed, and this package does that without touching the source.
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
	path, err := filepath.Abs(file)
	if err != nil {
		t.Fatal(err)
	}
	overlay := Overlay(t, map[string]string{path: Changed(t, path, right, wrong)})
	args := []string{"test", "-overlay", overlay, "-vet=off", "-timeout=1h", "-run", "^TestSimulation$", "."}
	out, _ := exec.Command("go", append(args, flags...)...).CombinedOutput()
	caught := regexp.MustCompile(`seed \d+, at .*`).Find(out)
	if caught == nil {
		t.Fatalf("not caught:\n%s", out)
	}
	t.Logf("%s", caught)
}

// Changed returns the text of a file with one passage replaced. The passage must be there exactly once.
func Changed(t testing.TB, path, passage, replacement string) string {
	t.Helper()
	source, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if strings.Count(string(source), passage) != 1 {
		t.Fatalf("%s should have %q once; if it has changed, this test must follow it", path, passage)
	}
	return strings.Replace(string(source), passage, replacement, 1)
}

// Overlay returns a file for the go command's -overlay flag, under which each path has the given text.
func Overlay(t testing.TB, texts map[string]string) string {
	t.Helper()
	write := func(name string, data []byte) string {
		path := filepath.Join(t.TempDir(), name)
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	copies := map[string]string{}
	for path, text := range texts {
		copies[path] = write(filepath.Base(path), []byte(text))
	}
	list, _ := json.Marshal(map[string]any{"Replace": copies}) // strings always encode
	return write("overlay.json", list)
}
