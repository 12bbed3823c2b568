// Package amendments tests every kind of amendment on a whole cluster under load, while any one node is dead, paused or
// half cut off. The clusters run on a fake clock: see package bubble. To try every combination, run
//
//	go test ./test/amendments -run Across -matrix -timeout 0
package amendments
