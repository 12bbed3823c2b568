//go:build unix

package nonblock

type descriptor = int
