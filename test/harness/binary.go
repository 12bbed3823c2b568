package harness

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/tapseal/tapseal/internal/longtest"
)

// Binary returns the path of the tapseal command, built from this module, with
// the race detector if the test has it and the machine can bear it.
// $TAPSEAL_BINARY names another to use.
func Binary(t testing.TB) string {
	t.Helper()
	path, err := buildOnce()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

const command = "github.com/tapseal/tapseal/cmd/tapseal"

// buildOnce leaves the binary in the build cache, where "go run" keeps it, so
// that every test package shares one link and there is nothing to clean up.
var buildOnce = sync.OnceValues(func() (string, error) {
	if path := os.Getenv("TAPSEAL_BINARY"); path != "" {
		return filepath.Abs(path)
	}
	noteSources()
	os.Setenv("GORACE", "atexit_sleep_ms=0") // or each command that a test runs would take a second more
	lock, err := lockFile(fmt.Sprint("build-", race()), syscall.LOCK_EX)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	var out []byte
	for range 2 { // the first run may use a temporary copy, while it fills the cache
		build := exec.Command("go", "run", fmt.Sprint("-race=", race()), "-exec=echo", command)
		build.Stderr = os.Stderr
		if out, err = build.Output(); err != nil {
			return "", fmt.Errorf("building tapseal: %w", err)
		}
	}
	return strings.TrimSpace(string(out)), nil
})

// noteSources lists the command's source folders. "go test" sees that, and so
// does not reuse a cached result once a file in them has changed.
func noteSources() {
	_, file, _, _ := runtime.Caller(0)
	for _, dir := range []string{"audit", "cmd", "internal", "lab", "link", "proto"} {
		filepath.WalkDir(filepath.Join(file, "../../..", dir), func(string, os.DirEntry, error) error { return nil })
	}
}

// race reports whether nodes get the race detector: if the test has it, and the machine has room.
func race() bool {
	return longtest.Race() && runtime.NumCPU() >= coresUnderRace
}

// BinaryWith builds a tapseal command in which each path has the given text, and returns where it is.
func BinaryWith(t testing.TB, texts map[string]string) string {
	t.Helper()
	binary := filepath.Join(t.TempDir(), "tapseal")
	out, err := exec.Command("go", "build", "-overlay", longtest.Overlay(t, texts), "-o", binary, command).CombinedOutput()
	if err != nil && strings.Contains(string(out), "GOMODCACHE") {
		t.Skip("a toolchain in the module cache cannot be overlaid")
	} else if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return binary
}

// StandardLibrary returns the path of a file of Go's own source, such as "time/time.go".
func StandardLibrary(t testing.TB, file string) string {
	t.Helper()
	root, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		t.Fatal(err)
	}
	return filepath.Join(strings.TrimSpace(string(root)), "src", file)
}

// Tool returns the path of the first of some programs that is installed. With none the test is
// skipped, except in CI, which installs them all.
func Tool(t testing.TB, names ...string) string {
	t.Helper()
	for _, name := range names {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	if os.Getenv("CI") != "" {
		t.Fatalf("%s is not installed", names[0])
	}
	t.Skipf("this test needs %s on the PATH", names[0])
	return ""
}
