package harness

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/longtest"
)

// With an epoch every second, a cluster keeps half a core busy when idle and about one under a
// test's load, or three under the race detector. These leave room for the long tests' loads, and for
// the heaviest tests under the race detector, which fail when they get less than three cores.
const (
	coresPerCluster = 4
	coresUnderRace  = 8
)

// coresToRaceNodes is the least that a machine must have for the nodes to get the race detector.
const coresToRaceNodes = 12

// slots is how many tests may run clusters at once.
func slots() int {
	cores := runtime.NumCPU()
	switch {
	case race():
		return cores / coresUnderRace
	case longtest.On() || longtest.Race(): // a small machine races the test, though not the nodes
		return max(1, cores/coresPerCluster)
	}
	return max(min(cores, 3), cores/coresPerCluster) // an ordinary test needs about one core
}

// holders records the names of the tests that hold a slot.
var holders sync.Map

// acquireSlot waits for one of the slots that limit how many tests run clusters at once, across all
// packages. A test's further clusters and its subtests share its slot, so that no test waits for itself.
func acquireSlot(t testing.TB) {
	for name := t.Name(); name != "."; name = filepath.Dir(name) {
		if _, held := holders.Load(name); held {
			return
		}
	}
	for {
		for slot := range slots() {
			if lock, err := lockFile(fmt.Sprint("slot-", slot), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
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

// TakeSmallMachine waits until no other test runs a cluster, and keeps it so until this test ends, if the machine
// has too few cores for both. It is for a test whose cluster is much larger than [Start]'s.
func TakeSmallMachine(t testing.TB) {
	if runtime.NumCPU() > coresPerCluster {
		return
	}
	for slot := range slots() { // always in this order, so that two such tests cannot wait for each other
		lock, err := lockFile(fmt.Sprint("slot-", slot), syscall.LOCK_EX)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { lock.Close() })
	}
}

// lockFile takes a lock that all the packages of one "go test" command share. The lock is held until the
// file is closed.
//
// The file is in the go command's temporary folder, WORK. That command runs each package's tests from
// WORK/bN/NAME.test, and removes WORK when it ends.
func lockFile(name string, how int) (*os.File, error) {
	work := filepath.Join(os.Args[0], "../..")
	if !strings.HasPrefix(filepath.Base(work), "go-build") { // a test binary that is run by hand
		work = os.TempDir()
	}
	file, err := os.Create(filepath.Join(work, fmt.Sprint("tapseal-", os.Getuid(), "-", name)))
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), how); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}
