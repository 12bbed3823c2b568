// Package restarts tests what a link loses when it flaps, when its tap restarts, and when its gateway pauses.
// It runs whole clusters on a fake clock.
package restarts
