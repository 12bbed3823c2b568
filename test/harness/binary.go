package harness

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/tapseal/tapseal/test/support/checkout"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// Binary returns the path of the tapseal command, built from this module. It has the race detector if the
// test does and the machine has enough cores. Set $TAPSEAL_BINARY to use another binary.
func Binary(t testing.TB) string {
	t.Helper()
	path := os.Getenv("TAPSEAL_BINARY")
	if path == "" {
		return Program(t, "tapseal")
	}
	path, err := filepath.Abs(path)
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// importPath returns the package of one of the module's programs.
func importPath(program string) string {
	if program == "tapseal-tap" {
		return "github.com/tapseal/tapseal/core/cmd/" + program
	}
	return "github.com/tapseal/tapseal/cmd/" + program
}

// builds maps a program's name to a function that builds it once.
var builds sync.Map

// Program returns the path of one of the module's programs, such as tapseald. With -short it skips the test, which
// leaves the tests that keep their nodes in their own process.
func Program(t testing.TB, name string) string {
	t.Helper()
	if testing.Short() {
		t.Skip("this test runs real processes")
	}
	once, _ := builds.LoadOrStore(name, sync.OnceValues(func() (string, error) { return build(name) }))
	path, err := once.(func() (string, error))()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// build leaves the binary in the build cache, where "go run" keeps it, so
// that every test package shares one link and there is nothing to clean up.
func build(name string) (string, error) {
	noteSources()
	os.Setenv("GORACE", "atexit_sleep_ms=0") // or each command that a test runs would take a second more
	lock, err := lockFile(fmt.Sprint("build-", name, "-", race()))
	if err != nil {
		return "", err
	}
	defer lock.Close()
	var out []byte
	for range 2 { // the first run may use a temporary copy, while it fills the cache
		run := exec.Command("go", "run", fmt.Sprint("-race=", race()), "-exec=echo", importPath(name))
		run.Stderr = os.Stderr
		out, err = run.Output()
		if err != nil {
			return "", fmt.Errorf("building %s: %w", name, err)
		}
	}
	return strings.TrimSpace(string(out)), nil
}

// lockFile takes a lock that all the packages of one "go test" command share. The lock is held until the
// file is closed.
//
// The file is in the go command's temporary folder, WORK. That command runs each package's tests from
// WORK/bN/NAME.test, and removes WORK when it ends.
func lockFile(name string) (*os.File, error) {
	work := filepath.Join(os.Args[0], "../..")
	if !strings.HasPrefix(filepath.Base(work), "go-build") { // a test binary that is run by hand
		work = os.TempDir()
	}
	return lockIn(work, name)
}

// noteSources reads the programs' source folders. "go test" records that, and so does not reuse a cached
// result once a file in them has changed.
func noteSources() {
	for _, dir := range []string{"cmd", "core", "evidence", "idle", "inference", "internal", "lab", "proto", "receipt", "standing"} {
		filepath.WalkDir(checkout.Path(dir), func(string, os.DirEntry, error) error { return nil })
	}
}

// coresToRaceNodes is the least that a machine must have for the nodes to get the race detector.
const coresToRaceNodes = 12

// race reports whether nodes get the race detector: if the test has it, and the machine has room.
func race() bool {
	return longtest.Race() && runtime.NumCPU() >= coresToRaceNodes
}

// BinaryWith builds a tapseal command in which each path has the given text, and returns where it is.
func BinaryWith(t testing.TB, texts map[string]string) string {
	t.Helper()
	binary := filepath.Join(t.TempDir(), "tapseal")
	out, err := exec.Command("go", "build", "-overlay", longtest.Overlay(t, texts), "-o", binary, importPath("tapseal")).CombinedOutput()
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
