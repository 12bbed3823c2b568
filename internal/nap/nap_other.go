//go:build !linux

package nap

import "time"

func onTime(time.Duration) bool { return false }
