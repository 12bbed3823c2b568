// Package longtest separates the tests that anybody waits for from those that need a large machine
// or many minutes. The second kind runs when TAPSEAL_LONG=1. Some of those build the code
// with a passage changed, and this package does that without touching the source.
package longtest

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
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

// Variant skips a test that a small machine can bear, but whose promise other tests protect too.
// It runs among the long tests, and with TAPSEAL_VARIANTS=1, which CI sets on every machine.
func Variant(t testing.TB) {
	t.Helper()
	if !On() && os.Getenv("TAPSEAL_VARIANTS") != "1" {
		t.Skip("set TAPSEAL_VARIANTS=1")
	}
}

// Pick returns short, or long if the long tests are wanted.
func Pick[T any](short, long T) T {
	if On() {
		return long
	}
	return short
}

// Overlap lets at least four parallel tests run at once, where "go test" would allow one for each
// core. It is for the TestMain of a package whose tests mostly wait for timers. The -parallel flag
// overrides it, and the race detector leaves no processor time to spare.
func Overlap() {
	if !Race() && runtime.GOMAXPROCS(0) < 4 {
		flag.Set("test.parallel", "4")
	}
}

// Race reports whether the test was built with the race detector.
func Race() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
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
