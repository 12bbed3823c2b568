//go:build release

package main

// A release has none of the lab's commands, and links none of its code.
type lab struct{}
