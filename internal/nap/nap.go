// Package nap is for the short sleeps on a request's path, which must end on time.
//
// Go's own timers count whole milliseconds while a process waits for the network, and then end as
// late as its timer slack allows. Three of them in a row added 2 ms to every answer.
package nap

import "time"

// For sleeps for d.
func For(d time.Duration) {
	if d > 0 && !onTime(d) {
		time.Sleep(d)
	}
}
