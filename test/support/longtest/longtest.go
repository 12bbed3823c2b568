// Package longtest separates the ordinary tests from those that need a large machine or many minutes, which
// run only when TAPSEAL_LONG=1. It also lets a test plant a bug: it builds the code with one passage
// changed, through the go command's -overlay flag, so that the source is never touched.
package longtest

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
)

// On reports whether the long tests are wanted. It reads the environment on every call, so that "go test"
// records the variable, and does not reuse a cached result from a run with another value.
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

// Race reports whether the test was built with the race detector.
func Race() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// WantCaught plants a bug in the package under test, by replacing the passage right with wrong in one file,
// and runs the package's TestSimulation with the given flags. It fails the test unless the simulation fails
// and names the seed that exposed the bug. It is a long test, as for [Plant].
func WantCaught(t *testing.T, file, right, wrong string, flags ...string) {
	t.Helper()
	path, err := filepath.Abs(file)
	if err != nil {
		t.Fatal(err)
	}
	overlay := Plant(t, path, right, wrong)
	args := []string{"test", "-overlay", overlay, "-vet=off", "-timeout=1h", "-run", "^TestSimulation$", "."}
	out, _ := exec.Command("go", append(args, flags...)...).CombinedOutput()
	caught := regexp.MustCompile(`seed \d+, at .*`).Find(out)
	if caught == nil {
		t.Fatalf("not caught:\n%s", out)
	}
	t.Logf("%s", caught)
}

// Plant returns an [Overlay] in which one file is [Changed]. The rest of the test is a long one, so an ordinary run
// checks only that the bug can still be planted.
func Plant(t testing.TB, path, right, wrong string) (overlay string) {
	t.Helper()
	changed := Changed(t, path, right, wrong)
	Only(t)
	return Overlay(t, map[string]string{path: changed})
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
