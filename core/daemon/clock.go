package daemon

import (
	"context"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
)

// While the wall clock is past the year 2157, Go keeps no monotonic reading in a time. Every time that a node notes then is wrong
// by centuries once the clock is put right, and its timeouts never end. So the node starts again, as it would after a crash.

// awaitCorrectedClock returns true once the clock has been that far ahead and is no longer, or false if ctx ends first.
func awaitCorrectedClock(ctx context.Context, now func() time.Time) bool {
	for wasAhead := false; ; {
		ahead := now().Year() >= 2157
		if wasAhead && !ahead {
			return true
		}
		wasAhead = ahead
		if !sleep.Beat(ctx, time.Second) {
			return false
		}
	}
}

// startAgain replaces the process with a new one of the same program, or else ends it.
func startAgain() {
	program, err := os.Executable()
	if err == nil {
		err = syscall.Exec(program, os.Args, os.Environ())
	}
	Exit(os.Args[0], fmt.Errorf("the clock was centuries ahead, so start this node again: %w", err))
}
