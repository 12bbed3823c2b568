package clustertest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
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
		build := exec.Command("go", "run", fmt.Sprint("-race=", race()), "-exec=echo", "github.com/tapseal/tapseal/cmd/tapseal")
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
	for _, dir := range []string{"audit", "cmd", "internal", "proto"} {
		filepath.WalkDir(filepath.Join(file, "../../../..", dir), func(string, os.DirEntry, error) error { return nil })
	}
}

// race reports whether nodes get the race detector: if the test has it, and the machine has room.
func race() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) && runtime.NumCPU() >= coresUnderRace
}

// With an epoch every second, an idle cluster keeps about one core busy, or
// three under the race detector. These leave room for its load.
const (
	coresPerCluster = 4
	coresUnderRace  = 12
)

func turns() int {
	if race() {
		return runtime.NumCPU() / coresUnderRace
	}
	return max(1, runtime.NumCPU()/coresPerCluster)
}

// holders records the top-level tests that have a turn.
var holders sync.Map

// takeTurn limits the tests that run clusters at once, across all packages, to
// one for every few cores. A test's further clusters share its turn, so that
// no test waits for itself.
func takeTurn(t testing.TB) {
	for name := t.Name(); name != "."; name = filepath.Dir(name) {
		if _, held := holders.Load(name); held {
			return
		}
	}
	for {
		for turn := range turns() {
			if lock, err := lockFile(fmt.Sprint("turn-", turn), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
				holders.Store(t.Name(), true)
				t.Cleanup(func() {
					holders.Delete(t.Name())
					lock.Close()
				})
				return
			} else if err != syscall.EWOULDBLOCK {
				t.Fatal(err)
			}
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// lockFile takes a lock that is shared by the packages of one "go test", which
// is their parent process. It lasts until the file is closed.
func lockFile(name string, how int) (*os.File, error) {
	dir := filepath.Join(os.TempDir(), fmt.Sprint("tapseal-test-locks-", os.Getuid()))
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	file, err := os.Create(filepath.Join(dir, fmt.Sprint(os.Getppid(), "-", name)))
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), how); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}
