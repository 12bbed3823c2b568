// Package nap is for the short sleeps on a request's path, which must end on time.
//
// Go's own timers count whole milliseconds while a process waits for the network, and then end as
// late as its timer slack allows. An answer waits for three in a row.
package nap

import "time"

// For sleeps for d.
func For(d time.Duration) {
	if d > 0 && !onTime(d) {
		time.Sleep(d)
	}
}
