//go:build !faults

// Package failpoint names the instants between two steps of a protocol, so that a test can aim a
// fault at one. In a shipped binary it does nothing, and the compiler removes the calls.
package failpoint

// At marks the named instant.
func At(name string) {}
