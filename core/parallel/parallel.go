// Package parallel runs one function for many items at once.
package parallel

import "sync"

// Each calls do for all the items at once, and waits for every call.
func Each[T any](items []T, do func(int, T)) {
	var calls sync.WaitGroup
	for i, item := range items {
		calls.Go(func() { do(i, item) })
	}
	calls.Wait()
}
