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

// At pauses this process if a test has armed the instant, by making a file of that name in
// $TAPSEAL_FAILPOINTS. The first process to come by claims the file, by adding its pid to the name.
func At(name string) {
	armed := filepath.Join(folder, name)
	if folder != "" && syscall.Rename(armed, fmt.Sprint(armed, ".", os.Getpid())) == nil {
		runtime.LockOSThread() // signal this very thread, so that it takes no further step
		defer runtime.UnlockOSThread()
		syscall.Tgkill(os.Getpid(), syscall.Gettid(), syscall.SIGSTOP)
	}
}
