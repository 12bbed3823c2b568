//go:build faults

package failpoint

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
)

var folder = os.Getenv("TAPSEAL_FAILPOINTS")

// At stops this process with SIGSTOP if a test has armed the named failpoint, by creating a file of that
// name in $TAPSEAL_FAILPOINTS. The first process to arrive claims the file by appending its pid to the
// name. So only one process stops, and the test can tell which.
func At(name string) {
	armed := filepath.Join(folder, name)
	if folder != "" && syscall.Rename(armed, fmt.Sprint(armed, ".", os.Getpid())) == nil {
		runtime.LockOSThread() // signal this very thread, so that it takes no further step
		defer runtime.UnlockOSThread()
		syscall.Tgkill(os.Getpid(), syscall.Gettid(), syscall.SIGSTOP)
	}
}
