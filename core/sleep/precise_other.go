//go:build !linux

package sleep

import "time"

func withKernelTimer(time.Duration) bool { return false }
