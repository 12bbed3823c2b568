//go:build !linux

package sleep

import "time"

func withKernelTimer(time.Duration) bool { return false }

// Punctual is needed only on Linux.
func Punctual() {}
