//go:build !faults

// Package failpoint names places between two steps of a protocol, so that a test can pause a process at
// exactly that place, and then kill or resume it. Failpoints work only in a binary that was built with the
// tag "faults": see faults.go. In any other binary, the compiler removes the calls.
package failpoint

// At marks the named failpoint.
func At(name string) {}
